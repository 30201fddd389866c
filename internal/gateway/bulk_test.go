package gateway

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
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

func TestAWindowThatAnEdgeHoldsIsNotCopiedToTheStream(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	w.commitTime = 600 * ms
	repeats := 0
	d.tamper = func(a *wire.Answer) {
		for _, r := range a.Replies {
			if r.Result != wire.Applied {
				repeats++
			}
		}
	}
	d.write(numbered(strings.Repeat("x", 200), 16)...)
	w.run(100 * ms)
	d.write(numbered(strings.Repeat("y", 200), 2*bulkQueue)...)
	if w.run(450 * ms); repeats != 0 || d.dials != 2 {
		t.Errorf("%d writes were repeated, after %d dials", repeats, d.dials)
	}
	datagrams := d.datagramsOut
	if w.run(time.Minute); len(d.outcomes) != 16+2*bulkQueue || d.datagramsOut != datagrams {
		t.Errorf("%d writes finished, with %d more datagrams", len(d.outcomes), d.datagramsOut-datagrams)
	}
}
