// Package tier separates the quick tests, which "go test -short" runs, from the slow ones.
package tier

import "testing"

// SkipIfShort marks a test that takes over about 2 s on two cores.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow test; runs without -short")
	}
}
