package backup

import (
	"context"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Remedy has a group read from one store all that this has of some volumes, and give up the rest.
type Remedy struct {
	Relistings []archived.Relisting // of the volumes that it has whole
	GiveUps    []archived.GiveUp
	// Lacks are the GiveUps' losses, in the same order.
	Lacks Lacks
}

// Remedy returns that for the chosen ones of a group's proved volumes. It stores volumes as Relistings does.
func (a *Archive) Remedy(ctx context.Context, proved []archived.Volume, spent wire.Commit, past Past, chosen func(archived.Volume) bool) (r Remedy, _ error) {
	s, found, err := a.survey(ctx, slices.DeleteFunc(slices.Clone(proved), func(v archived.Volume) bool { return !chosen(v) }), spent, true, past)
	if err != nil {
		return r, err
	}
	var left []archived.Volume // what the group will list
	for _, v := range proved {
		if !chosen(v) {
			left = append(left, v)
			continue
		}
		c := found[0]
		found = found[1:]
		for _, l := range c.labels {
			left = append(left, archived.Volume{Label: l, Store: a.Store.String(), Group: v.Group})
		}
		relisting, changes := a.relisting(&v, c)
		if len(c.lacks) == 0 && changes {
			r.Relistings = append(r.Relistings, relisting)
		} else if len(c.lacks) > 0 {
			r.GiveUps = append(r.GiveUps, archived.GiveUp{Relisting: relisting})
		}
		for _, l := range c.lacks {
			if err := s.confirmNotes(ctx, v.Group, l); err != nil {
				return r, err
			}
			if l.After, err = a.judgedThrough(ctx, left, l.Span, spent); err != nil {
				return r, fmt.Errorf("reading the entries before the lost ones: %w", err)
			}
			g := &r.GiveUps[len(r.GiveUps)-1]
			g.Losses, r.Lacks = append(g.Losses, archived.Loss{First: l.First, Last: l.Last, After: l.After, Through: l.Commit}), append(r.Lacks, l)
		}
	}
	return r, nil
}

// confirmNotes fails if an object with some of a lack's entries was left out on a note, and is not lost: it has been put back, or is only in a cold class.
// Where the index is lost too, nothing else asks for it.
func (s *survey) confirmNotes(ctx context.Context, group int, lack Lack) error {
	for _, name := range s.leftOut {
		p, _ := catalog.ParsePiece(name)
		if p.Prefix != catalog.LogPrefix && p.Prefix != catalog.CopyPrefix || p.Group != group || p.Last < lack.First || p.First > lack.Last {
			continue
		}
		if _, err := s.get(ctx, name); err == nil {
			return fmt.Errorf(`%s is noted as damaged, and is sound; run "harrowgate backup verify" first`, name)
		} else if !volume.IsDamage(err) {
			return err
		}
	}
	return nil
}

// judgedThrough returns the commit number through which the records before some lost entries can be read. An entry's verdicts, which say
// which of its writes became records, are in a later entry. So it goes back to the last verdicts before the loss, and takes the writes after those for lost.
func (a *Archive) judgedThrough(ctx context.Context, volumes []archived.Volume, lost volume.Span, spent wire.Commit) (wire.Commit, error) {
	through, decoder := lost.After, broker.NewBareDecoder()
	var judged vsr.Op
	for op := lost.First - 1; op > judged; {
		at := archived.Search(volumes, op)
		if at == len(volumes) || volumes[at].First > op {
			break
		}
		r, err := archivedLog{chainLog: chainLog{archive: a}}.open(ctx, &volumes[at])
		var rows []volume.Row
		if err == nil {
			rows, err = r.RowsFrom(op)
		}
		if err != nil || spent > 0 && rows[0].Commit <= spent { // such a block may have been pruned
			return through, err
		}
		entries, err := r.Entries(rows[0])
		if err != nil {
			return through, err
		}
		for i := int(op - rows[0].First); i >= 0 && op > judged; i, op = i-1, op-1 {
			decoder.Decode(nil, &entries[i], func([]byte) bool {
				through = max(min(through, entries[i].First()-1), min(spent, lost.After))
				return false
			}, func(of vsr.Op, _ []byte) { judged = max(judged, of) })
		}
	}
	return through, nil
}
