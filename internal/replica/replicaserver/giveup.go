package replicaserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (b backend) TryEntry(ctx context.Context, op vsr.Op) (lost bool, _ error) {
	var volumes []archived.Volume
	b.enter(func() { volumes = b.node.Archive().Proved() })
	at := archived.Search(volumes, op)
	if at == len(volumes) || volumes[at].First > op {
		return false, fmt.Errorf("%w: it does not have entry %d in the archive", admin.ErrNotFound, op)
	}
	_, err := volume.ReadFrom((&stores{life: ctx}).direct(volumes[at].Store), &volumes[at].Label, op, 1)
	if volume.IsDamage(err) || errors.Is(err, bucket.ErrDenied) { // the operator's own keys have shown which
		return true, nil
	}
	return false, operatorError(err)
}

func (b backend) GiveUp(ctx context.Context, encoded []byte) error {
	g, err := archived.ReadGiveUp(encoded)
	if err != nil {
		return operatorError(err)
	}
	// The labels have keys, which the audit trail must not show.
	given := map[string]any{"after": g.Losses[0].After, "through": g.Losses[len(g.Losses)-1].Through, "spans": len(g.Losses)}
	commands, count := b.audited(ctx, map[string]any{"give_up_archived": given}, broker.AppendGiveUpArchived(nil, &g), 1)
	_, err = b.commit(ctx, func() error {
		if !b.node.Format().Has(rule.ArchiveHoles) {
			return cmp.Or(b.check(admin.Change{}), errors.New("giving archived records up needs format 8, so finish the cluster's upgrade first"))
		}
		return b.check(admin.Change{})
	}, commands, count)
	if errors.Is(err, archived.ErrNotListed) { // its records have been read meanwhile, or an earlier try has done it
		return nil
	}
	return err
}
