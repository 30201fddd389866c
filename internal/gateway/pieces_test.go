package gateway

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestWritesOfUpToEightKiBTakeOneRoundTrip(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("first")
	topic, made := strings.Repeat("t", wire.MaxTopic), 1
	for size := 8 << 10; size > 500; size -= 61 {
		d.add("t", "before")
		d.add(topic, strings.Repeat("x", size))
		d.write("after")
		w.run(d.rttMax)
		made += 3
		if len(d.outcomes) != made || d.dials != 1 {
			t.Fatalf("with %d bytes, %d of %d writes finished, after %d dials", size, len(d.outcomes), made, d.dials)
		}
		w.run(time.Second)
	}
	d.wantOutcomes(times(made, Acknowledged)...)
	if stored := len(w.cluster.Records()); stored != made {
		t.Errorf("%d writes made %d records", made, stored)
	}
}

func TestLargeWritesTakeAStreamWhilePiecesAreLost(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("first")
	large := strings.Repeat("x", 8<<10)
	d.datagramsOut, d.datagramLoss = 0, 0.5
	if took := d.timed(large); took > time.Second || d.datagramsOut > 2*9+2 {
		t.Errorf("it took %v, and %d datagrams", took, d.datagramsOut)
	}
	d.datagramLoss = 0
	w.run(10 * time.Minute)
	dials := d.dials
	if d.timed(large); d.dials != dials {
		t.Error("it has not gone back to pieces")
	}
}

func TestATicketFromBeforePiecesIsRenewedAtTheFirstLargeWrite(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.ticket.Pieces = false
	d.reboot()
	for range 3 {
		d.timed(strings.Repeat("x", 2000))
		w.run(time.Minute)
	}
	if d.dials != 2 {
		t.Errorf("%d dials", d.dials)
	}
}

func TestAnAnsweredWriteIsNotRepeatedWithItsNeighbours(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("first")
	answers := 0
	d.tamper = func(a *wire.Answer) {
		if answers++; answers == 1 || answers == 3 {
			a.Replies = nil
		}
	}
	before := w.submits
	d.write(numbered(strings.Repeat("x", 3000), 3)...)
	w.run(5 * time.Second)
	d.wantOutcomes(times(4, Acknowledged)...)
	if sent := w.submits - before; sent != 5 {
		t.Errorf("three writes and two lost answers took %d submits", sent)
	}
}
