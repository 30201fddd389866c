package sim

import (
	"io"
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/lab/slow"
)

// Simulated entries are small, so other seeds seldom decode a proposal that a view change then replaces.
func TestSeedsThatDecodeEveryProposal(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	sum := Sweep(func(seed uint64, trace io.Writer) Result {
		r := rand.New(rand.NewPCG(seed, 1))
		p := drawPlan(r)
		p.VSR.DecodeProposedBytes = 1
		return newWorld(r, p, trace).play(seed, featuresOf(seed))
	}, 1, 40, 1)
	for _, failure := range sum.Failures {
		t.Fatalf("seed %d: %v", failure.Seed, failure.Err)
	}
}
