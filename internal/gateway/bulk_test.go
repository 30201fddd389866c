package gateway

import (
	"strings"
	"testing"
	"time"
)

func TestABusyGatewayTakesAStreamAndKeepsItWhenSlowed(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	datagramsFor := func(windows int, gap time.Duration) int {
		before := d.datagramsOut
		for range windows {
			d.write(numbered(strings.Repeat("x", 200), 16)...)
			w.run(gap)
		}
		return d.datagramsOut - before
	}
	if datagramsFor(20, 250*ms); d.dials != 1 {
		t.Errorf("at 64 writes a second it made %d dials", d.dials)
	}
	datagramsFor(10, 50*ms)
	if n := datagramsFor(40, 250*ms); n > 0 || d.dials != 2 {
		t.Errorf("after half a second at 320, it sent %d datagrams at 64, and made %d dials", n, d.dials)
	}
}
