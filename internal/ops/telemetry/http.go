package telemetry

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"corvale.example/harrowgate/internal/base/lobby"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
)

type connKey struct{}

// ServeHTTP serves handler until ctx ends, then closes the listener and its
// connections. Those that have made a request for which welcome is true, and
// the rest, have a lobby each: strangers displace only strangers, and neither
// sort can use up the node's files.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler, welcome func(*http.Request) bool, log *slog.Logger) error {
	strangers, regulars := lobby.New(), lobby.New()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c := r.Context().Value(connKey{}).(net.Conn); welcome(r) {
				strangers.Leave(c)
				regulars.Enter(c)
			} else {
				w.Header().Set("Connection", "close")
			}
			handler.ServeHTTP(w, r)
		}),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			strangers.Enter(socketOf(c))
			return context.WithValue(ctx, connKey{}, socketOf(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				strangers.Leave(socketOf(c))
				regulars.Leave(socketOf(c))
			}
		},
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// socketOf returns what lies under TLS, whose own Close can wait for the peer.
func socketOf(c net.Conn) net.Conn {
	if secured, ok := c.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return c
}
