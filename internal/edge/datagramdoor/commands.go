package datagramdoor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/lines"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
)

// Commands is the part of a door at which gateways listen for their commands and collect them.
type Commands struct {
	// Lines are the TCP connections whose datagrams the door serves.
	Lines *lines.Lines

	door     *Door
	relay    *reading.Relay
	board    *reads.Board
	readers  *datagrams.Readers // guarded by the relay
	staged   chan struct{}
	arrivals sync.Pool
}

// ServeCommands joins the door to the first group's relay. It must come before Run, and the caller runs its result too.
func (d *Door) ServeCommands(relay *reading.Relay) (_ *Commands, err error) {
	c := &Commands{door: d, relay: relay, staged: make(chan struct{}, 1)}
	c.arrivals.New = func() any { return new(datagrams.Arrival) }
	relay.With(func(_ time.Duration, core *reads.Core) {
		c.board, c.readers = core.Board(), datagrams.NewReaders(core, func() { nowait.Send(c.staged) })
	})
	d.commands = c
	c.Lines, err = lines.New(c.serveLine)
	return c, err
}

// Run sends the replies until ctx ends.
func (c *Commands) Run(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { c.Lines.Run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.staged:
		}
		p := c.door.parcels.Get().(*datagrams.Parcel)
		c.relay.With(func(now time.Duration, _ *reads.Core) { c.readers.Take(now, p) })
		var sent atomic.Int64
		for from, count := 0, p.Len(); from < count; from += batchSize {
			c.door.outflow.add(func() {
				to := min(from+batchSize, count)
				if c.door.counters[0].send(p, from, to); sent.Add(int64(to-from)) == int64(count) {
					c.door.parcels.Put(p)
				}
			})
		}
	}
}

// start begins the reads that the first group's desk has permitted. No hub may be locked.
func (c *Commands) start(list []*datagrams.Read) {
	c.relay.With(func(now time.Duration, _ *reads.Core) {
		for _, read := range list {
			c.readers.Start(now, read)
		}
	})
}

func (c *Commands) serveLine(from *lines.Line, datagram []byte) (credential string) {
	d, a := c.door, c.arrivals.Get().(*datagrams.Arrival)
	defer c.arrivals.Put(a)
	a.Open(d.ring.Load(), d.unix(), datagrams.Route{Line: from}, datagram)
	a.LookUp(c.board)
	d.counters[a.Group(d.Map)].serve([]*datagrams.Arrival{a})
	return a.Sender()
}
