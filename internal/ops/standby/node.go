package standby

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A node waits for its promotion.
type node struct {
	dir      string
	own      *pki.Credential
	log      *slog.Logger
	standing atomic.Pointer[Standing]
	mirror   *mirror // nil in an edge

	ordered sync.Mutex // held while an order is carried out
}

// WaitAsEdge returns nil when ctx ends, or the edge has been promoted. Its folder must then be loaded again.
func WaitAsEdge(ctx context.Context, edge config.Edge, log *slog.Logger) error {
	n := &node{dir: edge.Dir, own: edge.Credential, log: log}
	n.standing.Store(&Standing{Ready: true})
	return n.wait(ctx, edge.Listen.HTTPS, edge.Listen.Metrics)
}

// WaitAsReplica is WaitAsEdge for a replica, which follows the backup meanwhile.
func WaitAsReplica(ctx context.Context, replica config.Replica, log *slog.Logger) (err error) {
	n := &node{dir: replica.Dir, own: replica.Credential, log: log}
	if n.mirror, err = newMirror(replica, log, &n.standing); err != nil {
		return err
	}
	return n.wait(ctx, replica.Listen.Admin, replica.Listen.Metrics)
}

var errWaiting = errors.New(`it is a standby that waits for "harrowgate promote"; see "harrowgate standby status"`)

func (n *node) wait(ctx context.Context, address, metrics string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	n.log.Info("waiting as a standby")
	ctx, end := context.WithCancel(ctx)
	defer end()
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		refuse(w, http.StatusServiceUnavailable, errWaiting.Error())
	})
	mux.Handle("POST "+pathStanding, handle(n, func(ctx context.Context, order inquiry) error {
		if err := n.stayWaiting(ctx, order.Hold && order.Withdraw); err != nil || n.mirror == nil {
			return err
		}
		if order.Stock {
			n.mirror.stock.refresh(ctx)
		}
		return n.mirror.inquire(ctx, order)
	}))
	mux.HandleFunc("POST "+pathStart, func(w http.ResponseWriter, r *http.Request) {
		if handle(n, n.start)(w, r); !Waits(n.dir) {
			_ = http.NewResponseController(w).Flush()
			end()
		}
	})
	tasks, ctx := errgroup.WithContext(ctx)
	if n.mirror != nil {
		mux.Handle("POST "+pathGraft, handle(n, n.mirror.graft))
		mux.Handle("POST "+pathRead, respond(n.mirror.read))
		mux.Handle("POST "+pathExtend, handle(n, n.mirror.extend))
		mux.Handle("POST "+pathGive, respond(n.mirror.extracts.give))
		mux.Handle("POST "+pathTake, respond(n.mirror.extracts.take))
		tasks.Go(func() error { return n.mirror.follow(ctx) })
		tasks.Go(func() error { n.mirror.extracts.run(ctx); return nil })
		tasks.Go(func() error { n.mirror.stock.run(ctx); return nil })
	}
	tasks.Go(func() error {
		return telemetry.ServeHTTP(ctx, tls.NewListener(listener, n.own.ServerTLS(pki.RoleAdmin)), mux, func(*http.Request) bool { return true }, n.log)
	})
	tasks.Go(func() error {
		return telemetry.Serve(ctx, metrics, n.own, n.log, telemetry.Source[Standing]{
			Read:    func(context.Context) (Standing, error) { return n.stand(), nil },
			Ready:   func(Standing) error { return errWaiting },
			Metrics: n.metrics,
		})
	})
	return tasks.Wait()
}

// stayWaiting fails if the node has started, and otherwise withdraws its seam if asked. No order to start is carried out meanwhile.
func (n *node) stayWaiting(ctx context.Context, withdraw bool) error {
	n.ordered.Lock()
	defer n.ordered.Unlock()
	if !Waits(n.dir) {
		return errStarted
	} else if withdraw && n.mirror != nil {
		return n.mirror.obey(ctx, n.mirror.withdraw)
	}
	return nil
}

// stand returns the node's standing as it is now.
func (n *node) stand() Standing {
	s := *n.standing.Load()
	if n.mirror != nil && s.Ready {
		s.Unarchived = n.mirror.stock.problem()
		s.Still, s.Undated = n.mirror.pulse.read()
	}
	return s
}

func (n *node) metrics(s Standing) []telemetry.Metric {
	var behind float64
	if !s.Through.IsZero() && !s.Undated {
		behind = s.behind().Seconds()
	} else if n.mirror != nil {
		behind = math.Inf(1)
	}
	return []telemetry.Metric{
		telemetry.Flag("standby_ready", "Whether a standby's node could be promoted.", s.Ready && !s.Outgrown && !s.Incomplete && s.Unarchived == ""),
		telemetry.Gauge("standby_behind_seconds", "The age of the last entry that a standby's replica has, or +Inf if that is not known.", behind),
	}
}

// start may be repeated after a crash, since the mark goes last.
func (n *node) start(ctx context.Context, order startOrder) error {
	n.ordered.Lock()
	defer n.ordered.Unlock()
	if !Waits(n.dir) {
		return errStarted
	}
	next, err := pki.Parse(order.Credential)
	if err == nil && (next.Name != n.own.Name || next.Cluster != n.own.Cluster) {
		err = errors.New("the certificate is not for " + n.own.Name)
	}
	if err == nil && n.mirror != nil {
		err = n.mirror.settle(ctx, order)
	} else if err == nil {
		err = errors.Join(order.Roster.Extend(n.dir), config.WriteParentEdges(n.dir, order.ParentEdges))
	}
	if err == nil && len(order.OlderVisitor) > 0 {
		err = config.WritePrivate(filepath.Join(n.dir, config.OlderVisitorFile), order.OlderVisitor)
	}
	if err == nil {
		err = config.WritePrivate(filepath.Join(n.dir, config.CredentialFile), order.Credential)
	}
	if err != nil {
		return err
	}
	n.log.Info("promoted")
	return config.EndStandby(n.dir)
}
