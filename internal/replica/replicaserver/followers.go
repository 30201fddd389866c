package replicaserver

import (
	"context"
	"path/filepath"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// registerPeriod is how often a primary looks at the register.
const registerPeriod = 200 * time.Millisecond

// watchRegister is for a replica that runs inside the operator's folder, as under
// "harrowgate up". While it is the primary it tells the cluster of the followers there,
// so that those issued while the cluster was stopped need no operator's command.
func (s *server) watchRegister(ctx context.Context) {
	if s.config.Group().Index != 0 {
		s.forgoRegister(ctx)
		return
	}
	cluster, err := config.LoadCluster(filepath.Join(s.config.Dir, ".."))
	if err != nil || cluster.ID != s.config.Cluster {
		return
	}
	var told int64 // the register's size when it was last gone through
	every(ctx, registerPeriod, func() {
		size := registry.Of(cluster).RegisterSize()
		var due bool
		s.enter(func() { due = size != told && s.node.Status().IsPrimary && s.node.Format() >= wire.OldestFormat })
		if !due {
			return
		}
		status, err := backend{s}.Status(ctx)
		if err == nil {
			err = admin.TellFollowers(cluster, &status, func(change admin.Change) error {
				if err := change.Validate(); err != nil {
					return err
				}
				_, err := backend{s}.Commit(ctx, change)
				return err
			})
		}
		if err == nil {
			told = size
		} else if ctx.Err() == nil && s.warnings.Allow() {
			s.log.Warn("the cluster has yet to learn which prefixes gateways follow", "error", err)
		}
	})
}

// forgoRegister ends the wait for the register that follows an upgrade with a stop. It is
// for the groups other than the first, whose records no gateway follows.
func (s *server) forgoRegister(ctx context.Context) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	every(ctx, registerPeriod, func() {
		var leads bool
		s.enter(func() { leads = s.node.Status().IsPrimary && s.node.Format() >= wire.OldestFormat })
		if !leads {
			return
		}
		status, err := backend{s}.Status(ctx)
		if err == nil && status.Register == admin.AwaitedRegister {
			_, err = backend{s}.Commit(ctx, admin.Change{Followers: &admin.Followers{}})
		}
		if err == nil {
			done()
		}
	})
}

func followCommand(piece *admin.Followers) []byte {
	followers := make([]broker.Follower, len(piece.Gateways))
	for i, g := range piece.Gateways {
		followers[i] = broker.Follower{Name: g.Name, Issued: g.Issued, Prefixes: g.Follow}
	}
	return broker.AppendFollow(nil, piece.From, broker.RegisterMark(piece.To), followers)
}
