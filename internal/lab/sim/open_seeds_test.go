package sim

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// expectOfSeed shows an open bug that has no story yet. A change in timing can make a seed miss its bug.
func expectOfSeed(t *testing.T, seed uint64, symptom string) {
	t.Helper()
	var shown error
	for _, f := range Sweep(Run, seed, 1, 1).Failures {
		if shown = f.Err; !strings.Contains(shown.Error(), symptom) {
			t.Fatalf("seed %d fails in another way: %v", seed, shown)
		}
	}
	knownbug.Expect(t, shown)
}

// See journal/bugs/primary-mends-only-its-first-hole.md.
func TestAPrimaryMendsALaterHoleWhileTheFirstMustWait(t *testing.T) {
	expectOfSeed(t, 280282425, "waiting for a quorum of others to admit it")
}

// See journal/bugs/write-ran-late-just-after-a-cold-start.md.
func TestAWriteJustAfterAColdStartDoesNotRunLate(t *testing.T) {
	expectOfSeed(t, 280437015, "took effect in an entry made at")
}
