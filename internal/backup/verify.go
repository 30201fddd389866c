package backup

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Verdict is what reading a whole backup has shown.
type Verdict struct {
	Cluster string   `json:"cluster"`
	Bytes   int64    `json:"bytes"`
	Faults  []string `json:"faults"` // each names an object that is missing or damaged
	// Unfinished says why there is nothing to restore yet, if that is so.
	Unfinished string `json:"unfinished,omitempty"`
	// Times are those that the whole cluster can be restored to, and Groups those of each group.
	Times  catalog.Spans   `json:"times"`
	Groups []catalog.Spans `json:"groups"`
}

// A fault is damage that concerns the entries or the base at an op of a chain.
type fault struct {
	chain int
	op    vsr.Op
	base  bool
	err   error
}

type baseKey struct {
	chain int
	op    vsr.Op
}

// Verify reads every object that the catalog lists. A writer may be at work meanwhile.
func (a *Archive) Verify(ctx context.Context) (Verdict, error) {
	all, err := a.Catalog(ctx)
	if err != nil {
		return Verdict{}, err
	}
	v, before := Verdict{Cluster: all.Cluster, Faults: []string{}}, a.BytesRead()
	for group := range all.Groups {
		if _, err := a.Facts(ctx, all, group); IsDamage(err) {
			v.Faults = append(v.Faults, err.Error()+", and every restore needs its revocations")
		} else if err != nil {
			return v, err
		}
	}
	if _, err := all.Plans(time.Time{}); err != nil {
		v.Unfinished = err.Error()
	}
	var faults []fault
	reached := map[baseKey]time.Time{}
	for i := range all.Chains {
		found, err := a.verifyChain(ctx, &all.Chains[i], reached)
		if err != nil {
			return v, err
		}
		faults = append(faults, found...)
	}
	if len(v.Faults) > 0 {
		clear(reached)
	}
	if spare, err := a.Store.Get(ctx, catalog.SpareName); err == nil { // a backup has none in its first minute
		if _, err := bucket.Unseal(catalog.Name, spare); err != nil {
			v.Faults = append(v.Faults, (&DamageError{catalog.SpareName, err}).Error())
		}
	}
	now, err := a.Catalog(ctx)
	if err != nil {
		return v, err
	}
	for _, f := range faults {
		if chain := now.Chain(f.chain); chain != nil && (f.base && chain.HasBase(f.op) || !f.base && f.op >= chain.First) {
			v.Faults = append(v.Faults, f.err.Error())
		}
	}
	reach := func(chain *catalog.Chain, b catalog.Base) time.Time { return reached[baseKey{chain.Number, b.Op}] }
	for group := range all.Groups {
		v.Groups = append(v.Groups, append(catalog.Spans{}, all.GroupTimes(group, reach)...))
	}
	v.Times, v.Bytes = append(catalog.Spans{}, all.Times(reach)...), a.BytesRead()-before
	return v, nil
}

// verifyChain notes until when each base can restore.
func (a *Archive) verifyChain(ctx context.Context, chain *catalog.Chain, reached map[baseKey]time.Time) (faults []fault, _ error) {
	var sound []catalog.Base
	for _, b := range chain.Bases {
		var err error
		if b.Op > 0 {
			_, err = a.Checkpoint(ctx, chain, b, nil)
		}
		if err == nil {
			sound = append(sound, b)
		} else if faults = append(faults, fault{chain.Number, b.Op, true, err}); !IsDamage(err) {
			return nil, err
		}
	}
	var first, last vsr.Op // of the entries since the last fault
	var date time.Time
	reach := func(until time.Time) {
		for _, b := range sound {
			if first != 0 && first <= b.Needs && b.Ready <= last {
				reached[baseKey{chain.Number, b.Op}] = until
			}
		}
	}
	open := len(faults) // the faults from here on reach to the next entry that is read
	for entries, err := range a.Entries(ctx, chain, chain.First) {
		if IsDamage(err) {
			reach(date.Add(-time.Millisecond)) // the next entry may be of the same time
			faults, first = append(faults, fault{chain.Number, chain.Head, false, err}), 0
			continue
		} else if err != nil {
			return nil, err
		}
		if last = entries[len(entries)-1].Op; first == 0 {
			for first = entries[0].Op; open < len(faults); open++ {
				faults[open].op = first - 1
			}
		}
		for i := range entries {
			if at, dated := chain.Leads.Date(&entries[i].Header); dated {
				date = at
			}
		}
	}
	reach(date)
	return faults, nil
}
