package ration

import (
	"testing"
	"time"
)

func TestALongQueueIsKeptShort(t *testing.T) {
	for _, kind := range kinds {
		w := newWire(kind, 100_000, 50_000)
		w.deepest, w.demand = 100*time.Millisecond, 300_000
		w.run(3 * time.Second)
		var queued time.Duration
		var carried float64
		const ticks = 2000
		for range ticks {
			_, through := w.run(tickInterval)
			queued, carried = queued+w.queue/ticks, carried+through/ticks
		}
		if queued > standingDelay || carried < 0.9*w.capacity {
			t.Errorf("an interface that %s carried %.0f, with a mean queue of %v", kind, carried, queued)
		}
		w.demand = 20_000
		if w.run(forgetAfter + time.Second); w.gauge.Limit() != 0 {
			t.Errorf("an interface that %s still has a limit of %.0f long after the overload", kind, w.gauge.Limit())
		}
	}
}

func TestADelayThatBeginsInACalmSetsNoLimit(t *testing.T) {
	w := newWire("drops", 100_000, 10_000)
	w.foreignDelay = 40 * time.Millisecond
	for _, demand := range []float64{10_000, 80_000} {
		w.demand = demand
		if offered, _ := w.run(10 * time.Second); offered < 0.999*demand {
			t.Errorf("%.0f of %.0f replies left", offered, demand)
		}
	}
}

func TestADelayThatFewerRepliesDoNotEndIsBorneWithinTwoSeconds(t *testing.T) {
	w := newWire("drops", 100_000, 10_000)
	w.foreignDelay, w.demand = 40*time.Millisecond, 80_000
	if offered, _ := w.run(2 * time.Second); offered < w.demand/2 {
		t.Errorf("only %.0f replies a second left at first", offered)
	}
	if offered, _ := w.run(10 * time.Second); offered < 0.999*w.demand {
		t.Errorf("%.0f of %.0f replies left", offered, w.demand)
	}
}
