package reading

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A fetch takes one read to a replica and brings the answer back.
type fetch struct {
	*Relay
	conn *edge.Conn
	read wire.Read

	// head gives the head of the replica's answer as soon as that arrives, or a
	// zero one if it never does. The rest may still fail.
	head   chan wire.Records
	headed bool

	// Once ended is closed, these hold the answer, which is retry_later after a failure.
	ended   chan struct{}
	frame   *[]byte // from Relay.buffers
	records wire.Records
}

func (r *Relay) newFetch(conn *edge.Conn, read *wire.Read) *fetch {
	return &fetch{
		Relay: r, conn: conn, read: *read, frame: r.buffers.Get(),
		head: make(chan wire.Records, 1), ended: make(chan struct{}),
	}
}

func (f *fetch) run(ctx context.Context) {
	defer close(f.ended)
	defer close(f.head)
	if err := f.ask(ctx); err != nil {
		if ctx.Err() == nil {
			f.hub.Sparse.Warn("a read must be tried again", "error", err)
		}
		f.records = wire.Records{ID: f.read.ID, Result: wire.RetryLater, Through: f.read.After}
		*f.frame = f.records.Append((*f.frame)[:0])
	}
}

func (f *fetch) ask(ctx context.Context) error {
	if !nowait.Send(f.fetching) {
		return fmt.Errorf("the edge is at its limit of %d reads at once", cap(f.fetching))
	}
	defer func() { <-f.fetching }()
	replica, ok := f.hub.Core.ReadFrom(f.hub.Lock(), f.conn, &f.read)
	f.hub.Unlock()
	if !ok {
		return errNoReplica
	}

	if link := f.takeIdle(replica); link != nil {
		// An idle link dies unnoticed when its replica restarts. But after a
		// head, another answer could end elsewhere than that head said.
		if err := f.exchange(ctx, replica, link); err == nil || f.headed || errors.Is(err, errAbandoned) {
			return err
		}
	}
	link, err := f.links.Dial(ctx, replica)
	if err != nil {
		return err
	}
	return f.exchange(ctx, replica, link)
}

// exchange leaves the link idle, or closed.
func (f *fetch) exchange(ctx context.Context, replica int, link *tls.Conn) error {
	ctx, cancel := f.watch(ctx, replica, time.Duration(f.read.Wait)*time.Millisecond+readTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = link.NetConn().Close() })
	_, err := link.Write(f.read.Append(nil))
	for err == nil && !f.headed {
		err = f.receive(link) // a new link first brings the replica's state
	}
	switch {
	case !stop():
		return errAbandoned
	case err != nil:
		_ = link.NetConn().Close()
	default:
		f.putIdle(replica, link)
	}
	return err
}

// receive reads one frame.
func (f *fetch) receive(link io.Reader) error {
	frame := wire.Frame(spare.Grow((*f.frame)[:0], wire.RecordsHeadSize)[:wire.HeaderSize])
	if _, err := io.ReadFull(link, frame); err != nil {
		return err
	}
	size, err := wire.FrameSize(frame, wire.MaxFrame)
	if err != nil {
		return err
	}
	frame = spare.Grow(frame, size-len(frame))[:size]
	*f.frame = frame
	head := min(size, wire.RecordsHeadSize)
	if _, err := io.ReadFull(link, frame[wire.HeaderSize:head]); err != nil {
		return err
	}
	if frame.Type() == wire.TypeRecords {
		if err := f.records.Decode(frame.Body()); err != nil {
			return err
		}
		f.headed = true
		f.head <- f.records
	}
	_, err = io.ReadFull(link, frame[head:])
	return err
}
