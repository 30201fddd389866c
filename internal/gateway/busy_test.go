package gateway

import (
	"testing"
	"time"
)

func TestEdgesThatSayTheyDropDatagramsAreSparedMostHandshakes(t *testing.T) {
	handshakes := func(saying bool) int {
		f := newFleet(t, true, 6, 300, 2*time.Second, nil)
		f.run(30 * time.Second)
		for i := range f.edges {
			f.edges[i].dropping = saying
		}
		for _, d := range f.devices {
			d.datagramLoss = 0.6
		}
		before := f.handshakes
		f.run(15 * time.Second)
		during := f.handshakes - before
		clear(f.edges)
		for _, d := range f.devices {
			d.datagramLoss = 0
		}
		f.stopped = true
		if f.run(6 * time.Second); len(f.waits) != f.made {
			t.Errorf("6 s after the overload, %d of %d writes have finished", len(f.waits), f.made)
		}
		return during
	}
	silent, saying := handshakes(false), handshakes(true)
	if t.Logf("%d handshakes in place of %d", saying, silent); silent < 30 || saying > silent/4 {
		t.Error("too few were spared")
	}
}

func TestEdgesThatDropDatagramsTurnAwayOnlyTheFirstDialOfABlockedGateway(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.edges = []fakeEdge{{dropping: true}, {dropping: true}, {dropping: true}}
	d := w.withTicket("gw")
	if d.timed("open"); d.dials != 1 {
		t.Errorf("a newcomer dialled %d times", d.dials)
	}
	d.blocksUDP = true
	if took := d.timed("blocked"); took > 12*time.Second || d.dials != 3 {
		t.Errorf("the fallback took %v and %d dials", took, d.dials-1)
	}
	d.reboot()
	if took := d.timed("known to be blocked"); took > time.Second {
		t.Errorf("after a reboot, a write took %v", took)
	}
}
