package gateway

import (
	"strings"
	"testing"
	"time"
)

func TestBurstsStayOnDatagrams(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	for range 100 {
		d.write(numbered(strings.Repeat("x", 200), 16)...)
		w.run(250 * ms)
	}
	if d.dials != 1 || len(d.outcomes) != 1600 {
		t.Errorf("%d writes finished, after %d dials", len(d.outcomes), d.dials)
	}
}

func TestABusyGatewayTakesAStreamHoweverSlowTheCluster(t *testing.T) {
	for commitTime, most := range map[time.Duration]int{0: 200, 150 * ms: 200, 600 * ms: 320} {
		w := newWorld(t, 1, nil)
		d := w.withTicket("gw")
		w.commitTime = commitTime
		byDatagram, sent := 0, 0
		d.onFinish = func(f Finished) {
			if d.add("t", string(f.Payload)); d.datagramsOut > sent {
				byDatagram, sent = len(d.outcomes), d.datagramsOut
			}
		}
		d.write(numbered(strings.Repeat("x", 200), 16)...)
		if w.run(time.Minute); byDatagram > most || d.dials != 2 || len(d.outcomes) < 1000 {
			t.Errorf("with commits of %v it sent datagrams until write %d of %d, and made %d dials", commitTime, byDatagram, len(d.outcomes), d.dials)
		}
	}
}
