package vsr_test

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// load has the primary of the moment propose an entry of so many bytes and numbers at each tick.
func (c *cluster) load(bytes, numbers int, d time.Duration) {
	for end := c.now + d; c.now < end; c.wait(5 * time.Millisecond) {
		if p := c.primary(); p != nil && p.CanPropose() {
			p.Propose(append(make([]byte, vsr.HeaderSize), strings.Repeat(" ", bytes)...), numbers, nil)
		}
		for _, m := range c.members {
			m.words.text = ""
		}
		c.trace = nil
	}
}

func (c *cluster) gaveWay() (n uint64) {
	for _, m := range c.members {
		n += m.health.Status().GaveWay
	}
	return n
}

// A cluster that is offered too much in small writes carries fewer bytes than it once did in
// large ones. That says nothing against its primary.
func TestEarlierLargeWritesDoNotMakeAPrimaryLookSlow(t *testing.T) {
	slow.Skip(t)
	trials := map[int]uint64{}
	for _, earlier := range []int{100, 1000} {
		c := newCluster(t)
		c.do("start r0 r1 r2 r3 r4; wait 100ms")
		c.load(earlier, 1, 5*time.Second)
		c.load(100, 1, 60*time.Second)
		c.waiting = 200 * time.Millisecond
		c.load(300, 10, 5*time.Second)
		trials[earlier] = c.gaveWay()
	}
	if trials[100] != 0 || trials[1000] != 0 {
		t.Errorf("primaries gave way, by the size of the earlier entries: %v", trials)
	}
}

// Writes queue at the rate that has been usual for a minute, so the primary has not slowed.
func TestARateOfLongAgoDoesNotMakeAPrimaryLookSlow(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms")
	c.load(1000, 10, 5*time.Second)
	c.load(100, 1, 60*time.Second)
	c.waiting = 200 * time.Millisecond
	c.load(100, 1, 5*time.Second)
	if n := c.gaveWay(); n != 0 {
		t.Errorf("%d primaries gave way", n)
	}
}
