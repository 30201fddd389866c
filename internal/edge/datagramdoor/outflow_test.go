package datagramdoor

import (
	"runtime"
	"testing"
)

func TestOnlyABacklogOfRepliesGetsMoreSenders(t *testing.T) {
	procs := runtime.GOMAXPROCS(0)
	var senders []func()
	o := outflow{spawn: func(drain func()) { senders = append(senders, drain) }}
	for _, c := range []struct{ batches, senders, byCaller int }{
		{batchesPerSender, 1, 0},
		{batchesPerSender + 1, min(2, procs), 0},
		{maxWaitingBatches + 5, min(maxWaitingBatches/batchesPerSender, procs), 5},
	} {
		sent := 0
		for range c.batches {
			o.add(func() { sent++ })
		}
		if len(senders) != c.senders || sent != c.byCaller {
			t.Errorf("%d batches got %d senders, and the caller sent %d", c.batches, len(senders), sent)
		}
		for _, drain := range senders {
			drain()
		}
		if senders = nil; sent != c.batches {
			t.Errorf("%d of %d batches were sent", sent, c.batches)
		}
	}
}
