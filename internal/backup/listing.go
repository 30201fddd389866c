package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The store has the only copy of the archive, and reading all of that takes too long. So it is listed. The names
// show whether a volume is whole, without any key: its head's says which entries it has, and how many objects of pages.

// ListArchive looks for the objects of the groups' volumes. It reports whether there are any volumes, and whether they are whole.
func (w *Writer) ListArchive(ctx context.Context) (listed, whole bool, _ error) {
	missing, listed, err := (&Archive{Store: w.store}).missingFromArchive(ctx, w.Catalog())
	if err == nil {
		w.missing.Store(&missing)
	}
	return listed, len(missing) == 0, err
}

// missingOf describes the first object that the last listing found missing from a group's archive.
func (w *Writer) missingOf(group int) string {
	if missing := w.missing.Load(); missing != nil {
		return (*missing)[group]
	}
	return ""
}

// missingFromArchive describes, by group, the first object that is missing from the volumes which a catalog or a hold claims. It reports whether there are any.
func (a *Archive) missingFromArchive(ctx context.Context, before *catalog.Catalog) (missing map[int]string, listed bool, _ error) {
	bounded := func(g catalog.Group) []archived.Claim { // the others stand for volumes that are yet to come
		return slices.DeleteFunc(slices.Clone(g.Archive.Claims), func(c archived.Claim) bool { return c.Last == 0 })
	}
	fixed, err := a.fixedClaims(ctx, before)
	if err != nil || len(fixed) == 0 && !slices.ContainsFunc(before.Groups, func(g catalog.Group) bool { return len(bounded(g)) > 0 }) {
		return nil, false, err
	}
	found, err := listVolumes(ctx, a.Store, true)
	if err != nil {
		return nil, true, err
	}
	after, err := a.Catalog(ctx)
	if err != nil {
		return nil, true, err
	}
	missing = map[int]string{}
	for group := range min(len(before.Groups), len(after.Groups)) {
		for _, was := range bounded(before.Groups[group]) {
			for _, is := range bounded(after.Groups[group]) { // the rest may have been pruned meanwhile
				both := archived.Claim{Group: was.Group, First: max(was.First, is.First), Last: min(was.Last, is.Last)}
				if lacked := found.lacks(both); was.Group == is.Group && lacked != "" {
					missing[group] = cmp.Or(missing[group], lacked)
				}
			}
		}
	}
	still, err := a.fixedClaims(ctx, after)
	checked := map[int]vsr.Op{} // by group, since those of bases overlap
	for _, claim := range fixed {
		if slices.Contains(still, claim) && missing[claim.Group] == "" {
			claim.First, checked[claim.Group] = max(claim.First, checked[claim.Group]+1), max(claim.Last, checked[claim.Group])
			if lacked := found.lacks(claim); lacked != "" {
				missing[claim.Group] = lacked + ", which a hold or an earlier time needs"
			}
		}
	}
	return missing, true, err
}

// fixedClaims returns in order those of a catalog's bases and of the store's holds, which stay as they are until they go.
func (a *Archive) fixedClaims(ctx context.Context, all *catalog.Catalog) (claims []archived.Claim, _ error) {
	holds, err := readHolds(ctx, a.Store)
	if err != nil && !IsDamage(err) { // which pruning and verify report
		return nil, err
	}
	for _, hold := range holds {
		claims = append(claims, hold.Claims...)
	}
	for i := range all.Chains {
		for _, base := range all.Chains[i].Bases {
			claims = append(claims, base.Claims...)
		}
	}
	slices.SortFunc(claims, func(x, y archived.Claim) int { return cmp.Compare(x.First, y.First) })
	return slices.DeleteFunc(claims, func(c archived.Claim) bool { return c.Last == 0 }), nil
}

// LackedHeads describes the first stretch of some claims for which a store has no volume, or returns nothing. It lists only the heads.
func LackedHeads(ctx context.Context, store bucket.Store, claims []archived.Claim) (lacked string, _ error) {
	found, err := listVolumes(ctx, store, false)
	for _, claim := range claims {
		lacked = cmp.Or(lacked, found.lacks(claim))
	}
	return lacked, err
}

// A listedVolume is a head that a store has.
type listedVolume struct {
	catalog.Piece
	lacks string // describes the first of its other objects that is missing
}

type listedVolumes []listedVolume

// A span is consecutive ops.
type span struct{ first, last vsr.Op }

// listVolumes lists the heads, and with deep all other objects too.
func listVolumes(ctx context.Context, store bucket.Store, deep bool) (volumes listedVolumes, _ error) {
	type shelf struct {
		prefix string
		chain  int
	}
	entries, pages := map[shelf][]span{}, map[catalog.Piece]bool{}
	for _, prefix := range catalog.PiecePrefixes {
		for name, err := range store.List(ctx, prefix, "") {
			p, ok := catalog.ParsePiece(name)
			switch {
			case err != nil:
				return nil, err
			case !ok || p.Tag == 0:
			case prefix == catalog.VolumePrefix:
				volumes = append(volumes, listedVolume{Piece: p})
			case prefix == catalog.PagesPrefix:
				p.Tag = 0
				pages[p] = true
			default:
				entries[shelf{prefix, p.Chain}] = joined(entries[shelf{prefix, p.Chain}], span{p.First, p.Last})
			}
		}
		if !deep { // the heads come first
			return volumes, nil
		}
	}
	for i := range volumes {
		v := &volumes[i]
		inLog, inCopies := firstLacked(entries[shelf{catalog.LogPrefix, v.Chain}], v.Piece), firstLacked(entries[shelf{catalog.CopyPrefix, v.Chain}], v.Piece)
		if op := max(inLog, inCopies); op <= v.Last {
			_, after := catalog.PiecesFrom(v.Chain, op)
			v.lacks = fmt.Sprintf("the object with entry %d, whose name is %s-* or soon after that, or likewise under %s", op, after, catalog.CopyPrefix)
		}
		for number := range v.Latest.UnixMilli() {
			if page := (catalog.Piece{Prefix: catalog.PagesPrefix, Chain: v.Chain, First: v.First, Last: v.Last, Group: v.Group}).Numbered(number); !pages[page] {
				v.lacks = page.Name() + "-*"
			}
		}
	}
	return volumes, nil
}

// joined adds a span that ends no earlier than the others.
func joined(spans []span, next span) []span {
	for ; len(spans) > 0 && spans[len(spans)-1].last+1 >= next.first; spans = spans[:len(spans)-1] {
		next.first = min(next.first, spans[len(spans)-1].first)
	}
	return append(spans, next)
}

// firstLacked returns the first op of a volume that no span has, or one after the volume.
func firstLacked(spans []span, of catalog.Piece) vsr.Op {
	for _, s := range spans {
		if s.first <= of.First && of.First <= s.last {
			return s.last + 1
		}
	}
	return of.First
}

// lacks describes the first object that is missing from the volumes which cover a claim, or returns nothing.
func (volumes listedVolumes) lacks(claim archived.Claim) string {
	for op := claim.First; op <= claim.Last; {
		reached, why := op, fmt.Sprintf("the object under %s whose volume has entry %d of group %d", catalog.VolumePrefix, op, claim.Group)
		for i := range volumes {
			if v := &volumes[i]; v.Group == claim.Group && v.First <= op && op <= v.Last && v.lacks == "" {
				reached = max(reached, v.Last+1)
			} else if v.Group == claim.Group && v.First <= op && op <= v.Last {
				why = v.lacks
			}
		}
		if reached == op {
			return why
		}
		op = reached
	}
	return ""
}
