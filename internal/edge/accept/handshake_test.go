package accept

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestAFinishingHandshakeDoesNotWaitBehindAStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(100, 100, nil)
		d.processors = make(chan struct{}, 1)
		busy := &handshake{acceptor: d}
		busy.claim()
		var served []int
		for _, stage := range append(make([]int, 50), awaitingFinished) {
			go func() {
				h := &handshake{acceptor: d, stage: stage}
				h.claim()
				served = append(served, stage)
				h.yield()
			}()
			synctest.Wait()
		}
		busy.yield()
		synctest.Wait()
		if place := slices.Index(served, awaitingFinished); len(served) != 51 || place != 1 {
			t.Errorf("it was served after %d of %d", place, len(served))
		}
	})
}
