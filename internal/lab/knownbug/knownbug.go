// Package knownbug marks the tests of bugs that are still open. docs/known-issues.md names each of them.
package knownbug

import "testing"

const didNotShow = "KNOWN BUG DID NOT SHOW: if it has been fixed, make this an ordinary test and take it out of the known issues"

// Expect takes the verdict of a test that always shows its bug: shown describes what went wrong.
// The test is reported as skipped while the bug shows, and fails once shown is nil.
func Expect(t testing.TB, shown error) {
	t.Helper()
	if shown == nil {
		t.Fatal(didNotShow)
	}
	t.Skip("KNOWN BUG, as expected:", shown)
}

// Allow is Expect for a bug that shows on some runs or machines only. If shown is nil, the test passes with a message.
func Allow(t testing.TB, shown error) {
	t.Helper()
	if shown == nil {
		t.Log(didNotShow)
		return
	}
	Expect(t, shown)
}
