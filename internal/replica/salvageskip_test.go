package replica

import (
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestTwoSalvagesUnderAClockThatIsBehindTheLogTakeDifferentNumbers(t *testing.T) {
	head := vsr.Header{Clock: firstMillis + 1<<37, Last: 1 << 37 * numbersPerMilli}
	skip := func(drawn uint64) wire.Commit {
		return SkipInSalvage(head, 0, head.Clock, 0, func() uint64 { return drawn })
	}
	first, second := skip(1), skip(1_000_000)
	if lead := wire.Commit(salvageLead.Milliseconds()) * numbersPerMilli; first == second || min(first, second) < lead {
		t.Errorf("they skip %d and %d numbers, and both should skip at least %d", first, second, lead)
	}
}

// Each history has a cold start whose clock is wrong by up to 50 days, and is then lost. The next begins from an old copy of any of them.
func TestNumbersRiseThroughASeriesOfSalvages(t *testing.T) {
	const day = 24 * 3600 * 1000
	random, now := rand.New(rand.NewPCG(1, 2)), uint64(firstMillis+1<<37)
	copies := []vsr.Header{{Clock: now, Last: 1 << 37 * numbersPerMilli}}
	var recorded, used wire.Commit
	for round := range 100 {
		now += 1 + random.Uint64N(day)
		head := copies[random.IntN(len(copies))]
		head = vsr.Header{Clock: now, Last: head.Last + SkipInSalvage(head, recorded, now, 0, random.Uint64)}
		if head.Last <= used {
			t.Fatalf("salvage %d begins at %d, and the history before it used %d", round, head.Last, used)
		}
		copies, recorded = append(copies, head), head.Last
		used = head.Last + SkipAfter(head, now-50*day+random.Uint64N(100*day), 0, random.Uint64)
	}
}
