// Package e2e tests the SDK against clusters of real node processes.
package e2e
