package sim

import (
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// The replicas that a resize has replaced may still hold an election, while the group already has its new size.
func TestWitnessesAreCountedAgainstTheirOwnLineup(t *testing.T) {
	t.Parallel()
	for size, twoAreProof := range map[int]bool{3: true, 5: false} {
		w := newWorld(rand.New(rand.NewPCG(1, 2)), planOf(otherSize(size)), nil)
		m, voter := &machine{w: w, cast: new(cast), process: new(process)}, new(process)
		m.cast.plan.Size = size
		acknowledged, kept := vsr.Header{View: 1, Op: 1}, vsr.Header{View: 1, Op: 2}
		w.oracle.vouched[m.process], w.oracle.vouched[voter] = acknowledged.Stamp(), acknowledged.Stamp()
		w.oracle.ballots[2] = []ballot{{from: 1, run: voter}}
		w.guard(func() { m.checkInheritance(2, &origin{Header: kept, timed: true}) })
		if (w.Err != nil) != twoAreProof {
			t.Errorf("with two witnesses among %d replicas, the oracle says: %v", size, w.Err)
		}
	}
}

// See journal/bugs/simulator-overlooked-a-slow-commit.md.
func TestASlowCommitCountsThoughItsEntryWasOnlyFetched(t *testing.T) {
	t.Parallel()
	if err := Run(760059732, nil).Err; err != nil {
		t.Error(err)
	}
}
