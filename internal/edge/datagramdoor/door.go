// Package datagramdoor serves sealed datagrams on UDP sockets, and keeps the
// edge's ticket keys. The decisions are package datagrams'.
package datagramdoor

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/seal"
)

const (
	// batchSize is the most datagrams in one system call, and in one turn at the core.
	batchSize = 64
	// inlineReplies is how many are not worth a goroutine.
	inlineReplies = 4
	// readBackoff is the pause after a read itself fails.
	readBackoff = 20 * time.Millisecond
)

// A Door is an edge's UDP port.
type Door struct {
	hub     *hub.Hub
	desk    *datagrams.Desk // guarded by the hub
	sockets []*socket

	ring atomic.Pointer[seal.Ring] // changed only with the hub locked
	// The cluster's time was origin, in Unix milliseconds, when the door was made.
	made   time.Time
	origin atomic.Int64

	turn            atomic.Uint32 // chooses the socket that sends
	parcels, drafts sync.Pool
}

// New returns a door that has no keys and no socket yet.
func New(h *hub.Hub, cluster [16]byte) *Door {
	d := &Door{hub: h, made: time.Now()}
	d.origin.Store(d.made.UnixMilli())
	d.desk = datagrams.NewDesk(h.Core, random, func() { h.Flush(d) })
	d.ring.Store(&seal.Ring{Cluster: cluster})
	d.parcels.New = func() any { return new(datagrams.Parcel) }
	d.drafts.New = func() any { return newBatch() }
	return d
}

func random(b []byte) { rand.Read(b) }

// Status describes a door.
type Status struct {
	Listening bool `json:"listening"`
	Keys      int  `json:"keys"` // for tickets
	datagrams.Counts
}

// Status must be called with the hub locked.
func (d *Door) Status() Status { return Status{len(d.sockets) > 0, d.ring.Load().Len(), d.desk.Counts} }

// Run serves until ctx ends, and closes the sockets.
func (d *Door) Run(ctx context.Context) {
	var readers sync.WaitGroup
	for _, s := range d.sockets {
		readers.Go(func() { d.read(s) })
	}
	ticks, erasures := time.NewTicker(edge.TickInterval), time.NewTicker(time.Minute)
	defer ticks.Stop()
	defer erasures.Stop()
	for {
		select {
		case <-ticks.C:
			d.desk.Tick(d.hub.Lock(), d.unix())
			d.hub.Unlock()
		case <-erasures.C:
			d.hub.Lock()
			d.merge(new(seal.Ring))
			d.hub.Unlock()
		case <-ctx.Done():
			d.Close()
			readers.Wait()
			return
		}
	}
}

func (d *Door) read(s *socket) {
	in, arrivals := newBatch(), make([]datagrams.Arrival, batchSize)
	for {
		count, err := s.receive(in)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			d.hub.Sparse.Warn("cannot read a datagram", "error", err)
			time.Sleep(readBackoff)
			continue
		}
		ring, unix := d.ring.Load(), d.unix()
		for i := range count {
			datagram, route := s.arrival(in, i)
			arrivals[i].Open(ring, unix, route, datagram)
		}
		now := d.hub.Lock()
		unix = d.unix() // read under the lock, it never seems to have been set back
		for i := range count {
			d.desk.Receive(now, unix, &arrivals[i])
		}
		d.hub.Unlock()
	}
}

// HandOver implements hub.Outlet. The caller is mostly a link's reader, which
// should go on at once, so all but a few replies are sent by other goroutines.
func (d *Door) HandOver() (send func()) {
	p := d.parcels.Get().(*datagrams.Parcel)
	d.desk.Take(p)
	return func() {
		count := p.Len()
		if count <= inlineReplies {
			d.send(p, 0, count)
			d.parcels.Put(p)
			return
		}
		var left atomic.Int64
		left.Store(int64(count))
		for from := 0; from < count; from += batchSize {
			d.hub.Workers.Go(func() {
				to := min(from+batchSize, count)
				if d.send(p, from, to); left.Add(int64(from-to)) == 0 {
					d.parcels.Put(p)
				}
			})
		}
	}
}

func (d *Door) send(p *datagrams.Parcel, from, to int) {
	out, unix := d.drafts.Get().(*batch), d.unix()
	defer d.drafts.Put(out)
	for i := range to - from {
		datagram, route := p.Append(out.buffer(i)[:0], from+i, unix, random)
		out.address(i, datagram, route)
	}
	// All the sockets have the same port, and each takes one sender at a time.
	s := d.sockets[int(d.turn.Add(1)%uint32(len(d.sockets)))]
	if err := s.transmit(out, to-from); err != nil && !errors.Is(err, net.ErrClosed) {
		d.hub.Sparse.Warn("cannot send a datagram", "error", err)
	}
}
