package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// A store may have some entries twice: in two volumes, or in a piece and in what a failed try to store it has left.
// Replicas read only the objects that their labels lead to. This file follows the labels, and so finds the loss of just those.

// A flaw is an object that is missing or damaged, and the entries for which a volume leads to it.
type flaw struct {
	object string
	volume.Span
}

// follow reads a volume's table, which is about a 3,000th of its size, and looks for each object in the listing. It does so once.
// The label of any of the volume's entries gives its key, unless that is locked. Otherwise an encrypted backup needs its secret key.
func (s *stock) follow(ctx context.Context, a *Archive, own *listedVolume, known *volume.Label) error {
	own.following.Lock()
	defer own.following.Unlock()
	if own.followed || own.page != "" {
		return nil
	}
	source := &storeSource{ctx: ctx, archive: a}
	label, err := a.wholeLabel(source, own.Name(), known)
	var r volume.Reader
	var rows []volume.Row
	if err == nil {
		r, err = volume.Open(source, &label)
	}
	if err == nil {
		rows, err = r.Rows()
	}
	if failed, is := errors.AsType[*volume.ObjectError](err); is && (volume.IsDamage(err) || isUnsound(err)) {
		own.has, own.page = nil, failed.Name
		return nil
	} else if err != nil {
		return err
	}
	own.label, own.has, own.followed = label, nil, true
	for i := range rows {
		row := &rows[i]
		if _, listed := slices.BinarySearch(s.hashes, xxh3.HashString(row.Name)); listed {
			own.has = joined(own.has, archived.Claim{Group: own.Group, First: row.First, Last: row.Last})
		} else if n := len(own.flaws); n > 0 && own.flaws[n-1].object == row.Name {
			own.flaws[n-1].Extend(row.Span)
		} else {
			own.flaws = append(own.flaws, flaw{row.Name, row.Span})
		}
	}
	return nil
}

// wholeLabel returns that of all of a volume in the store, but for its Sum.
func (a *Archive) wholeLabel(source *storeSource, head string, known *volume.Label) (l volume.Label, err error) {
	if known != nil && known.Lock == 0 {
		l.Head = known.Head
	} else if l.Head, err = a.headRef(source.ctx, a.Store, head); err != nil {
		return l, &volume.ObjectError{Name: head, Err: err}
	}
	loaded, err := source.Load(l.Part())
	if err == nil {
		l.Span = loaded[0].Head.Span
	}
	return l, err
}

func (a *Archive) headRef(ctx context.Context, store bucket.Store, head string) (blocks.Ref, error) {
	stored, err := store.Get(ctx, head)
	if err != nil {
		return blocks.Ref{}, err
	}
	return bucket.SoleBlock(head, stored, a.Keys...)
}

// followAll follows the volumes that have any of some entries. It leaves those for which it has no key to be judged by their names.
func (s *stock) followAll(ctx context.Context, a *Archive, entries archived.Claims, known []archived.Volume) error {
	labels := map[string]*volume.Label{}
	for i := range known {
		labels[known[i].Head.Name] = &known[i].Label
	}
	for _, err := range ahead(ctx, func(yield func(func(context.Context) (struct{}, error)) bool) {
		for _, own := range s.volumes {
			if wanted := labels[own.Name()] != nil || len(entries.Within(own.entries())) > 0; wanted && !yield(func(ctx context.Context) (struct{}, error) {
				return struct{}{}, s.follow(ctx, a, own, labels[own.Name()])
			}) {
				return
			}
		}
	}) {
		if err != nil && !errors.Is(err, bucket.ErrLocked) {
			return fmt.Errorf("following the archive's volumes: %w", err)
		}
	}
	return nil
}

// missed names the first object that the readers of a label would miss, or returns nothing. Its volume has been followed, if the store has that.
func (s *stock) missed(v *archived.Volume, spent wire.Commit) string {
	own := s.find(v)
	if own == nil {
		return v.Head.Name
	}
	for _, f := range own.flaws {
		if f.Commit > spent && f.Last >= v.First && f.First <= v.Last {
			return f.object
		}
	}
	return own.page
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

// A reading is the volumes that a group reads, or why it has not said.
type reading struct {
	volumes []archived.Volume
	spent   wire.Commit
	err     error
}

func (w *Writer) askVolumesOf(ctx context.Context, group int) reading {
	list, spent, err := w.settings.Volumes(ctx, group)
	return reading{list.Proved(), spent, err}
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

// missedBy names the first object that a group's readers would miss in the writer's store, if there is one. The reading is from before the listing.
func (w *Writer) missedBy(ctx context.Context, group int, read reading, listed *stock) (object string, _ error) {
	var still *reading // the rest may have been pruned meanwhile
	for i := range read.volumes {
		v := &read.volumes[i]
		if !archived.SameStore(v.Store, w.store.String()) || listed.missed(v, read.spent) == "" {
			continue
		} else if still == nil {
			still = new(w.askVolumesOf(ctx, group))
		}
		if object := listed.missed(v, still.spent); still.err != nil || object != "" && slices.Contains(still.volumes, *v) {
			return object, still.err
		}
	}
	return "", nil
}
