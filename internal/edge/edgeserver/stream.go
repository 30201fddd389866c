package edgeserver

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// lingerTime is how long a refused client's bytes are read and ignored.
	// Closing at once would reset the connection and could destroy the reason.
	lingerTime = time.Second
	// maxPause bounds how long a throttled stream goes unread.
	maxPause = time.Second
)

// A stream is a connection that speaks the binary protocol.
type stream struct {
	server *server
	name   string
	tls    *tls.Conn
	socket *socket
	outlet *outlet
	conn   *edge.Conn // nil if the core refused it

	// The reader's own.
	partial []byte // the start of a frame
	pause   time.Duration

	polling polling
	refused atomic.Bool
	ended   atomic.Bool

	// Guarded by server.mu, and made at the first read.
	reads       context.Context //nolint:containedctx // The stream's lifetime.
	cancelReads context.CancelFunc
}

func (s *server) serveStreams(ctx context.Context, l *net.TCPListener) error {
	s.door.serve(ctx, l, s.clientTLS(), s.openStream)
	s.lock()
	streams := slices.Collect(maps.Keys(s.streams))
	s.unlock()
	for _, st := range streams {
		st.end()
	}
	return nil
}

func (s *server) openStream(conn *tls.Conn, socket *socket) {
	identity, err := identityOf(conn)
	st := &stream{server: s, name: identity.Name, tls: conn, socket: socket}
	if err == nil {
		err = socket.detach(st.end)
	}
	if err != nil {
		s.sparse.warn("cannot take a connection", "error", err)
		_ = socket.Close()
		return
	}

	now := s.lock()
	s.streams[st] = struct{}{}
	st.outlet = &s.bulkOutlet
	if identity.Role == edge.Gateway {
		st.outlet = &s.outlets[s.nextOutlet]
		s.nextOutlet = (s.nextOutlet + 1) % len(s.outlets)
	}
	var refusal *wire.Error
	if st.conn, refusal = s.core.Open(now, identity, edge.Stream, st); refusal != nil {
		st.Close(refusal)
	}
	s.unlock()
	s.poller.add(st)
}

// takePause returns how long the reader should leave the stream alone.
func (st *stream) takePause() time.Duration {
	pause := min(st.pause, maxPause)
	st.pause = 0
	return pause
}

// fail refuses a stream that sent what err describes.
func (st *stream) fail(err error) {
	s := st.server
	s.core.Fail(s.lock(), st.conn, err)
	s.unlock()
}

// Send implements edge.Peer.
func (st *stream) Send(frame []byte) { st.stage(frame, false) }

// Close implements edge.Peer.
func (st *stream) Close(reason *wire.Error) {
	st.refused.Store(true)
	if st.cancelReads != nil {
		st.cancelReads()
	}
	st.stage(reason.Append(nil), true)
	st.server.clients.Go(func() {
		st.server.sparse.warn("closed a connection", "credential", st.name, "reason", reason.Text)
	})
}

func (st *stream) stage(frame []byte, last bool) {
	if s := st.server; st.outlet.stage(st, frame, last) {
		s.stirred = append(s.stirred, st.outlet)
	}
}

// Read implements edge.Peer.
func (st *stream) Read(read wire.Read) {
	s := st.server
	if st.reads == nil {
		st.reads, st.cancelReads = context.WithCancel(s.ctx) //nolint:gosec // end cancels it.
	}
	s.clients.Go(func() {
		s.relay.read(st.reads, st.conn, &read, func(frame wire.Frame, _ *wire.Records) {
			if st.refused.Load() {
				return
			}
			err := st.socket.writeLarge(len(frame), func() error { _, err := st.tls.Write(frame); return err })
			if err != nil {
				st.end()
			}
		})
	})
}

// write is called by the stream's outlet.
func (st *stream) write(frames []byte, last bool) {
	_, err := st.tls.Write(frames)
	if errors.Is(err, errSlowReader) {
		st.server.sparse.warn("closed a connection", "credential", st.name, "reason", err.Error())
	}
	switch {
	case err != nil:
		st.end()
	case last:
		_ = st.tls.CloseWrite()
		time.AfterFunc(lingerTime, st.end)
	}
}

// end closes the stream. It may be called from any goroutine that does not hold
// the core, and more than once.
func (st *stream) end() {
	if st.ended.Swap(true) {
		return
	}
	s := st.server
	now := s.lock()
	delete(s.streams, st)
	if st.conn != nil {
		s.core.Closed(now, st.conn)
	}
	if st.cancelReads != nil {
		st.cancelReads()
	}
	s.unlock()
	s.poller.remove(st)
	_ = st.socket.Close()
}
