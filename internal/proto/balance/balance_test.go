package balance

import (
	"slices"
	"testing"
)

func TestReadersFillTheBackupsInOrderAndSpareTheRest(t *testing.T) {
	loads := []Load{Primary, Backup(2, 0), Lagging, Backup(1, 0), Backup(0, 0)}
	mine := make([]int, len(loads))
	offer := func(i int) (Load, int, bool) { return loads[i], mine[i], true }
	for reader := range 900 {
		mine[Pick(len(loads), 0, offer)]++
		if reader == 8 && !slices.Equal(mine, []int{0, 1, 0, 3, 5}) {
			t.Errorf("nine readers went to %v", mine)
		}
	}
	if mine[0]+mine[2] > 0 {
		t.Errorf("the primary or the laggard was used: %v", mine)
	}
	if got := Pick(len(loads), 0, func(i int) (Load, int, bool) { return loads[i], 0, i == 0 }); got != 0 {
		t.Errorf("with only the primary in reach, got %d", got)
	}
	if got := Pick(len(loads), 0, func(int) (Load, int, bool) { return 0, 0, false }); got != -1 {
		t.Errorf("with nobody in reach, got %d", got)
	}
}
