package edgeserver

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/wire"
)

const (
	// lingerTime is how long a refused client's bytes are read and ignored.
	// Closing at once would reset the connection and could destroy the reason.
	lingerTime = time.Second
	// framesPerLock bounds one connection's turn at the core.
	framesPerLock = 32
	readBuffer    = 1024
)

// A stream is a connection that speaks the binary protocol.
type stream struct {
	server *server
	name   string
	tls    *tls.Conn
	socket *socket
	sender *sender
	conn   *edge.Conn // nil if the core refused it

	partial []byte // the start of a frame; the reader's own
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
	if err != nil {
		_ = socket.Close()
		return
	}
	st := &stream{server: s, name: identity.Name, tls: conn, socket: socket}
	socket.failed = st.end

	now := s.lock()
	s.streams[st] = struct{}{}
	st.sender = s.senders[s.nextSender]
	s.nextSender = (s.nextSender + 1) % len(s.senders)
	var refusal *wire.Error
	if st.conn, refusal = s.core.Open(now, identity, edge.Stream, st); refusal != nil {
		st.Close(refusal)
	}
	s.unlock()
	// A new goroutine, because the handshake has grown this one's stack.
	s.clients.Go(st.read)
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (st *stream) read() {
	defer st.end()
	buffer := make([]byte, readBuffer)
	for {
		n, err := st.tls.Read(buffer)
		scratch := scratchPool.Get().(*scratch)
		pause := st.feed(buffer[:n], scratch)
		scratchPool.Put(scratch)
		if err != nil {
			return
		}
		time.Sleep(pause)
	}
}

// scratch is room for the requests of one turn at the core.
type scratch [framesPerLock]edge.Request

// feed takes the stream's next bytes, and returns how long to pause before
// reading more.
func (st *stream) feed(data []byte, requests *scratch) (pause time.Duration) {
	continued := len(st.partial) > 0
	if continued {
		st.partial = append(st.partial, data...)
		data = st.partial
	}
	for !st.refused.Load() {
		count, rest, err := st.parse(data, requests)
		if count == 0 && err == nil {
			break
		}
		data, continued = rest, false

		s := st.server
		now := s.lock()
		for i := range count {
			pause += s.core.Receive(now, st.conn, &requests[i])
		}
		if err != nil {
			s.core.Fail(now, st.conn, err)
		}
		s.unlock()
		if err != nil {
			data = nil
		}
	}
	switch {
	case len(data) == 0 || st.refused.Load():
		st.partial = nil
	case !continued:
		st.partial = slices.Clone(data)
	}
	return pause
}

func (st *stream) parse(data []byte, requests *scratch) (count int, rest []byte, err error) {
	for ; count < len(requests); count++ {
		var frame wire.Frame
		if frame, data, err = wire.Split(data, wire.MaxClientFrame); frame == nil {
			break
		}
		if err = st.conn.Parse(frame, &requests[count]); err != nil {
			break
		}
	}
	return count, data, err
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
	if s := st.server; st.sender.stage(st, frame, last) {
		s.stirred = append(s.stirred, st.sender)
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

// write runs on the stream's sender.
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
	_ = st.socket.Close()
}
