package wire

import "testing"

func TestSkipsAgreeWithCountingEveryNumber(t *testing.T) {
	skips := Skips{{From: 3, To: 7}, {From: 7, To: 9}, {From: 12, To: 13}, {From: 15, To: 20}}
	inside := func(n Commit) bool { return n == 4 || n == 16 || n == 17 } // the lower half of each
	unused := func(n Commit) bool { return n > 3 && n <= 9 || n == 13 || n > 15 && n <= 20 }
	for from := range Commit(24) {
		if skips.Holds(from) != inside(from) {
			t.Errorf("Holds(%d) is %t", from, !inside(from))
		}
		next := from + 1
		for unused(next) {
			next++
		}
		if got := skips.Next(from); got != next {
			t.Errorf("Next(%d) is %d, want %d", from, got, next)
		}
		for to, count := from, uint64(0); to < 24; to++ {
			if to > from && !unused(to) {
				count++
			}
			if got := skips.Between(from, to); got != count {
				t.Errorf("Between(%d, %d) is %d, want %d", from, to, got, count)
			}
		}
	}
}

func TestAPositionALittleBeforeTheEndOfASkipIsAccepted(t *testing.T) {
	skips := Skips{{From: 100, To: 1 << 30}}
	if skips.Holds(1<<30-1000) || !skips.Holds(1<<30-1<<20) || !skips.Holds(101) {
		t.Error("only the last numbers of a skip are to be accepted")
	}
}

// The second salvage's history branched off at a number that the third does not have either.
func TestTheNumberThatAReaderIsSentBackToIsOfThisLog(t *testing.T) {
	skips := Skips{{From: 10, To: 1000}, {From: 1010, To: 3000, Branch: 1500, Root: 20}}
	for number, want := range map[Commit]Commit{20: 10, 1100: 1010, 1600: 10} {
		if got := skips.Shared(number); got != want {
			t.Errorf("a reader at %d is sent to %d, want %d", number, got, want)
		}
	}
}
