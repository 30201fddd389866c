// Package knownbug marks the tests of bugs that are still open. The README's known issues name each of them.
package knownbug

import "testing"

// Expect takes the verdict of a test that is expected to fail: shown describes
// what went wrong, or is nil if the bug did not show. Neither fails the run.
// The test is reported as skipped while the bug shows, and as passed, with a
// message, once it no longer does.
func Expect(t testing.TB, shown error) {
	t.Helper()
	if shown != nil {
		t.Skip("KNOWN BUG, as expected:", shown)
	}
	t.Log("KNOWN BUG DID NOT SHOW: if it has been fixed, make this an ordinary test and take it out of the README")
}
