package accept

import (
	"runtime"
	"slices"
	"sync"
	"testing"
)

func TestANewcomerPassesLoopingDevicesOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	a := New(1000, 1000, func() bool { return false }, nil)
	devices := slices.Repeat([]string{"looping"}, 200)
	devices[190] = "newcomer"
	var order []string // guarded by holding the one processor
	var dials sync.WaitGroup
	for _, device := range devices {
		dials.Go(func() {
			h := &handshake{acceptor: a}
			if h.begin(device) == nil {
				order = append(order, device)
				h.yield()
			}
		})
	}
	dials.Wait()
	if place := slices.Index(order, "newcomer"); place < 0 || place > len(devices)/2 {
		t.Errorf("it came after %d of %d dials", place, len(order))
	}
}
