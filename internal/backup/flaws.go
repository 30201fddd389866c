package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// A store may have some entries twice: in two volumes, or in a piece and in what a failed try to store it has left.
// Replicas read only the objects that their labels lead to. This file follows the labels, and so finds the loss of just those.

// A flaw is an object that is missing or damaged, and some entries of a volume for which a replica needs it.
type flaw struct {
	volume *archived.Volume
	object string
	volume.Span
}

// flaws reads the tables of some volumes, which are about a 3,000th of their size, and looks for each object in the listing.
func (s *stock) flaws(ctx context.Context, a *Archive, volumes []archived.Volume, spent wire.Commit) (all []flaw, _ error) {
	for found, err := range ahead(ctx, func(yield func(func(context.Context) ([]flaw, error)) bool) {
		for i := range volumes {
			if !yield(func(ctx context.Context) ([]flaw, error) {
				return s.flawsOf(&storeSource{ctx: ctx, archive: a}, &volumes[i], spent)
			}) {
				return
			}
		}
	}) {
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

func (s *stock) flawsOf(source volume.Source, v *archived.Volume, spent wire.Commit) (found []flaw, _ error) {
	if own := s.find(v); own == nil {
		return []flaw{{v, v.Head.Name, v.Span}}, nil
	} else if own.page != "" {
		return []flaw{{v, own.page, v.Span}}, nil
	}
	r, err := volume.Open(source, &v.Label)
	var rows []volume.Row
	if err == nil {
		rows, err = r.Rows()
	}
	if failed, is := errors.AsType[*volume.ObjectError](err); is && volume.IsDamage(err) {
		return []flaw{{v, failed.Name, v.Span}}, nil
	}
	for i := range rows {
		row := &rows[i]
		if _, listed := slices.BinarySearch(s.hashes, xxh3.HashString(row.Name)); listed || row.Commit <= spent {
			continue
		} else if n := len(found); n > 0 && found[n-1].object == row.Name {
			found[n-1].Extend(row.Span)
		} else {
			found = append(found, flaw{v, row.Name, row.Span})
		}
	}
	return found, err
}

// find returns the very volume that a label is of, or nil.
func (s *stock) find(v *archived.Volume) *listedVolume {
	for _, own := range s.around(v.Group, v.Last) {
		if own.Name() == v.Head.Name {
			return own
		}
	}
	return nil
}

// Inspect has Relistings replace those of a group's volumes which this store has, but not with all that they lead to.
func (a *Archive) Inspect(ctx context.Context, list archived.List, spent wire.Commit) error {
	if len(list.Proved()) == 0 {
		return nil
	}
	s, err := a.stock(ctx)
	if err != nil {
		return err
	}
	found, err := s.flaws(ctx, a, slices.DeleteFunc(slices.Clone(list.Proved()), func(v archived.Volume) bool { return s.find(&v) == nil }), spent)
	for _, f := range found {
		own := s.find(f.volume)
		own.has = own.has.Without(archived.Claim{Group: own.Group, First: f.First, Last: f.Last})
	}
	return err
}

// A reading is the volumes that a group reads from a writer's store, or why it has not said.
type reading struct {
	volumes []archived.Volume
	spent   wire.Commit
	err     error
}

func (w *Writer) askVolumesOf(ctx context.Context, group int) reading {
	list, spent, err := w.settings.Volumes(ctx, group)
	return reading{slices.DeleteFunc(slices.Clone(list.Proved()), func(v archived.Volume) bool { return v.Store != w.store.String() }), spent, err}
}

// askVolumes asks every group, unless none has archived anything.
func (w *Writer) askVolumes(ctx context.Context, all *catalog.Catalog) (read []reading) {
	if w.settings.Volumes != nil && len(all.Owed()) > 0 {
		for group := range all.Groups {
			read = append(read, w.askVolumesOf(ctx, group))
		}
	}
	return read
}

// missedBy names the first object that a group's readers would miss, if there is one. The reading is from before the listing.
func (w *Writer) missedBy(ctx context.Context, group int, read reading, listed *stock) (object string, _ error) {
	found, err := listed.flaws(ctx, &Archive{Store: w.store}, read.volumes, read.spent)
	if len(found) == 0 {
		return "", err
	}
	still := w.askVolumesOf(ctx, group) // the rest may have been pruned meanwhile
	for _, f := range found {
		if f.Commit > still.spent && slices.Contains(still.volumes, *f.volume) {
			return f.object, nil
		}
	}
	return "", still.err
}
