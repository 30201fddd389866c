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

// delayAtRandom is what a machine sees whose processors are starved.
func (w *wire) delayAtRandom(length time.Duration) (offered float64) {
	for range length / sampleEvery {
		w.foreignDelay = time.Duration(w.random.IntN(60)) * time.Millisecond
		some, _ := w.run(sampleEvery)
		offered += some / float64(length/sampleEvery)
	}
	return offered
}

func TestADelayWithoutALossSetsNoLimit(t *testing.T) {
	w := newWire("drops", 100_000, 10_000)
	w.demand = 80_000
	if offered := w.delayAtRandom(10 * time.Second); offered < 0.999*w.demand {
		t.Errorf("%.0f of %.0f replies left", offered, w.demand)
	}
}

func TestAnotherProgramsDropsAndDelayHoldNoSteadyLoadBack(t *testing.T) {
	w := newWire("drops", 100_000, 10_000)
	w.run(time.Minute)
	w.foreign = 0.02
	if offered := w.delayAtRandom(20 * time.Second); offered < 0.999*w.demand || w.gauge.Limit() == 0 {
		t.Errorf("%.0f of %.0f replies left, under a limit of %.0f", offered, w.demand, w.gauge.Limit())
	}
}

func TestADelayThatFewerRepliesDoNotEndIsBorneWithinThreeSeconds(t *testing.T) {
	w := newWire("drops", 100_000, 10_000)
	w.demand = 300_000
	w.run(5 * time.Second)
	w.foreignDelay = 40 * time.Millisecond
	w.run(3 * time.Second)
	if _, through := w.run(10 * time.Second); through < 0.9*w.capacity {
		t.Errorf("%.0f of %.0f replies left", through, w.capacity)
	}
}
