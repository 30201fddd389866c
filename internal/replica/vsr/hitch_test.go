package vsr

import (
	"testing"
	"time"
)

// A disk's hitches lengthen the queue that the primary allows, so they must not grow with that queue.
func TestOnlyTimeThatSizeDoesNotExplainIsAHitch(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		took    func(i, size int) time.Duration
		hitches bool
	}{
		"a full disk":    {func(_, size int) time.Duration { return time.Duration(size) * 50 }, false},
		"slow syncs":     {func(int, int) time.Duration { return 40 * ms }, false},
		"a busy machine": {func(i, _ int) time.Duration { return time.Duration(2+i%3*30) * ms }, true},
	} {
		var h hitches
		var now time.Duration
		for i := range 100 {
			size := 100_000 * (1 + i%7)
			took := c.took(i, size)
			now += took
			h.add(now, took, []Entry{{Header: Header{Length: uint32(size - HeaderSize)}}})
		}
		if h.squares > 0 != c.hitches {
			t.Errorf("%s: the squares add up to %v", name, h.squares)
		}
	}
}
