// Package telemetry lets operators watch a node: structured logs, Prometheus
// metrics, health, readiness and profiles.
package telemetry

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"corvale.example/harrowgate/internal/proto/pki"
)

// readTimeout is how long a node may take to describe itself.
const readTimeout = 2 * time.Second

// A Source describes a node by one snapshot, of type T, for each request.
type Source[T any] struct {
	Read    func(context.Context) (T, error) // a node that fails this is unhealthy
	Ready   func(T) error                    // nil once the node can do its job
	Metrics func(T) []Metric
	// WasSplit, if set, says that a replica's cluster has several groups, which its certificate may be too old to say.
	WasSplit func(T) bool
}

// Serve answers plain HTTP on address until ctx ends: /metrics, /healthz,
// /readyz and, to the node's own machine only, /debug/pprof/. With no address
// it only waits. Extra collectors suit what a snapshot cannot hold, such as
// histograms.
func Serve[T any](ctx context.Context, address string, own *pki.Credential, log *slog.Logger, source Source[T], extra ...prometheus.Collector) error {
	if address == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("metrics listener: %w", err)
	}
	return ServeHTTP(ctx, listener, newHandler(own, source, extra), func(*http.Request) bool { return true }, log)
}

func newHandler[T any](own *pki.Credential, source Source[T], extra []prometheus.Collector) http.Handler {
	read := func(ctx context.Context) (T, error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return source.Read(ctx)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(extra...)
	var several atomic.Bool
	several.Store(own.Group.Several())
	registry.MustRegister(newCollector(own, several.Load, func() ([]Metric, error) {
		snapshot, err := read(context.Background())
		if source.WasSplit != nil && source.WasSplit(snapshot) {
			several.Store(true)
		}
		return source.Metrics(snapshot), err
	}))
	probe := func(check func(T) error) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			snapshot, err := read(r.Context())
			if err == nil {
				err = check(snapshot)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, "ok")
		}
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", probe(func(T) error { return nil }))
	mux.Handle("GET /readyz", probe(source.Ready))
	mux.Handle("/debug/pprof/", localOnly(pprof.Index))
	mux.Handle("/debug/pprof/profile", localOnly(pprof.Profile))
	mux.Handle("/debug/pprof/trace", localOnly(pprof.Trace))
	return mux
}

// localOnly keeps profiles, which cost the node time, off the network even
// where the operator has opened metrics to it.
func localOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			http.Error(w, "profiles are served only to the node's own machine", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
