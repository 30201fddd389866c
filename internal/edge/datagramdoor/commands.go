package datagramdoor

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/lines"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/seal"
)

// Beyond maxUnstarted reads that wait for the relay, further ones are dropped, and their gateways repeat them.
const maxUnstarted = 1 << 15

// A dismissed listener at once registers again at its other edges. So an edge that stops dismisses
// leastDismissed in each dismissPause, or as many more as lets it finish in dismissRounds.
const (
	leastDismissed = 250
	dismissPause   = 10 * time.Millisecond
	dismissRounds  = 300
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

	mu        sync.Mutex
	unstarted []*datagrams.Read
}

// ServeCommands joins the door to the first group's relay. It must come before Run, and the caller runs its result too.
func (d *Door) ServeCommands(relay *reading.Relay) (_ *Commands, err error) {
	c := &Commands{door: d, relay: relay, staged: make(chan struct{}, 1)}
	c.arrivals.New = func() any { return new(datagrams.Arrival) }
	relay.With(func(_ time.Duration, core *reads.Core) {
		honours := func(t seal.Term) bool { return d.keys.Ring().Honours(d.unix(), t) }
		c.board, c.readers = core.Board(), datagrams.NewReaders(core, func() { nowait.Send(c.staged) }, honours)
		c.readers.KeepsDismissals = true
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
	for full := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.staged:
		}
		var held datagrams.Held
		p := c.door.parcels.Get().(*datagrams.Parcel)
		list := c.takeUnstarted() // before the relay reads its clock, so that none is dated before its arrival
		c.relay.With(func(now time.Duration, core *reads.Core) {
			if before := full; before != c.door.rationer.full.Load() {
				full = c.door.rationer.full.Load()
				core.InterfaceFull(now)
			}
			for _, read := range list {
				c.readers.Start(now, read)
			}
			c.readers.Take(now, p)
			held = c.readers.TakeHeld()
		})
		c.send(ctx, p, held, serving.Go)
	}
}

// dismiss tells the listeners that the edge is stopping. The door's sockets must still be open.
func (c *Commands) dismiss() {
	for each, left := leastDismissed, 0; ; time.Sleep(dismissPause) {
		p := c.door.parcels.Get().(*datagrams.Parcel)
		c.relay.With(func(now time.Duration, core *reads.Core) {
			left = core.Dismiss(each)
			c.readers.Take(now, p)
		})
		c.door.counters()[0].sendInBatches(p, func(send func()) { send() })
		if left == 0 {
			return
		}
		each = max(each, left/dismissRounds)
	}
}

// start has Run begin the reads that the first group's desk has permitted. If its caller
// waited for the relay's lock, a busy read side would keep the door from reading writes.
func (c *Commands) start(list []*datagrams.Read) {
	c.mu.Lock()
	c.unstarted = append(c.unstarted, list[:min(len(list), maxUnstarted-len(c.unstarted))]...)
	c.mu.Unlock()
	nowait.Send(c.staged)
}

func (c *Commands) takeUnstarted() (list []*datagrams.Read) {
	c.mu.Lock()
	defer c.mu.Unlock()
	list, c.unstarted = c.unstarted, nil
	return list
}

func (c *Commands) serveLine(from *lines.Line, datagram []byte) (credential string) {
	d, a := c.door, c.arrivals.Get().(*datagrams.Arrival)
	defer c.arrivals.Put(a)
	a.Open(d.keys.Ring(), d.unix(), datagrams.Route{Line: from}, datagram)
	d.rollCall.Call(d.Rotation(), d.unix(), a)
	a.LookUp(c.board)
	d.serveOne(a)
	return a.Sender()
}
