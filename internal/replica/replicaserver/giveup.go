package replicaserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// mostTries bounds the blocks that one TryEntries asks for.
const mostTries = 8

func (b backend) TryEntries(ctx context.Context, first, last vsr.Op) (admin.Tried, error) {
	v, found := b.archivedVolume(first)
	if !found {
		return admin.Tried{}, fmt.Errorf("%w: it does not have entry %d in the archive", admin.ErrNotFound, first)
	}
	ctx, cancel := context.WithTimeout(ctx, admin.TryTime)
	defer cancel()
	source, reached := (&stores{life: ctx}).direct(v.Store), make(chan bool, 1)
	go func() { // beside the others, which may hang
		_, err := source(catalog.Name, 0, 1)
		reached <- err == nil
	}()
	r, err := volume.Open(source, &v.Label)
	var rows []volume.Row
	if err == nil {
		rows, err = r.RowsFrom(first)
	}
	tried := admin.Tried{Next: v.Last + 1}
	switch page, ofTable := errors.AsType[*volume.TableError](err); {
	case err == nil:
		tried = tryBlocks(r, rows, first, last)
	case ofTable:
		tried.Next, tried.Hidden = page.Last+1, fmt.Sprint(err, "; that object only indexes them")
	case volume.IsDamage(err) || errors.Is(err, bucket.ErrDenied):
		tried.Hidden = fmt.Sprint(err, "; that object only indexes them")
	default:
		tried.Failure = err.Error()
	}
	tried.Reached = r.Head != nil || <-reached
	return tried, nil
}

// tryBlocks reads the first few of some rows, for as long as they are lost.
func tryBlocks(r volume.Reader, rows []volume.Row, first, last vsr.Op) admin.Tried {
	tried, tries, missing := admin.Tried{Next: first}, 0, ""
	for ; len(rows) > 0 && tried.Next <= last && tries < mostTries; tried.Next, rows = rows[0].Last+1, rows[1:] {
		if rows[0].Name == missing {
			continue
		}
		tries++
		switch _, err := r.Entries(rows[0]); {
		case errors.Is(err, blocks.ErrDamaged):
		case errors.Is(err, blocks.ErrMissing):
			missing = rows[0].Name
		case errors.Is(err, bucket.ErrDenied):
			missing, tried.Hidden = rows[0].Name, err.Error()
		case err != nil && tries == 1:
			tried.Failure = err.Error()
			return tried
		default: // the next call tells of any error
			tried.Readable = err == nil
			return tried
		}
	}
	return tried
}

func (b backend) GiveUp(ctx context.Context, encoded []byte) error {
	g, err := archived.ReadGiveUp(encoded)
	if err != nil {
		return operatorError(err)
	} else if err := b.lockLabels(g.Labels); err != nil {
		return err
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
