package replicaserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Directory implements [admin.Backend].
func (b backend) Directory(context.Context) (admin.Directory, error) {
	d, err := served(b, func(state *broker.Broker) admin.Directory {
		return admin.Directory{Facts: state.Shared().Directory.Facts()}
	})
	for key := range b.revocations.conns.Range {
		if id, isEdge := pki.EdgeID(key.(*conn).peer.Name); isEdge && !slices.Contains(d.Linked, id) {
			d.Linked = append(d.Linked, id)
		}
	}
	return d, err
}

// directoryCommands returns the commands of a change that goes through the directory, or none for any other.
func (b backend) directoryCommands(change admin.Change) (commands []byte, count int, _ error) {
	first := b.config.Group().Index == 0
	switch d := change.Directory; {
	case change.Configure != nil && first:
		changes := broker.LimitChanges(limitsOf(change.Configure))
		if least := change.Configure.MinAgeMS; least != nil {
			changes = append(changes, broker.MinAgeChange(time.Duration(*least)*time.Millisecond))
		}
		if url := change.Configure.Archive; url != nil {
			changes = append(changes, broker.ArchiveChange(*url), broker.ArchiveOriginChange(change.Configure.ArchiveOrigin))
		}
		return broker.AppendDecide(nil, changes), 1, nil
	case change.Configure != nil && (change.Configure.MinAgeMS != nil || change.Configure.Archive != nil):
		return nil, 0, fmt.Errorf("%w: only group 0 decides how long records are kept", admin.ErrInvalid)
	case d == nil:
		return nil, 0, nil
	case d.Decision() == nil:
		return broker.AppendAdopt(nil, d.Adopt, nil), len(d.Adopt), nil
	case !first:
		return nil, 0, fmt.Errorf("%w: only group 0 decides changes to the directory", admin.ErrInvalid)
	}
	return broker.AppendDecide(nil, change.Directory.Decision()), 1, nil
}
