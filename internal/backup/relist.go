package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A state lists the volumes of the archive's store. Any other backup has volumes of its own with the same entries. This file finds those.

// stock lists the store once, without the objects that Verify has found damaged.
func (a *Archive) stock(ctx context.Context) (_ *stock, err error) {
	if a.stocked == nil {
		var found findings
		if found, err = readFindings(ctx, a.Store); err == nil {
			a.stocked, err = listVolumes(ctx, withoutObjects{a.Store, found.Archive}, true)
		}
	}
	return a.stocked, err
}

// Relistings returns what has a group read all of its archive from this backup, and nothing from another store.
// If the backup is another cluster's, they also drop the volumes that are not proved. lacked describes the first volume that it cannot replace.
//
// It stores a volume where the store has the entries, and no sound volume of them.
func (a *Archive) Relistings(ctx context.Context, list archived.List, spent wire.Commit, ofAnother bool) (all []archived.Relisting, lacked string, _ error) {
	here, proved := a.Store.String(), list.Proved()
	var covers [][]volume.Label
	if len(proved) > 0 {
		s, err := a.stock(ctx)
		if err == nil {
			covers, err = a.covers(ctx, s, proved, spent)
		}
		if err != nil {
			return nil, "", err
		}
	}
	for i := range proved {
		v, labels := &proved[i], covers[i]
		if labels == nil {
			var err error
			if labels, err = a.coverAnew(ctx, v, spent); err != nil {
				lacked = cmp.Or(lacked, fmt.Sprintf("the records from commit %d through %d: %v", max(v.After, spent)+1, v.Commit, err))
				continue
			}
		}
		if v.Store != here || !slices.Equal(labels, []volume.Label{v.Label}) {
			all = append(all, archived.Relisting{Head: v.Head.Name, Last: v.Last, Store: here, Labels: labels})
		}
	}
	for _, v := range list.All()[len(proved):] {
		if ofAnother && v.Store != here {
			all = append(all, archived.Relisting{Head: v.Head.Name, Last: v.Last, Store: here})
		}
	}
	return all, lacked, ctx.Err()
}

// covers returns for each volume the labels that replace it, or none.
func (a *Archive) covers(ctx context.Context, s *stock, volumes []archived.Volume, spent wire.Commit) (covers [][]volume.Label, _ error) {
	for labels, err := range ahead(ctx, func(yield func(func(context.Context) ([]volume.Label, error)) bool) {
		for i := range volumes {
			if !yield(func(ctx context.Context) ([]volume.Label, error) { return a.cover(ctx, s, &volumes[i], spent) }) {
				return
			}
		}
	}) {
		if _, uncovered := errors.AsType[*volume.UncoveredError](err); err != nil && !uncovered {
			return nil, err
		}
		covers = append(covers, labels)
	}
	return covers, nil
}

// cover is volume.Cover. If the store has the very volume, as when it has been copied or mounted elsewhere, that takes no request and no key.
func (a *Archive) cover(ctx context.Context, s *stock, v *archived.Volume, spent wire.Commit) ([]volume.Label, error) {
	if own := s.find(v); own != nil && len(archived.Claims{{Group: v.Group, First: v.First, Last: v.Last}}.Without(own.has...)) == 0 {
		return []volume.Label{v.Label}, nil
	}
	source := &storeSource{ctx: ctx, archive: a}
	return volume.Cover(v.Label, spent, func(op vsr.Op) iter.Seq2[volume.Label, error] {
		return func(yield func(volume.Label, error) bool) {
			for _, own := range s.around(v.Group, op) {
				left := slices.IndexFunc(own.has, func(c archived.Claim) bool { return c.First <= op && op <= c.Last })
				if left < 0 {
					continue
				}
				l, err := a.label(ctx, source, own.Name())
				if l.First = own.has[left].First; !yield(l, err) {
					return
				}
			}
		}
	}, source)
}

// label returns that of a volume in the store, but for its Sum.
func (a *Archive) label(ctx context.Context, source volume.Source, head string) (l volume.Label, _ error) {
	stored, err := a.Store.Get(ctx, head)
	if err == nil {
		l.Head, err = bucket.SoleBlock(head, stored, a.Keys...)
	}
	if err != nil {
		return l, fmt.Errorf("reading %s: %w", head, err)
	}
	loaded, err := source.Load(l.Part())
	if err == nil {
		l.Span = loaded[0].Head.Span
	}
	return l, err
}

// coverAnew is cover, but it stores the volumes that are lacking. A backup process that was restarted has left such a gap, if it had no time to fill it.
// So has the loss of a head or a page.
func (a *Archive) coverAnew(ctx context.Context, v *archived.Volume, spent wire.Commit) ([]volume.Label, error) {
	all, err := a.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	w, err := NewWriter(a.Store, Settings{Recipients: all.Recipients})
	if err != nil {
		return nil, err
	}
	t, s := &term{w: w, current: all}, a.stocked // which stores no catalog
	type attempt struct {
		kind  string
		chain int
		last  vsr.Op
	}
	for tried := map[attempt]bool{}; ; {
		labels, err := a.cover(ctx, s, v, spent)
		gap, uncovered := errors.AsType[*volume.UncoveredError](err)
		if !uncovered {
			return labels, err
		}
		supplies := s.supplies(all, v, gap.Last) // each is tried, since Cover refuses the entries of another log
		next := slices.IndexFunc(supplies, func(from supply) bool { return !tried[attempt{from.kind, from.chain.Number, gap.Last}] })
		if next < 0 {
			return nil, fmt.Errorf("it lacks %s", s.describeLack(archived.Claim{Group: v.Group, First: gap.Last}))
		}
		from := supplies[next]
		tried[attempt{from.kind, from.chain.Number, gap.Last}] = true
		wanted := archived.Claim{Group: v.Group, First: max(v.First, from.chain.First), Last: gap.Last}
		if lacked := (archived.Claims{wanted}).Without(s.sound()...); len(lacked) > 0 && lacked[len(lacked)-1].Last == gap.Last {
			wanted = lacked[len(lacked)-1]
		}
		if err := a.bind(ctx, t, from, wanted); err != nil && !IsDamage(err) {
			return nil, err
		}
	}
}

// A supply is consecutive entries, in the objects of one chain under one prefix.
type supply struct {
	kind  string
	chain *catalog.Chain
}

// supplies returns those that may have one entry of a volume: the catalog's chains, the newest first, and then the objects that only a claim keeps.
func (s *stock) supplies(all *catalog.Catalog, v *archived.Volume, op vsr.Op) (found []supply) {
	for i := range slices.Backward(all.Chains) {
		if ch := &all.Chains[i]; all.Map.Writer(ch.Group, v.Commit) == all.Map.Writer(v.Group, v.Commit) && ch.First <= op && op <= ch.Head {
			found = append(found, supply{catalog.LogPrefix, ch})
		}
	}
	for _, on := range slices.SortedFunc(maps.Keys(s.entries), func(a, b series) int { return cmp.Or(b.chain-a.chain, cmp.Compare(a.tag, b.tag)) }) {
		for _, has := range s.entries[on] {
			if on.group == v.Group && has.First <= op && op <= has.Last {
				found = append(found, supply{on.prefix(), &catalog.Chain{Number: on.chain, Group: on.group, First: has.First}})
			}
		}
	}
	return found
}

// bind stores volumes of some of a supply's entries, and adds them to the stock.
func (a *Archive) bind(ctx context.Context, t *term, supplied supply, wanted archived.Claim) error {
	source := func(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
		for entries, err := range a.entriesUnder(ctx, supplied.kind, supplied.chain, from, through) {
			if err == nil {
				err = take(entries)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for wanted.First <= wanted.Last {
		label, err := t.copyVolume(ctx, source, supplied.chain.Number, wanted, archived.MaxVolumeBytes)
		if err != nil {
			return err
		}
		head, _ := catalog.ParsePiece(label.Head.Name)
		a.stocked.volumes = append(a.stocked.volumes, listedVolume{Piece: head, has: archived.Claims{{Group: wanted.Group, First: label.First, Last: label.Last}}})
		wanted.First = label.Last + 1
	}
	return nil
}

// ownVolumes returns those from which a replay reads a state's archived entries, as far as the one before a chain's first. They are this store's, where it has them.
func (a *Archive) ownVolumes(ctx context.Context, proved []archived.Volume, spent wire.Commit, first *vsr.Entry) (own []archived.Volume, _ error) {
	proved = slices.Clone(proved[:min(len(proved), archived.Search(proved, first.Op-1)+1)])
	if n := len(proved) - 1; n >= 0 && proved[n].First >= first.Op {
		proved = proved[:n]
	} else if n >= 0 && proved[n].Last >= first.Op {
		proved[n].Last, proved[n].Commit, proved[n].Sum = first.Op-1, first.First()-1, first.Parent
	}
	if !slices.ContainsFunc(proved, func(v archived.Volume) bool { return v.Store != a.Store.String() }) {
		return proved, nil
	}
	s, err := a.stock(ctx)
	if err != nil {
		return nil, err
	}
	covers, err := a.covers(ctx, s, proved, spent)
	for i, labels := range covers {
		if labels == nil {
			own = append(own, proved[i])
		}
		for _, l := range labels {
			own = append(own, archived.Volume{Label: l, Store: a.Store.String(), Group: proved[i].Group})
		}
	}
	return own, err
}
