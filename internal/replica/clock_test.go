package replica

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
)

// In format 2 the log's time stood still while the wall clocks were behind it, and no format before 4 runs beside this one.
// Gateways may hold deadlines from before the stop, however the wall clocks have been set since.
func TestACountThatBeginsBehindTheLogStretchesNoDeadline(t *testing.T) {
	for _, old := range []wire.Format{wire.Format2, wire.Format3} {
		c := newCluster(t, func(c *Config) { c.Format = old })
		stoppedAt := c.nodes[0].vsr.Head().Clock
		for i, d := range c.disks {
			d.fs.Kill()
			s, found, err := store.Open(d.fs, store.Identity{Replica: i}, store.Options{})
			if err != nil {
				t.Fatal(err)
			}
			config := c.nodes[i].config
			config.Format, config.Wall, d.Store = wire.LatestFormat, func() time.Time { return time.Unix(0, 0) }, s
			c.nodes[i] = New(config, testHost{c, i}, d, found)
		}
		links := []*link{c.connect(c.nodes[0]), c.connect(c.nodes[1]), c.connect(c.nodes[2])}
		served := -1
		for end := c.now + 5*time.Second; served < 0; served = slices.IndexFunc(links, func(l *link) bool { return l.state.Serving }) {
			if c.pass(TickInterval); c.now > end {
				t.Fatalf("nobody is served after format %d", old)
			}
		}
		if s := links[served].state; s.Clock <= stoppedAt+uint64(wire.MaxDeadline.Milliseconds()) || s.Skipped != uint64(wire.ClockJump.Milliseconds()) {
			t.Errorf("format %d stopped at %d, and the first edge to be served is told %+v", old, stoppedAt, s)
		}
	}
}
