// Package datagramdoor serves sealed datagrams on UDP sockets, and keeps the
// edge's ticket keys. The decisions are package datagrams'.
package datagramdoor

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// batchSize is the most datagrams in one system call.
	batchSize = 64
	// replyTime is about how long a reply takes to seal and send, on a slow machine.
	replyTime = 12 * time.Microsecond
)

// A Door is an edge's UDP port.
type Door struct {
	// Map leads each gateway to one of the door's hubs. It must be set before Run if any of those is of a split's child.
	Map *wire.Map
	// OwnExpiry returns when the edge's certificate ends. It must be set before Ticket is called.
	OwnExpiry func() time.Time

	hub           *hub.Hub   // of the first group, which has the ticket keys
	counters      []*counter // by group
	sockets       []*socket
	stop, stopped *os.File // the ends of a pipe: closing the first wakes the readers
	drops         drops
	commands      *Commands

	locker *seal.Locker
	ring   atomic.Pointer[seal.Ring] // changed only with the hub locked
	epochs map[int]uint64            // that each serving replica last named; guarded by the hub
	stored map[int]*seal.Ring        // by each replica, and not yet merged; guarded by the hub

	turn            atomic.Uint32 // chooses the socket that sends
	parcels, drafts sync.Pool
	outflow         outflow
}

// A counter is the part of a door that serves one group, by that group's clock.
type counter struct {
	door     *Door
	hub      *hub.Hub
	desk     *datagrams.Desk // guarded by the hub
	clients  atomic.Int64    // of its core
	leeway   atomic.Int64    // of its uplink, in nanoseconds
	patience atomic.Int64    // likewise
}

// New returns a door for each group's hub. It has no keys and no socket yet.
func New(cluster [16]byte, secret [32]byte, hubs ...*hub.Hub) *Door {
	d := &Door{Map: &wire.Map{Roots: len(hubs)}, hub: hubs[0], locker: seal.NewLocker(secret, cluster), epochs: make(map[int]uint64), stored: make(map[int]*seal.Ring)}
	for _, h := range hubs {
		c := &counter{door: d, hub: h}
		c.patience.Store(int64(wire.MaxPatience))
		c.desk = datagrams.NewDesk(h.Core, random, func() { h.Flush(c) })
		d.counters = append(d.counters, c)
	}
	d.outflow.spawn = d.hub.Workers.Go
	d.ring.Store(seal.NewRing(cluster, secret))
	d.parcels.New = func() any { return new(datagrams.Parcel) }
	d.drafts.New = func() any { return newBatch() }
	return d
}

func random(b []byte) { rand.Read(b) }

// Status describes a door.
type Status struct {
	Listening bool `json:"listening"`
	Keys      int  `json:"keys"`  // for tickets
	Lines     int  `json:"lines"` // TCP connections that carry datagrams
	datagrams.Counts
}

// Status gives the counts of one group, whose hub must be locked. They include those of any groups that have split from it since New.
func (d *Door) Status(group int) Status {
	s := Status{Listening: len(d.sockets) > 0, Keys: d.ring.Load().Len(), Lines: d.commands.Lines.Len()}
	if group < len(d.counters) {
		s.Counts = d.counters[group].desk.Counts
	}
	return s
}

// Run serves until ctx ends, and closes the sockets.
func (d *Door) Run(ctx context.Context) {
	var readers sync.WaitGroup
	if len(d.sockets) > 0 {
		readers.Go(func() { d.read(ctx) })
	}
	ticks, erasures := time.NewTicker(edge.TickInterval), time.NewTicker(time.Minute)
	defer ticks.Stop()
	defer erasures.Stop()
	for {
		select {
		case <-ticks.C:
			d.countDrops()
			for _, c := range d.counters {
				c.desk.Tick(c.hub.Lock(), c.unix())
				c.hub.Unlock()
			}
		case <-erasures.C:
			d.hub.Lock()
			d.merge(new(seal.Ring))
			d.hub.Unlock()
		case <-ctx.Done():
			readers.Wait()
			d.Close()
			return
		}
	}
}

// HandOver implements hub.Outlet. The caller is mostly a link's reader, and later answers wait
// for it. So it sends only as many replies as fit the leeway, and leaves more to other goroutines.
func (c *counter) HandOver() (send func()) {
	d := c.door
	p := d.parcels.Get().(*datagrams.Parcel)
	c.desk.Take(p)
	return func() {
		count := p.Len()
		if count <= batchSize && time.Duration(count)*replyTime <= time.Duration(c.leeway.Load()) {
			c.send(p, 0, count)
			d.parcels.Put(p)
			return
		}
		start := d.outflow.add
		if c.patience.Load() == 0 {
			start = d.hub.Workers.Go // some writer is waiting to make its next write
		}
		var left atomic.Int64
		left.Store(int64(count))
		for from := 0; from < count; from += batchSize {
			start(func() {
				to := min(from+batchSize, count)
				c.send(p, from, to)
				if left.Add(int64(from-to)) == 0 {
					d.parcels.Put(p)
				}
			})
		}
	}
}

func (c *counter) send(p *datagrams.Parcel, from, to int) {
	d := c.door
	out, unix := d.drafts.Get().(*batch), c.unix()
	defer d.drafts.Put(out)
	count := 0
	for i := from; i < to; i++ {
		if datagram, route := p.Append(out.buffer(count)[:0], i, unix, random); route.Line != nil {
			route.Line.Send(datagram)
		} else {
			out.address(count, datagram, route)
			count++
		}
	}
	if count == 0 {
		return
	}
	// All the sockets have the same port, and senders that share one contend in the kernel.
	s := d.sockets[int(d.turn.Add(1)%uint32(len(d.sockets)))]
	if err := s.transmit(out, count); err != nil && !errors.Is(err, net.ErrClosed) {
		d.hub.Sparse.Warn("cannot send a datagram", "error", err)
	}
}
