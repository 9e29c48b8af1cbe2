//go:build !race

package e2e

const isRaceEnabled = false
