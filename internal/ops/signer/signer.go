// Package signer answers devices' requests for certificates, with the authority in an
// operator's folder. It listens on no port: it fetches the requests from the edges.
package signer

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/sparselog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/auditing"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// edgesPeriod is how often the signer looks for edges that have been added or removed.
	edgesPeriod = 10 * time.Second
	// visitPeriod is the pause between two visits to the edges of a cluster that this one replaces.
	visitPeriod = 2 * time.Second
	// An edge is dialled again after minRedial, doubling up to maxRedial.
	minRedial, maxRedial = 20 * time.Millisecond, time.Second
)

type signer struct {
	cluster  config.Cluster
	log      *slog.Logger
	sparse   *sparselog.Log
	seen     chan showing
	census   atomic.Pointer[renewal.Census]
	receipts receiptBook
	// logBindings is bindingLog.commit.
	logBindings func([]registry.Binding) (taken []bool, _ error)
}

func newSigner(cluster config.Cluster, log *slog.Logger) *signer {
	s := &signer{cluster: cluster, log: log, sparse: sparselog.New(log), seen: make(chan showing, maxUnrecorded)}
	s.census.Store(new(renewal.Census))
	return s
}

// Run serves until ctx ends.
func Run(ctx context.Context, cluster config.Cluster, log *slog.Logger) error {
	if _, err := cluster.Authority(); err != nil {
		return err
	}
	if err := registry.Of(cluster).BeginSigned(time.Now()); err != nil {
		return err
	}
	s := newSigner(cluster, log)
	var latest atomic.Pointer[config.Cluster]
	latest.Store(new(cluster))
	s.logBindings = (&bindingLog{ctx: ctx, cluster: func() config.Cluster { return *latest.Load() }}).commit
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.recordSightings(ctx) })
	running.Go(func() { s.keepCounting(ctx) })
	running.Go(func() { s.logEarlierBindings(ctx) })
	running.Go(func() {
		for first := *latest.Load(); ctx.Err() == nil; sleep(ctx, visitPeriod) {
			admin.VisitParent(ctx, first)
		}
	})
	serving := map[string]context.CancelFunc{}
	for pause := maxRedial; ; pause = edgesPeriod {
		if _, err := registry.Of(cluster).Factories(); err != nil {
			s.sparse.Warn("no device can enrol", "error", err)
		}
		addresses := cluster.HTTPSAddresses()
		for address, stop := range serving {
			if !slices.Contains(addresses, address) {
				stop()
				delete(serving, address)
			}
		}
		for _, address := range addresses {
			if serving[address] == nil {
				listed, stop := context.WithCancel(ctx)
				serving[address] = stop
				running.Go(func() { s.serve(listed, address) })
			}
		}
		if !sleep(ctx, pause) {
			return nil
		}
		cluster = s.findEdges(ctx, cluster)
		latest.Store(new(cluster))
		folders.UnlessChanging(cluster, func() {
			if err := auditing.Deliver(ctx, cluster); err != nil {
				s.sparse.Warn("cannot deliver the folder's audit records", "error", err)
			}
		})
	}
}

func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}

// findEdges returns the cluster with the edges of its folder and its directory, or known if the folder cannot be read.
func (s *signer) findEdges(ctx context.Context, known config.Cluster) config.Cluster {
	cluster, err := config.LoadCluster(known.Dir)
	var groups admin.Groups
	if err == nil {
		cluster = admin.Serving(ctx, cluster)
		groups, err = admin.OpenGroups(cluster)
	}
	if err != nil {
		s.sparse.Warn("cannot read the cluster's folder", "error", err)
		return known
	}
	defer groups.Close()
	return edges.Known(cluster, groups.PeekDirectory(ctx))
}

// serve works for one edge.
func (s *signer) serve(ctx context.Context, address string) {
	complained := false
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		err := s.exchange(ctx, address, func() {
			pause, complained = minRedial, false
			s.log.Info("the signer is linked to an edge", "edge", address)
		})
		if !sleep(ctx, pause) {
			return
		}
		if !complained {
			complained = true
			s.log.Warn("no link to an edge; retrying", "edge", address, "error", err)
		}
	}
}

// exchange trades reports for work until that fails.
func (s *signer) exchange(ctx context.Context, address string, linked func()) error {
	edge, err := connect(s.cluster, address)
	if err != nil {
		return err
	}
	defer edge.Close()
	if _, err := send(ctx, s.cluster, edge, renewal.Report{}); err != nil {
		return err
	}
	linked()
	var current *run
	for report := (renewal.Report{}); ; report.Number++ {
		if current == nil || current.failed.Load() {
			current, report.Number = &run{name: rand.Text()}, 1
		}
		report.Census, report.Run, report.Recorded = s.census.Load(), current.name, current.recorded.Load()
		report.Receipt = s.receipts.latest() // read second, so that it covers those
		work, err := send(ctx, s.cluster, edge, report)
		if err != nil {
			return err
		}
		s.offerSightings(work, current, report.Number)
		if report.Outcomes, err = s.answer(work.Jobs, work.Trusted...); err != nil {
			s.sparse.Warn("cannot decide requests", "error", err)
		}
	}
}

// credentialOf makes a new credential each time, since the authority may have been rotated.
func credentialOf(cluster config.Cluster) (*pki.Credential, error) {
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	return authority.Issue(pki.Identity{Name: renewal.SignerName, Role: pki.RoleAdmin})
}

func connect(cluster config.Cluster, address string) (admin.Node, error) {
	credential, err := credentialOf(cluster)
	if err != nil {
		return admin.Node{}, err
	}
	return admin.NewNode(credential, pki.RoleEdge, address), nil
}

func send(ctx context.Context, cluster config.Cluster, edge admin.Node, report renewal.Report) (renewal.Work, error) {
	factories, _ := registry.Of(cluster).Factories() // a damaged file stops only enrolments, and the signer says so
	for _, cert := range factories {
		report.Factories = append(report.Factories, cert.Raw)
	}
	return admin.Post[renewal.Work](ctx, edge, 2*renewal.ExchangeWait, renewal.ExchangePath, report)
}

// Announce gives the edges the folder's factory authorities, which the signer does only with its next report.
// It returns an error for each edge that it could not tell.
func Announce(ctx context.Context, cluster config.Cluster) []error {
	ctx, cancel := context.WithTimeout(ctx, admin.DefaultTimeout)
	defer cancel()
	errs := make([]error, len(cluster.Edges))
	var telling sync.WaitGroup
	for i, address := range cluster.HTTPSAddresses() {
		telling.Go(func() {
			edge, err := connect(cluster, address)
			if err == nil {
				defer edge.Close()
				_, err = send(ctx, cluster, edge, renewal.Report{})
			}
			if err != nil {
				errs[i] = fmt.Errorf("%s: %w", cluster.EdgeName(i), err)
			}
		})
	}
	telling.Wait()
	return slices.DeleteFunc(errs, func(err error) bool { return err == nil })
}
