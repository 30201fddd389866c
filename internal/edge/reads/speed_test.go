package reads

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
)

func TestPiecesGoToEveryBackupButOneThatIsMuchSlower(t *testing.T) {
	for _, c := range []struct{ milliseconds, want []int }{
		{[]int{11, 11, 11, 11}, []int{2, 2, 2, 2}},
		{[]int{200, 11, 11, 11}, []int{0, 3, 3, 2}},
	} {
		var s speeds
		for i, each := range c.milliseconds {
			s.note(time.Minute, i, time.Duration(each)*time.Millisecond)
		}
		owed := make([]int, len(c.want))
		for range maxPieces {
			waits := s.waits(time.Minute, owed)
			owed[balance.Pick(len(owed), 0, func(i int) (balance.Load, int, bool) { return balance.Backup(i, 0), waits[i], true })]++
		}
		if !slices.Equal(owed, c.want) {
			t.Errorf("backups that take %v ms a piece are asked for %v", c.milliseconds, owed)
		}
		if again := s.waits(time.Minute+speedLife, make([]int, len(owed))); again[0] != again[1] {
			t.Errorf("old speeds still count: %v", again)
		}
	}
}
