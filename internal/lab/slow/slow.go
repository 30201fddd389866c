// Package slow keeps "go test -short" short.
package slow

import "testing"

// Skip skips the test under -short. It is for a test that starts processes, or takes over two seconds.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
