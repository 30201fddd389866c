package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestTwoSalvagesUnderAClockThatIsBehindTheLogTakeDifferentNumbers(t *testing.T) {
	head := vsr.Header{Clock: firstMillis + 1<<37, Last: 1 << 37 * numbersPerMilli}
	skip := func(drawn uint64) wire.Commit {
		return SkipInSalvage(head, head.Clock, 0, func() uint64 { return drawn })
	}
	first, second := skip(1), skip(1_000_000)
	if lead := wire.Commit(salvageLead.Milliseconds()) * numbersPerMilli; first == second || min(first, second) < lead {
		t.Errorf("they skip %d and %d numbers, and both should skip at least %d", first, second, lead)
	}
}
