package replicaserver

import "testing"

type sleeper struct{ dozing bool }

func (s *sleeper) Doze(on bool) { s.dozing = on }

// Large copies wake their own links. If no outline then lacks one, another edge's pings must still be read.
func TestNoLinkDozesThroughThreeTicks(t *testing.T) {
	var d dormitory
	var link sleeper
	d.admit(&link)
	longest, ticks := 0, 0
	for range 20 {
		d.tick()
		if d.set(leastCopies); link.dozing {
			ticks++
		} else {
			ticks = 0
		}
		longest = max(longest, ticks)
	}
	if longest == 0 || longest > 2 {
		t.Errorf("it dozed through %d ticks in a row", longest)
	}
}

func TestLinksDozeBetweenOutlinesThatWakeThem(t *testing.T) {
	var d dormitory
	var early, late, gone sleeper
	d.admit(&early)
	d.admit(&gone)
	d.release(&gone)
	d.set(leastCopies)
	d.admit(&late)
	for range 5 {
		for _, copies := range []int{0, leastCopies - 1, leastCopies} {
			canWait := copies == leastCopies
			if d.set(copies); early.dozing != canWait || late.dozing != canWait || gone.dozing {
				t.Fatalf("when copies can wait (%t), the links doze: %v, %v, %v", canWait, early, late, gone)
			}
		}
		d.tick()
	}
}
