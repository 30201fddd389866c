package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// An upload that lost packets hold up is as silent as one on a slow link.
func TestALargeWriteLeavesASilentEdgeAsSoonAsASmallOne(t *testing.T) {
	wait := func(size int) time.Duration {
		w := newWorld(t, 1, nil)
		w.edges = make([]fakeEdge, 3)
		d := w.connected("gw")
		d.timed("first")
		for edge := range d.conns {
			w.edges[edge].dead = true
		}
		return d.timed(strings.Repeat("x", size))
	}
	var shown error
	if small, large := wait(200), wait(20_000); large > small+2*time.Second {
		shown = fmt.Errorf("it took %v, and a small one %v", large, small)
	}
	knownbug.Expect(t, shown)
}
