package edgeserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/gather"
	"corvale.example/harrowgate/internal/pki"
	"corvale.example/harrowgate/internal/trial"
	"corvale.example/harrowgate/internal/wire"
)

const (
	dialTimeout = 2 * time.Second
	// A link is dialled again after minRedial, doubling up to maxRedial.
	minRedial = 10 * time.Millisecond
	maxRedial = 200 * time.Millisecond
	// linkSilence ends a link on which nothing arrives. A replica sends its
	// state many times a second.
	linkSilence = 2 * time.Second
	// linkPing is how often the replica is told that this edge still reaches it.
	linkPing   = 250 * time.Millisecond
	linkBuffer = 32 << 10
)

// A link is the connection to one replica, for batches and its state.
type link struct {
	server *server
	index  int
	due    chan struct{} // there is something for the writer to send

	sending sync.Mutex
	conn    *tls.Conn // nil unless it is up and has sent all that it was given
	frames  []byte
}

func newLink(s *server, index int) *link {
	return &link{server: s, index: index, due: make(chan struct{}, 1)}
}

// dialReplica connects to a replica and checks that it is that replica.
func (s *server) dialReplica(ctx context.Context, index int) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	address := s.config.Replicas[index]
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(gather.New(tcp), s.linkTLS)
	if err = conn.HandshakeContext(ctx); err == nil {
		err = s.checkReplica(conn, index)
	}
	if err != nil {
		_ = tcp.Close()
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return conn, nil
}

func (s *server) checkReplica(conn *tls.Conn, index int) error {
	id, err := identityOf(conn)
	if err != nil {
		return err
	}
	if want := pki.ReplicaName(index); id.Name != want {
		return fmt.Errorf("%s answered where the configuration has %s", id.Name, want)
	}
	s.lock()
	defer s.unlock()
	return s.core.CheckRevoked(id)
}

func (l *link) run(ctx context.Context) {
	s := l.server
	pause, complained := minRedial, false
	for {
		conn, err := s.dialReplica(ctx, l.index)
		if err == nil {
			began := time.Now()
			if err = l.serve(ctx, conn); time.Since(began) > maxRedial {
				pause, complained = minRedial, false
			}
		}
		if ctx.Err() != nil {
			return
		}
		if !complained {
			complained = true
			s.log.Warn("no link to a replica; retrying", "replica", l.index, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
			pause = min(2*pause, maxRedial)
		}
	}
}

// serve runs one connection until it fails.
func (l *link) serve(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	written := make(chan struct{})
	go func() {
		defer close(written)
		cancel(l.write(ctx, conn))
	}()
	cancel(l.read(conn))
	<-written

	s := l.server
	s.lock()
	s.core.LinkDown(l.index)
	s.unlock()
	return context.Cause(ctx)
}

func (l *link) read(conn *tls.Conn) error {
	s := l.server
	id, err := identityOf(conn)
	reader := bufio.NewReaderSize(conn, linkBuffer)
	var frame wire.Frame
	var extended time.Time
	for err == nil {
		if time.Since(extended) > linkSilence/8 {
			extended = time.Now()
			_ = conn.SetReadDeadline(extended.Add(linkSilence))
		}
		if frame, err = wire.ReadFrame(reader, frame, wire.MaxFrame); err != nil {
			break
		}
		now := s.lock()
		if frame.Type() != wire.TypeAnswers {
			err = s.core.CheckRevoked(id) // the replica may have been replaced
		}
		if err == nil {
			err = s.core.LinkFrame(now, l.index, frame)
		}
		s.unlock()
	}
	return err
}

var inlineLink = trial.Int("LINK", 1) == 1

// send sends the batches that are due, and never waits. It leaves to the
// writer what it cannot do at once.
func (l *link) send() {
	if !inlineLink || !l.sending.TryLock() {
		signal(l.due)
		return
	}
	defer l.sending.Unlock()
	if l.conn == nil || l.fill(l.conn) != nil || !l.conn.NetConn().(*gather.Conn).TryFlush() {
		l.conn = nil
		signal(l.due)
	}
}

// fill encrypts the batches that are due.
func (l *link) fill(conn *tls.Conn) error {
	s := l.server
	s.mu.Lock()
	l.frames = s.core.AppendOutbound(l.frames[:0], l.index)
	_, _, more := s.core.Outbound()
	s.mu.Unlock()
	if more && len(l.frames) > 0 {
		signal(l.due)
	}
	_, err := conn.Write(l.frames)
	return err
}

func (l *link) write(ctx context.Context, conn *tls.Conn) (err error) {
	socket := conn.NetConn().(*gather.Conn)
	socket.Hold()
	pings := time.NewTicker(linkPing)
	defer pings.Stop()
	for ping := true; err == nil; {
		l.sending.Lock()
		if ping {
			_, _ = conn.Write(new(wire.Ping).Append(nil)) // fill repeats the error
		}
		if err = l.fill(conn); err == nil {
			err = socket.Flush()
		}
		l.conn = conn
		l.sending.Unlock()
		if err != nil {
			break
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-pings.C:
			ping = true
		case <-l.due:
			ping = false
		}
	}
	l.sending.Lock()
	defer l.sending.Unlock()
	l.conn = nil
	return err
}
