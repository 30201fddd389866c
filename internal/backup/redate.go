package backup

import (
	"context"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Plans is Catalog.Plans, but first corrects what the catalog says of that time: see catalog.Rereading.
func (a *Archive) Plans(ctx context.Context, all *catalog.Catalog, until time.Time) ([]catalog.Plan, error) {
	if until.IsZero() {
		return all.Plans(until)
	}
	if err := a.FindFalls(ctx, all); err != nil {
		return nil, err
	}
	for i := range all.Chains {
		if err := a.redate(ctx, all, &all.Chains[i], until, until); err != nil {
			return nil, err
		}
	}
	plans, err := all.Plans(until)
	if err != nil && len(all.Owed()) > 0 { // its text lists the other times
		if whole, _, failure := a.wholeTimes(ctx, all); failure != nil {
			err = fmt.Errorf("the backup cannot restore %s", until.UTC().Format(catalog.TimeLayout))
		} else if _, fewer := whole.Plans(until); fewer != nil {
			err = fewer
		}
	}
	return plans, err
}

// FindFalls rereads the whole of each chain in which the date may have fallen unnoted. It passes over damage.
func (a *Archive) FindFalls(ctx context.Context, all *catalog.Catalog) error {
	for i := range all.Chains {
		chain := &all.Chains[i]
		if !chain.LacksFalls() {
			continue
		}
		reading := all.Reread(chain)
		for entries, err := range a.Entries(ctx, chain, chain.First) {
			if err != nil && !IsDamage(err) {
				return err
			}
			for i := range entries {
				reading.Add(catalog.StepOf(&entries[i]))
			}
		}
		reading.Finish()
	}
	return nil
}

// redate rereads a chain from its last entry before one time through its first after another.
// It passes over damage, which is reported by whatever needs those entries.
func (a *Archive) redate(ctx context.Context, all *catalog.Catalog, chain *catalog.Chain, since, until time.Time) error {
	if chain.Empty() || !chain.Through.After(since) {
		return nil
	}
	first, _, _ := chain.RisesWith(catalog.Span{From: since, Through: until})
	from, err := a.Seek(ctx, chain, first, since)
	if err == nil {
		from, err = a.lastBatchBefore(ctx, chain, from)
	}
	if err != nil {
		return err
	}
	reading := all.Reread(chain)
	for entries, err := range a.Entries(ctx, chain, from) {
		if err != nil && !IsDamage(err) {
			return err
		}
		for i := range entries {
			if reading.Add(catalog.StepOf(&entries[i])); reading.Through().After(until) {
				return nil
			}
		}
	}
	return nil
}

// lastBatchBefore returns the last entry before an op that has commands, and so may have a time, or else the chain's first.
func (a *Archive) lastBatchBefore(ctx context.Context, chain *catalog.Chain, op vsr.Op) (vsr.Op, error) {
	for op = min(op-1, chain.Head); op > chain.First; op-- {
		for entries, err := range a.EntriesThrough(ctx, chain, op, op) {
			if IsDamage(err) || err == nil && entries[0].Kind == vsr.KindBatch && entries[0].Numbers > 0 {
				return op, nil
			} else if err != nil {
				return 0, err
			}
		}
	}
	return chain.First, nil
}
