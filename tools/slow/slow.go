// Package slow marks the tests that `go test -short` leaves out.
package slow

import "testing"

// Test skips a test that takes more than a few seconds of one core, if the run is to be short.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow: run it without -short")
	}
}
