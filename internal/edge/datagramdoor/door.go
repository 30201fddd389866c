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
)

// A Door is an edge's UDP port.
type Door struct {
	// OwnExpiry is when the edge's certificate ends. It must be set before Ticket is called.
	OwnExpiry time.Time

	hub     *hub.Hub
	desk    *datagrams.Desk // guarded by the hub
	sockets []*socket

	ring   atomic.Pointer[seal.Ring] // changed only with the hub locked
	epochs map[int]uint64            // that each serving replica last named; guarded by the hub

	turn            atomic.Uint32 // chooses the socket that sends
	parcels, drafts sync.Pool
}

// New returns a door that has no keys and no socket yet.
func New(h *hub.Hub, cluster [16]byte) *Door {
	d := &Door{hub: h}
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
	if len(d.sockets) > 0 {
		readers.Go(func() { d.read(ctx) })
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
			readers.Wait()
			d.Close()
			return
		}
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
	// All the sockets have the same port, and senders that share one contend in the kernel.
	s := d.sockets[int(d.turn.Add(1)%uint32(len(d.sockets)))]
	if err := s.transmit(out, to-from); err != nil && !errors.Is(err, net.ErrClosed) {
		d.hub.Sparse.Warn("cannot send a datagram", "error", err)
	}
}
