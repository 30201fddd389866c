package config

import "testing"

func TestAnEdgeLeavesOutTheKeptSplitsThatAreCalledOff(t *testing.T) {
	kept := []Split{{Parent: 0, Lineup: Lineup{Number: 1}}, {Parent: 1, Lineup: Lineup{Number: 2}}, {Parent: 0, Lineup: Lineup{Number: 3}}}
	for _, c := range []struct {
		listed int
		off    CalledOff
		want   int
	}{{0, CalledOff{1, 1}, 3}, {0, CalledOff{1, 2}, 1}, {0, CalledOff{1, 5}, 1}, {1, CalledOff{0, 3}, 2}, {3, CalledOff{0, 3}, 3}} {
		e := Edge{Splits: kept[:c.listed]}
		if got := len(e.standing(kept, []CalledOff{c.off})); got != c.want {
			t.Errorf("%+v leaves %d splits", c, got)
		}
	}
}
