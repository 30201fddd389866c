package replicaserver

import (
	"context"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
)

// maxShutOut bounds the names in a config.ShutOut, so that it fits in a call to a spare.
const maxShutOut = 512

// revokeFormerHolders has the primary revoke each machine whose turn is over, whichever command or version has ended that.
// It also records the sites of the machines that have followed.
func (s *server) revokeFormerHolders(ctx context.Context) {
	every(ctx, healing.DefaultPeriod, func() {
		var due []wire.Revocation
		s.enter(func() {
			due = s.unrevokedPredecessors()
			for _, name := range s.healer.core.FormerHolders() {
				if key := wire.KeyOf(name); s.node.Revocations().RevokedBefore(key) == 0 {
					due = append(due, wire.Revocation{Key: key, IssuedBefore: uint64(s.node.Date().UnixNano())})
				}
			}
		})
		_ = s.commitAgain(ctx, due, nil) // it tries again
		s.recordSites(ctx)
	})
}

// shutOut returns the revocations of the group's replicas, of its lineups, and of the cluster's spares.
func (s *server) shutOut() config.ShutOut {
	var names []string
	for index := range wire.MaxReplicas {
		names = append(names, host{s}.name(index))
	}
	s.enter(func() {
		for _, spare := range s.healer.core.Facts().Spares {
			names = append(names, spare.Name)
		}
		for number := range s.node.Lineups().Given + 1 {
			names = append(names, pki.LineupName(s.config.Group(), int(number)))
		}
	})
	revoked := config.ShutOut{}
	for _, name := range names {
		if before := s.revocations.timeOf(name); before > 0 && len(revoked) < maxShutOut {
			revoked[name] = before
		}
	}
	return revoked
}
