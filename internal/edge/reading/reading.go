package reading

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A reading is one client's Read or Follow.
type reading struct {
	*Relay
	conn    *edge.Conn
	deliver func(wire.Frame, *wire.Records)
	next    wire.Read    // to be sent to a replica
	last    wire.Records // the head of the last answer delivered
}

// Read completes a read that the core has permitted. deliver gets each answer,
// both whole and decoded, and must not keep it.
func (r *Relay) Read(ctx context.Context, conn *edge.Conn, read *wire.Read, deliver func(wire.Frame, *wire.Records)) {
	x := reading{Relay: r, conn: conn, deliver: deliver, next: *read}
	x.next.Follow = false
	x.next.MaxBytes = min(cmp.Or(read.MaxBytes, maxReadBytes), maxReadBytes)
	x.next.Wait = min(read.Wait, uint32(MaxWait/time.Millisecond))

	for ctx.Err() == nil {
		f := r.newFetch(conn, &x.next)
		f.run(ctx)
		if x.pass(f); !read.Follow || !x.advance(&x.last) {
			break
		}
		if nowait.Send(r.following) {
			x.overlap(ctx, read.MaxBytes == 0)
			<-r.following
			break
		}
	}

	r.hub.Lock()
	r.hub.Core.ReadDone(conn, x.last.Through > read.After && (x.last.Count > 0 || x.last.More()))
	r.hub.Unlock()
}

// pass delivers the answer of a fetch that has ended.
func (x *reading) pass(f *fetch) {
	x.deliver(*f.frame, &f.records)
	x.last, x.last.Data = f.records, nil
	x.buffers.Put(f.frame)
}

// advance makes x.next the read after an answer, and reports whether there is one.
func (x *reading) advance(head *wire.Records) bool {
	x.next.ID, x.next.After, x.next.Wait = x.next.ID+1, head.Through, 0
	return head.More()
}

// overlap serves a follower until it has caught up. The head of an answer says
// where the next read starts, so that read leaves at once, on another link. The
// replica then finds one answer while a second travels here and a third travels
// on to the client. With grow, a client that takes answers quickly gets larger ones.
func (x *reading) overlap(ctx context.Context, grow bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var maxBytes atomic.Uint32
	maxBytes.Store(x.next.MaxBytes)

	fetches := make(chan *fetch, 1)
	x.hub.Workers.Go(func() {
		defer close(fetches)
		for more := true; more && ctx.Err() == nil; {
			x.next.MaxBytes = maxBytes.Load()
			f := x.newFetch(x.conn, &x.next)
			x.hub.Workers.Go(func() { f.run(ctx) })
			fetches <- f
			head := <-f.head
			more = x.advance(&head)
		}
	})
	for f := range fetches {
		if <-f.ended; ctx.Err() != nil {
			continue
		}
		began := time.Now()
		switch x.pass(f); {
		case !x.last.More():
			cancel() // if it failed after its head, the reads behind it would leave a gap
		case grow && time.Since(began) < quickDelivery:
			maxBytes.Store(maxFollowBytes)
		case grow:
			maxBytes.Store(maxReadBytes)
		}
	}
}
