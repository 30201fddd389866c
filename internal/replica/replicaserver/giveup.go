package replicaserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// mostTries bounds the blocks that one TryEntries asks for, so that it answers in time.
const mostTries = 8

func (b backend) TryEntries(ctx context.Context, first, last vsr.Op) (admin.Tried, error) {
	var volumes []archived.Volume
	b.enter(func() { volumes = b.node.Archive().Proved() })
	at := archived.Search(volumes, first)
	if at == len(volumes) || volumes[at].First > first {
		return admin.Tried{}, fmt.Errorf("%w: it does not have entry %d in the archive", admin.ErrNotFound, first)
	}
	isLost := func(err error) bool {
		return volume.IsDamage(err) || errors.Is(err, bucket.ErrDenied) // the operator's own keys have shown which
	}
	r, err := volume.Open((&stores{life: ctx}).direct(volumes[at].Store), &volumes[at].Label)
	var rows []volume.Row
	if err == nil {
		rows, err = r.RowsFrom(first)
	}
	if isLost(err) { // nothing says where the next block begins, but the last may be on a sound page
		return admin.Tried{Next: max(first+1, min(last, volumes[at].Last))}, nil
	} else if err != nil {
		return admin.Tried{}, operatorError(err)
	}
	tries, missing := 0, ""
	for _, row := range rows {
		if first > last || tries == mostTries {
			break
		}
		if row.Name != missing {
			tries++
			if _, err = r.Entries(row); !isLost(err) {
				return admin.Tried{Next: first, Readable: err == nil}, operatorError(err)
			} else if !errors.Is(err, blocks.ErrDamaged) {
				missing = row.Name
			}
		}
		first = row.Last + 1
	}
	return admin.Tried{Next: first}, nil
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
