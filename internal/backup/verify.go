package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/archived"
)

// A Verdict is what reading a whole backup has shown.
type Verdict struct {
	Cluster string   `json:"cluster"`
	Bytes   int64    `json:"bytes"`
	Faults  []string `json:"faults"` // each names an object that is missing or damaged
	// Unfinished says why there is no time to restore or the present one is lacking, or why the newest needs another store, if damage is not the reason.
	Unfinished string `json:"unfinished,omitempty"`
	// Times are those that the whole cluster can be restored to, and Groups those of each group.
	Times  catalog.Spans   `json:"times"`
	Groups []catalog.Spans `json:"groups"`
	// Holds names the objects by which other clusters keep a part of the archive.
	Holds []string `json:"holds,omitempty"`

	found findings
}

// A fault is damage, with the error that names its object.
type fault struct {
	catalog.Damage
	err error
}

// Verify reads every object that the catalog lists. A writer may be at work meanwhile.
func (a *Archive) Verify(ctx context.Context) (Verdict, error) {
	for tries := 1; ; tries++ {
		all, err := a.Catalog(ctx)
		if err != nil {
			return Verdict{}, err
		}
		v, err := a.verify(ctx, all)
		if err != nil || len(v.Times)+len(v.Faults) > 0 || tries == overtakenTries || !a.overtaken(ctx, all) {
			return v, err
		}
	}
}

func (a *Archive) verify(ctx context.Context, all *catalog.Catalog) (Verdict, error) {
	v, before := Verdict{Cluster: all.Cluster, Faults: []string{}, Times: catalog.Spans{}}, a.BytesRead()
	for group, g := range all.Groups {
		if _, err := a.Facts(ctx, all, group); IsDamage(err) {
			v.Faults = append(v.Faults, err.Error()+", and every restore needs its revocations")
			v.found.Facts = append(v.found.Facts, catalog.FactsName(group, g.Facts))
		} else if err != nil {
			return v, err
		}
	}
	lists, err := a.verifyRevoked(ctx, all)
	if err != nil {
		return v, err
	}
	var faults []fault
	for i := range all.Chains {
		reading := all.Reread(&all.Chains[i])
		found, err := a.verifyChain(ctx, &all.Chains[i], reading)
		if err != nil {
			return v, err
		}
		if dates, news := reading.Finish(); news && len(found) == 0 {
			v.found.Dates = append(v.found.Dates, dates)
		}
		faults = append(faults, found...)
	}
	v.Faults = append(v.Faults, a.verifySpares(ctx)...)
	for _, f := range faults {
		if d, _ := errors.AsType[*DamageError](f.err); isUnsound(d) && strings.HasPrefix(d.Object, catalog.LogPrefix) && len(all.Owed()) > 0 {
			v.found.Archive = append(v.found.Archive, d.Object)
		}
	}
	stocked, err := a.verifyArchive(ctx, all, &v)
	if err != nil {
		return v, err
	}
	now, err := a.Catalog(ctx)
	if err != nil {
		return v, err
	}
	for _, name := range revokedNames(now) { // a writer deletes a list as soon as there is a newer one
		if lists[name] != nil {
			v.Faults = append(v.Faults, lists[name].Error()+"; no restore needs it, but a restarted backup could not give those revocations back")
			v.found.Revoked = append(v.found.Revoked, name)
		}
	}
	for _, f := range faults {
		if now.Concerns(f.Damage) {
			v.Faults = append(v.Faults, f.err.Error())
		}
		v.found.Damage = append(v.found.Damage, f.Damage)
	}
	all.SetDamage(catalog.ByListing, nil)
	all.SetDamage(catalog.ByReading, v.found.Damage)
	v.found.Damage = slices.DeleteFunc(v.found.Damage, func(d catalog.Damage) bool { return !now.Concerns(d) })
	v.conclude(all, all.WholeTimes(stocked.sound, stocked.dates))
	v.Bytes = a.BytesRead() - before
	return v, nil
}

// verifyArchive checks the objects that volumes need and no chain lists. Those may be the only copy of unread records.
func (a *Archive) verifyArchive(ctx context.Context, all *catalog.Catalog, v *Verdict) (stocktaking, error) {
	holds, err := readHolds(ctx, a.Store, all.Holds)
	if v.Holds = slices.Sorted(maps.Keys(holds)); IsDamage(err) {
		v.Faults = append(v.Faults, err.Error()+"; nothing is pruned until it is deleted")
	} else if err != nil {
		return stocktaking{}, err
	}
	keeper, owed := all.Keeper(slices.Collect(maps.Values(holds))...), all.Owed()
	for _, err := range ahead(ctx, func(yield func(func(context.Context) (int, error)) bool) {
		for _, prefix := range catalog.PiecePrefixes {
			for name, err := range a.Store.List(ctx, prefix, "") {
				p, ok := catalog.ParsePiece(name)
				needed := ok && (keeper.Claimed(p) || p.Tag != 0 && len(owed.Within(archived.Claim{Group: p.Group, First: p.First, Last: p.Last})) > 0)
				if ch := all.Chain(p.Chain); err == nil && (!needed || prefix == catalog.LogPrefix && ch != nil && p.Last >= ch.First) {
					continue
				}
				if !yield(func(ctx context.Context) (_ int, failure error) {
					if err == nil {
						_, failure = a.get(ctx, name)
					}
					return 0, cmp.Or(err, failure)
				}) {
					return
				}
			}
		}
	}) {
		if d, is := errors.AsType[*DamageError](err); is && errors.Is(d, bucket.ErrCold) {
			v.Faults, v.found.Archive = append(v.Faults, err.Error()), append(v.found.Archive, d.Object)
		} else if is && errors.Is(d, bucket.ErrDamaged) {
			v.Faults, v.found.Archive = append(v.Faults, err.Error()+`, and the archive may need it; delete it once "archive switch" or "archive give-up" has replaced it`), append(v.found.Archive, d.Object)
		} else if err != nil && !is { // one that is missing now has just been pruned
			return stocktaking{}, err
		}
	}
	stocked, err := (&Archive{Store: a.Store, Keys: a.Keys, Damaged: v.found.Archive}).takeStock(ctx, all)
	v.Faults, v.found.Lost = append(v.Faults, stocked.faults...), stocked.lost
	return stocked, err
}

// verifySpares names the damaged ones of the objects beside the catalog. They may be missing, as in a backup's first minute.
func (a *Archive) verifySpares(ctx context.Context) (faults []string) {
	numbered, _ := editionNames(ctx, a.Store, 2)
	for _, name := range append(numbered, catalog.Name, catalog.SpareName) {
		stored, err := a.Store.Get(ctx, name)
		if err == nil {
			_, err = bucket.Unseal(strings.Replace(name, catalog.SpareName, catalog.Name, 1), stored)
		}
		if errors.Is(err, bucket.ErrDamaged) {
			faults = append(faults, (&DamageError{name, err}).Error())
		}
	}
	return faults
}

// verifyRevoked returns the damage to the signed lists of revocations, by their names. It checks no signature, which takes an operator's credential.
func (a *Archive) verifyRevoked(ctx context.Context, all *catalog.Catalog) (map[string]error, error) {
	damage := map[string]error{}
	for _, name := range revokedNames(all) {
		if _, err := a.get(ctx, name); IsDamage(err) {
			damage[name] = err
		} else if err != nil {
			return nil, err
		}
	}
	return damage, nil
}

// conclude takes the times from a catalog that has the damage which was found, and from its WholeTimes.
func (v *Verdict) conclude(all, whole *catalog.Catalog) {
	if len(v.found.Facts) > 0 {
		v.Groups = slices.Repeat([]catalog.Spans{{}}, len(all.Groups))
		return
	}
	for group := range all.Groups {
		times := all.GroupTimes(group)
		v.Groups = append(v.Groups, append(catalog.Spans{}, whole.GroupTimes(group)...))
		if len(times) > 0 && !v.Groups[group].Has(times[len(times)-1].Through) {
			v.Unfinished = fmt.Sprintf(`the backup lacks archived records of group %d, so a restore of its newest time needs the archive's store too; let "harrowgate backup" copy them`, group)
		}
	}
	v.Times = append(v.Times, whole.Times()...)
	if _, err := all.Plans(time.Time{}); err != nil {
		v.Unfinished = err.Error()
	} else if len(v.Times) == 0 && len(v.Faults) == 0 && v.Unfinished == "" {
		v.Unfinished = `the groups' copies have no time in common, so only a restore without --until can use them; run "harrowgate backup" again`
	}
	for group := range all.Groups {
		if _, err := all.SetBack(group); err != nil {
			v.Unfinished = err.Error()
		}
	}
}

// verifyChain also dates the chain anew, by its entries.
func (a *Archive) verifyChain(ctx context.Context, chain *catalog.Chain, reading *catalog.Rereading) (faults []fault, _ error) {
	for _, b := range chain.Bases {
		if b.Op == 0 {
			continue
		}
		if _, err := a.Checkpoint(ctx, chain, b, nil); IsDamage(err) {
			faults = append(faults, fault{catalog.Damage{Chain: chain.Number, Last: b.Op, Base: true, By: catalog.ByReading}, err})
		} else if err != nil {
			return nil, err
		}
	}
	next := catalog.Damage{Chain: chain.Number, First: chain.First, Last: chain.Head, By: catalog.ByReading}
	open := len(faults) // the faults from open on reach to the next entry that is read
	for entries, err := range a.Entries(ctx, chain, chain.First) {
		if IsDamage(err) {
			faults = append(faults, fault{next, err})
			continue
		} else if err != nil {
			return nil, err
		}
		for ; open < len(faults); open++ {
			faults[open].Last = entries[0].Op - 1
		}
		for i := range entries {
			reading.Add(catalog.StepOf(&entries[i]))
		}
		next.First = entries[len(entries)-1].Op + 1
		if date := reading.Through(); !date.IsZero() {
			next.Sound = date.Add(-time.Millisecond) // the next entry may be of the same time
		}
	}
	return faults, nil
}
