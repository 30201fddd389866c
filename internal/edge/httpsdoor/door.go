// Package httpsdoor is the edge's door for HTTPS: one call at a time on each
// connection, with exactly one answer.
package httpsdoor

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/signing"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	httpHeaderTimeout = 30 * time.Second
	httpIdleTimeout   = 2 * time.Minute
	maxHeaderBytes    = 8 << 10
	// callTimeout is how long a call waits for the cluster before it is told
	// retry_later. It outlasts a failover many times over. While answers are slower, see answerWait.
	callTimeout = 3 * time.Second
	// callRetry is the retry time given when the cluster does not answer.
	callRetry = 200 * time.Millisecond
)

// A Door answers calls.
type Door struct {
	Groups   *groups.Live
	Acceptor *accept.Acceptor
	Cluster  string     // its id, as calls name it
	Replicas func() int // in the largest group, as it is now
	// Patience is how long a client may send none of a body, or take none of a response.
	Patience time.Duration
	// Status returns the answer to GET /v1/admin/status.
	Status func() any
	// Whereabouts returns the answer at groupsPath.
	Whereabouts func() any
	// CheckRevoked refuses a client whose revocation the edge knows of, though no group may serve yet.
	CheckRevoked func(tls.ConnectionState) error
	Own          *pki.Credential // the edge's
	Desk         *signing.Desk
	// Unshown gives renewal.UsesPage.Unshown.
	Unshown func(within time.Duration) bool
	// ReplicasOf returns those of a group.
	ReplicasOf func(group int) Replicas

	listCalls atomic.Int32 // see maxListCalls
	asking    atomic.Int32 // see maxAsking
	longLists atomic.Int32 // see maxLongLists
	shaken    atomic.Pointer[shakenListener]
}

// Serve takes connections from l until ctx ends, which must also close l.
func (d *Door) Serve(ctx context.Context, l *net.TCPListener, config *tls.Config) error {
	shaken := &shakenListener{Listener: l, conns: make(chan net.Conn), done: ctx.Done()}
	d.shaken.Store(shaken)
	first := d.Groups.First.Set[0].Hub
	var callers sync.Map // of *caller, by net.Conn
	web := &http.Server{
		Handler:           routes(),
		ReadHeaderTimeout: httpHeaderTimeout,
		ReadTimeout:       httpHeaderTimeout + d.Patience, // a call that reads its body extends this
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(first.Log.Handler(), slog.LevelError), // it makes no handshakes, so this is for panics
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			first.Workers.Add(1)
			heard, _ := shaken.heard.LoadAndDelete(conn)
			c := d.newCaller(conn, heard.([]wire.Commit))
			callers.Store(conn, c)
			return context.WithValue(ctx, callerKey{}, c)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				c, _ := callers.LoadAndDelete(conn)
				c.(*caller).end()
				first.Workers.Done()
			}
		},
	}

	if err := accept.Narrow(l); err != nil && !errors.Is(err, net.ErrClosed) {
		return err
	}
	config.NextProtos = []string{"http/1.1"}
	d.Desk.AdmitFactories(config, d.Own)
	var accepting sync.WaitGroup
	defer accepting.Wait()
	accepting.Go(func() {
		d.Acceptor.ServeEach(ctx, l, config, func() accept.Admit {
			// The first call may be sent as soon as the handshake is answered, and lie unread with its end.
			heard := d.Groups.Now().Heard()
			return func(conn *tls.Conn, socket *accept.Socket) { shaken.offer(conn, socket, heard) }
		})
	})

	err := web.Serve(shaken)
	callers.Range(func(_, c any) bool {
		c.(*caller).hangUp()
		return true
	})
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// A shakenListener gives net/http the connections that the acceptor has admitted.
type shakenListener struct {
	net.Listener
	conns chan net.Conn
	heard sync.Map // for each of those, what groups.Set.Heard gave before its handshake
	done  <-chan struct{}
}

func (l *shakenListener) offer(conn net.Conn, socket *accept.Socket, heard []wire.Commit) {
	l.heard.Store(conn, heard)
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
