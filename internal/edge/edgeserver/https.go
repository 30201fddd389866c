package edgeserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	httpHeaderTimeout = 30 * time.Second
	httpReadTimeout   = 2 * time.Minute
	httpIdleTimeout   = 2 * time.Minute
	maxHeaderBytes    = 8 << 10
	// callTimeout is how long a call waits for the cluster before it is told
	// retry_later. It outlasts a failover many times over.
	callTimeout = 3 * time.Second
	// callRetry is the retry time given when the cluster does not answer.
	callRetry = 200 * time.Millisecond
)

func (s *server) serveHTTPS(ctx context.Context, l *net.TCPListener) error {
	shaken := &shakenListener{Listener: l, conns: make(chan net.Conn), done: ctx.Done()}
	var callers sync.Map // of *caller, by net.Conn
	web := &http.Server{
		Handler:           s.routes(),
		ReadHeaderTimeout: httpHeaderTimeout,
		ReadTimeout:       httpReadTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			s.clients.Add(1)
			c := &caller{server: s, tls: conn.(*tls.Conn), outcomes: make(chan outcome, 1)}
			callers.Store(conn, c)
			return context.WithValue(ctx, callerKey{}, c)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				c, _ := callers.LoadAndDelete(conn)
				c.(*caller).end()
				s.clients.Done()
			}
		},
	}

	config := s.clientTLS()
	config.NextProtos = []string{"http/1.1"}
	var accepting sync.WaitGroup
	defer accepting.Wait()
	accepting.Go(func() { s.door.serve(ctx, l, config, shaken.offer) })

	err := web.Serve(shaken)
	callers.Range(func(conn, _ any) bool {
		_ = conn.(*tls.Conn).NetConn().Close()
		return true
	})
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// A shakenListener gives net/http the connections that the door has admitted.
type shakenListener struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (l *shakenListener) offer(conn *tls.Conn, socket *socket) {
	select {
	case l.conns <- conn:
	case <-l.done:
		_ = socket.Close()
	}
}

func (l *shakenListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

type callerKey struct{}

// A caller is an HTTPS connection. It turns each call into the frame that a
// binary client would send, so both kinds meet the same checks.
type caller struct {
	server   *server
	tls      *tls.Conn
	identity edge.Identity
	conn     *edge.Conn // nil until the core admits it
	outcomes chan outcome
	request  edge.Request
}

// An outcome is the core's response to a frame: an answer, or leave to read.
type outcome struct {
	frame wire.Frame
	read  *wire.Read
}

// Send implements edge.Peer.
func (c *caller) Send(frame []byte) { c.put(outcome{frame: append(wire.Frame(nil), frame...)}) }

// Read implements edge.Peer.
func (c *caller) Read(read wire.Read) { c.put(outcome{read: &read}) }

func (c *caller) put(o outcome) {
	select {
	case c.outcomes <- o:
	default:
		// There is one frame at a time, and one outcome for each.
		c.Close(nil)
	}
}

// Close implements edge.Peer.
func (c *caller) Close(*wire.Error) {
	c.server.clients.Go(func() { _ = c.tls.NetConn().Close() })
}

// open has the core admit the connection, unless it has already.
func (c *caller) open() (err error) {
	if c.conn != nil {
		return nil
	}
	if c.identity, err = identityOf(c.tls); err != nil {
		return err
	}
	s := c.server
	var refusal *wire.Error
	c.conn, refusal = s.core.Open(s.lock(), c.identity, edge.Calls, c)
	s.unlock()
	if refusal != nil {
		return refusal
	}
	return nil
}

func (c *caller) end() {
	if s := c.server; c.conn != nil {
		s.core.Closed(s.lock(), c.conn)
		s.unlock()
		c.conn = nil
	}
}

// call gives the core a frame and waits for its outcome.
func (c *caller) call(ctx context.Context, frame wire.Frame) (outcome, error) {
	if err := c.conn.Parse(frame, &c.request); err != nil {
		return outcome{}, err
	}
	return c.await(ctx)
}

// barrier returns a commit number at or above every write acknowledged so far.
func (c *caller) barrier(ctx context.Context) (uint64, error) {
	if err := c.conn.Barrier(&c.request); err != nil {
		return 0, err
	}
	o, err := c.await(ctx)
	if err != nil {
		return 0, err
	}
	var a wire.Answer
	if a.Decode(o.frame.Body()) != nil || a.Result != wire.Closed {
		return 0, &wire.Error{Code: wire.CodeBusy, Text: "the cluster has no room to confirm that this read is current"}
	}
	return a.Commit, nil
}

// await gives the core c.request and waits for its outcome.
func (c *caller) await(ctx context.Context) (outcome, error) {
	s := c.server
	pause := s.core.Receive(s.lock(), c.conn, &c.request)
	s.unlock()
	time.Sleep(pause)

	select {
	case o := <-c.outcomes:
		return o, nil
	default:
	}
	timeout := time.NewTimer(callTimeout)
	defer timeout.Stop()
	select {
	case o := <-c.outcomes:
		return o, nil
	case <-ctx.Done():
	case <-timeout.C:
	}
	// The next call starts afresh, so this one's late answer cannot reach it.
	c.end()
	select {
	case o := <-c.outcomes:
		return o, nil
	default:
		return outcome{}, &wire.Error{Code: wire.CodeBusy, Text: "the cluster did not answer in time; the request may still run"}
	}
}
