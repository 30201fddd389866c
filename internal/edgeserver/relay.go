package edgeserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/wire"
)

const (
	// maxReadBytes is about the most that one read brings.
	maxReadBytes = 1 << 20
	maxReadWait  = 30 * time.Second
	// readTimeout is how long a replica may take beyond a read's wait.
	readTimeout = 10 * time.Second
	// readCheck is how often a waiting read looks whether its replica still serves.
	readCheck = 250 * time.Millisecond
	// maxIdleReadLinks bounds the unused connections kept to one replica.
	maxIdleReadLinks = 16
)

var errNoReplica = errors.New("no replica that could answer it is serving")

// A relay passes reads to replicas, each on a connection that carries nothing
// else meanwhile. So records never queue in front of a write's answer.
type relay struct {
	server *server
	// fetching has a token for each read that is at a replica.
	fetching chan struct{}
	buffers  sync.Pool // of *wire.Frame

	mu   sync.Mutex
	idle [][]*tls.Conn // by replica
}

func newRelay(s *server, files int) *relay {
	replicas := len(s.config.Replicas)
	return &relay{
		server:   s,
		fetching: make(chan struct{}, max(files-replicas*maxIdleReadLinks, files/2)),
		buffers:  sync.Pool{New: func() any { return new(wire.Frame) }},
		idle:     make([][]*tls.Conn, replicas),
	}
}

// read completes a read that the core has permitted. deliver gets the answer,
// both whole and decoded, and must not keep it.
func (r *relay) read(ctx context.Context, conn *edge.Conn, read *wire.Read, deliver func(wire.Frame, *wire.Records)) {
	buffer := r.buffers.Get().(*wire.Frame)
	defer r.buffers.Put(buffer)

	if read.MaxBytes == 0 || read.MaxBytes > maxReadBytes {
		read.MaxBytes = maxReadBytes
	}
	read.Wait = min(read.Wait, uint32(maxReadWait/time.Millisecond))
	var records wire.Records
	if err := r.fetch(ctx, conn, read, buffer, &records); err != nil {
		if ctx.Err() == nil {
			r.server.sparse.warn("a read must be tried again", "error", err)
		}
		records = wire.Records{ID: read.ID, Result: wire.RetryLater, Through: read.After}
		*buffer = records.Append((*buffer)[:0])
	}
	deliver(*buffer, &records)

	s := r.server
	s.lock()
	s.core.ReadDone(conn, records.Through > read.After)
	s.unlock()
}

func (r *relay) fetch(ctx context.Context, conn *edge.Conn, read *wire.Read, buffer *wire.Frame, records *wire.Records) error {
	select {
	case r.fetching <- struct{}{}:
		defer func() { <-r.fetching }()
	default:
		return fmt.Errorf("the edge is at its limit of %d reads at once", cap(r.fetching))
	}
	s := r.server
	index, ok := s.core.ReadFrom(s.lock(), conn, read)
	s.unlock()
	if !ok {
		return errNoReplica
	}

	link := r.takeIdle(index)
	for {
		reused := link != nil
		if !reused {
			var err error
			if link, err = s.dialReplica(ctx, index); err != nil {
				return err
			}
		}
		watched, cancel := r.watch(ctx, index, time.Duration(read.Wait)*time.Millisecond+readTimeout)
		err := exchange(watched, link, read, buffer, records)
		expired := watched.Err() != nil
		cancel()
		if err == nil && !expired {
			r.putIdle(index, link)
			return nil
		}
		_ = link.NetConn().Close()
		// An idle link dies unnoticed when its replica restarts.
		if link = nil; err == nil || !reused || expired {
			return err
		}
	}
}

// watch returns a context that ends after timeout, or when the replica stops
// serving.
func (r *relay) watch(ctx context.Context, index int, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	s := r.server
	s.clients.Go(func() {
		for serves := true; serves; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(readCheck):
			}
			serves = s.core.Serves(s.lock(), index)
			s.unlock()
		}
		cancel()
	})
	return ctx, cancel
}

// exchange sends a read and receives its answer. If ctx ends first it closes
// the link.
func exchange(ctx context.Context, link *tls.Conn, read *wire.Read, buffer *wire.Frame, records *wire.Records) error {
	defer context.AfterFunc(ctx, func() { _ = link.NetConn().Close() })()
	if _, err := link.Write(read.Append((*buffer)[:0])); err != nil {
		return err
	}
	for {
		frame, err := wire.ReadFrame(link, *buffer, wire.MaxFrame)
		if err != nil {
			return err
		}
		// A new link first brings the replica's state.
		if *buffer = frame; frame.Type() == wire.TypeRecords {
			return records.Decode(frame.Body())
		}
	}
}

func (r *relay) takeIdle(index int) *tls.Conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	idle := r.idle[index]
	if len(idle) == 0 {
		return nil
	}
	r.idle[index] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (r *relay) putIdle(index int, link *tls.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.idle[index]) < maxIdleReadLinks {
		r.idle[index] = append(r.idle[index], link)
	} else {
		_ = link.NetConn().Close()
	}
}

func (r *relay) close() {
	for index := range r.idle {
		for link := r.takeIdle(index); link != nil; link = r.takeIdle(index) {
			_ = link.NetConn().Close()
		}
	}
}
