package edgeserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/wire"
)

// A reading is one client's Read or Follow.
type reading struct {
	*relay
	conn    *edge.Conn
	read    wire.Read // the next to be answered
	follow  bool
	frame   *wire.Frame
	records wire.Records

	overlaps bool // it has a token in following
	// link leads to replica, and has been sent read. It is nil between reads
	// that do not overlap.
	link    *tls.Conn
	replica int
}

// read completes a read that the core has permitted. deliver gets each answer,
// both whole and decoded, and must not keep it.
func (r *relay) read(ctx context.Context, conn *edge.Conn, read *wire.Read, deliver func(wire.Frame, *wire.Records)) {
	x := reading{relay: r, conn: conn, read: *read, follow: read.Follow, frame: r.buffers.Get().(*wire.Frame)}
	x.read.Follow = false
	x.read.MaxBytes = min(cmp.Or(read.MaxBytes, maxReadBytes), maxReadBytes)
	x.read.Wait = min(read.Wait, uint32(maxReadWait/time.Millisecond))

	for more := true; more && ctx.Err() == nil; more = x.follow && x.records.More() {
		asked := x.read
		if err := x.fetch(ctx); err != nil {
			if ctx.Err() == nil {
				r.server.sparse.warn("a read must be tried again", "error", err)
			}
			x.records = wire.Records{ID: asked.ID, Result: wire.RetryLater, Through: asked.After}
			*x.frame = x.records.Append((*x.frame)[:0])
		}
		began := time.Now()
		deliver(*x.frame, &x.records)
		if read.MaxBytes == 0 && x.overlaps {
			if x.read.MaxBytes = maxReadBytes; time.Since(began) < quickDelivery {
				x.read.MaxBytes = maxFollowBytes
			}
		}
	}

	x.hangUp()
	if x.overlaps {
		<-r.following
	}
	r.buffers.Put(x.frame)
	s := r.server
	s.lock()
	s.core.ReadDone(conn, x.records.Through > read.After && (x.records.Count > 0 || x.records.More()))
	s.unlock()
}

// fetch gets the answer to x.read.
func (x *reading) fetch(ctx context.Context) error {
	if x.link != nil {
		return x.receive(ctx)
	}
	if !take(x.fetching) {
		return fmt.Errorf("the edge is at its limit of %d reads at once", cap(x.fetching))
	}
	defer func() { <-x.fetching }()
	s := x.server
	var ok bool
	x.replica, ok = s.core.ReadFrom(s.lock(), x.conn, &x.read)
	s.unlock()
	if !ok {
		return errNoReplica
	}

	asked := x.read
	if x.link = x.takeIdle(x.replica); x.link != nil {
		// An idle link dies unnoticed when its replica restarts.
		if err := x.exchange(ctx); err == nil || errors.Is(err, errAbandoned) {
			return err
		}
	}
	var err error
	if x.link, err = s.dialReplica(ctx, x.replica); err != nil {
		return err
	}
	x.read = asked
	return x.exchange(ctx)
}

func (x *reading) exchange(ctx context.Context) error {
	x.send()
	return x.receive(ctx)
}

// send leaves a failure for receive to meet.
func (x *reading) send() {
	if _, err := x.link.Write(x.read.Append(nil)); err != nil {
		_ = x.link.NetConn().Close()
	}
}

// receive takes the answer from the link, and gives the link up unless the next
// read is already on it.
func (x *reading) receive(ctx context.Context) error {
	ctx, cancel := x.watch(ctx, x.replica, time.Duration(x.read.Wait)*time.Millisecond+readTimeout)
	defer cancel()
	link := x.link
	stop := context.AfterFunc(ctx, func() { _ = link.NetConn().Close() })
	err := x.receiveRecords()
	if !stop() {
		err = errAbandoned
	}
	switch {
	case err != nil:
		x.hangUp()
	case !x.overlaps || !x.records.More():
		x.putIdle(x.replica, link)
		x.link = nil
	}
	return err
}

func (x *reading) receiveRecords() error {
	for {
		frame := slices.Grow((*x.frame)[:0], wire.RecordsHeadSize)[:wire.HeaderSize]
		if _, err := io.ReadFull(x.link, frame); err != nil {
			return err
		}
		size, err := wire.FrameSize(frame, wire.MaxFrame)
		if err != nil {
			return err
		}
		frame = slices.Grow(frame, size-len(frame))[:size]
		*x.frame = frame
		head := min(size, wire.RecordsHeadSize)
		if _, err := io.ReadFull(x.link, frame[wire.HeaderSize:head]); err != nil {
			return err
		}
		// A new link first brings the replica's state.
		isRecords := frame.Type() == wire.TypeRecords
		if isRecords {
			if err := x.records.Decode(frame.Body()); err != nil {
				return err
			}
			x.askForMore()
		}
		if _, err := io.ReadFull(x.link, frame[head:]); err != nil || isRecords {
			return err
		}
	}
}

// askForMore begins a follower's next read as soon as the head of an answer
// says where that starts. So the replica reads its disk while this answer is
// still on its way here, and then on to the client.
func (x *reading) askForMore() {
	if !x.follow || !x.records.More() {
		return
	}
	x.read.ID, x.read.After, x.read.Wait = x.read.ID+1, x.records.Through, 0
	if x.overlaps = x.overlaps || take(x.following); x.overlaps {
		x.send()
	}
}

func (x *reading) hangUp() {
	if x.link != nil {
		_ = x.link.NetConn().Close()
		x.link = nil
	}
}
