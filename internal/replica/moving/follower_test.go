package moving

import (
	"testing"
	"time"
)

func TestAMoverCopiesFromItsOldMachineUnlessThatLeads(t *testing.T) {
	m := Follower{Home: 1, Clock: SystemClock{}, source: 1, peers: make([]peer, 5)}
	for _, step := range []struct {
		later         time.Duration
		primary, want int
	}{{0, 0, 1}, {0, 1, 2}, {2 * returnAfter, 1, 2}, {0, 2, 3}, {0, 0, 3}, {2 * returnAfter, 0, 1}} {
		m.turned = m.turned.Add(-step.later)
		if m.reviewSource(step.primary); m.source != step.want {
			t.Fatalf("at %+v its source is %d", step, m.source)
		}
	}
}
