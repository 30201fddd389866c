package edgeserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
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
	due    chan struct{} // the core has batches for this replica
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
	conn := tls.Client(tcp, s.linkTLS)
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

func (l *link) write(ctx context.Context, conn *tls.Conn) error {
	s := l.server
	pings := time.NewTicker(linkPing)
	defer pings.Stop()
	var rest time.Duration
	for frames := new(wire.Ping).Append(nil); ; {
		if len(frames) > 0 {
			if _, err := conn.Write(frames); err != nil {
				return err
			}
			time.Sleep(rest)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-pings.C:
			frames, rest = new(wire.Ping).Append(frames[:0]), 0
		case <-l.due:
			now := s.lock()
			frames = s.core.AppendOutbound(frames[:0], l.index)
			rest = s.core.Rest(now, len(frames))
			s.unlock()
		}
	}
}
