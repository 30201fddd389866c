package backup

import (
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An extract is another store with just those of a backup's objects from which one group's newest state can be made, byte for byte.
// It has no archived records. One more object, which is stored last, describes it:
//
//	| the plan's Split 8 | the catalog, with only the plan's chain and base |

// ExtractName is that of the object. It sorts after the others.
const ExtractName = "summary/extract"

// extractPrefixes are those of an extract's objects, in order.
var extractPrefixes = []string{catalog.FactsPrefix, catalog.LogPrefix, catalog.StatePrefix, "summary/"}

// An Extract describes one.
type Extract struct {
	Catalog *catalog.Catalog
	Split   wire.Commit
}

// Plan returns what a standby can copy from it.
func (e Extract) Plan() catalog.Plan {
	chain := &e.Catalog.Chains[0]
	return catalog.Plan{Chain: chain, Bases: chain.Bases, Split: e.Split}
}

// Through returns the last commit number that it has for its group, or 0 for the zero Extract.
func (e Extract) Through() wire.Commit {
	if e.Catalog == nil {
		return 0
	}
	return min(e.Catalog.Chains[0].Commit, e.Split-1) // which wraps, if it is of the group's own log
}

// ReadExtract returns the description of the one in a store, or the zero Extract if that has none or a damaged one.
func ReadExtract(ctx context.Context, store bucket.Store) (Extract, error) {
	text, err := (&Archive{Store: store}).get(ctx, ExtractName)
	if IsDamage(err) {
		return Extract{}, nil
	} else if err != nil {
		return Extract{}, err
	}
	c := wire.NewCursor(text)
	e := Extract{Split: c.Commit()}
	if e.Catalog, err = catalog.Parse(c.Rest()); err != nil || len(e.Catalog.Chains) != 1 || len(e.Catalog.Chains[0].Bases) != 1 {
		return Extract{}, errors.Join(fmt.Errorf("%s in %v makes no sense", ExtractName, store), err)
	}
	return e, nil
}

// UpdateExtract brings one of a group up to a catalog. The extract stays whole meanwhile. It calls room before it stores each object.
func (a *Archive) UpdateExtract(ctx context.Context, all *catalog.Catalog, group int, to bucket.Store, room func() error) (Extract, error) {
	had, err := ReadExtract(ctx, to)
	plan, ok := all.Follow(group, had.Through())
	if err != nil || !ok {
		return had, err
	}
	next, base := Extract{all.Clone(), plan.Split}, plan.Bases[0]
	chain := *plan.Chain
	base.Claims = nil // so that nothing keeps the entries before Needs
	chain.Bases, chain.First = []catalog.Base{base}, base.Needs
	next.Catalog.Chains = []catalog.Chain{chain}
	for i := range next.Catalog.Groups {
		next.Catalog.Groups[i].Archive = catalog.Claimed{}
	}

	var names []string
	from, sameBase, facts := base.Needs, false, all.Groups[group].Facts
	if had.Catalog != nil {
		if was := had.Plan(); was.Chain.Number == chain.Number && was.Chain.First <= from {
			from, sameBase = max(from, was.Chain.Head+1), was.Bases[0].Op == base.Op && was.Bases[0].ID == base.ID
		}
	}
	for part := 0; part < base.Parts && !sameBase; part++ {
		names = append(names, catalog.PartName(chain.Number, base, part))
	}
	if facts > 0 && (had.Catalog == nil || had.Catalog.Groups[group].Facts != facts) {
		names = append(names, catalog.FactsName(group, facts))
	}
	for r, err := range runsOf(ctx, a.Store, chain.Number, from, chain.Head) {
		if err == nil && r.piece == nil {
			err = &DamageError{describeEntries(&chain, r.from, r.through), bucket.ErrMissing}
		}
		if err != nil {
			return had, err
		}
		names = append(names, r.piece.Name())
	}
	if len(names) == 0 && had.Catalog != nil && had.Split == next.Split {
		return had, nil
	}
	if err := a.copyObjects(ctx, names, to, room); err != nil {
		return had, err
	}
	sealed, err := bucket.Seal(ExtractName, append(wire.AppendU64(nil, next.Split), next.Catalog.Bytes()...))
	if err == nil {
		err = to.Put(ctx, ExtractName, sealed)
	}
	if err != nil {
		return had, err
	} else if sameBase && had.Catalog.Groups[group].Facts == facts {
		return next, nil
	}
	return next, EachOfExtract(ctx, to, "", func(name string) (bool, error) {
		if !next.Catalog.Keeper().IsGarbage(name) {
			return true, nil
		}
		return true, to.Delete(ctx, name)
	})
}

// copyObjects passes over those that an interrupted call has stored.
func (a *Archive) copyObjects(ctx context.Context, names []string, to bucket.Store, room func() error) error {
	for _, err := range ahead(ctx, func(yield func(func(context.Context) (struct{}, error)) bool) {
		for _, name := range names {
			if !yield(func(ctx context.Context) (struct{}, error) { return struct{}{}, a.copyObject(ctx, name, to, room) }) {
				return
			}
		}
	}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) copyObject(ctx context.Context, name string, to bucket.Store, room func() error) error {
	if _, err := to.GetRange(ctx, name, 0, 1); err == nil {
		return nil
	}
	stored, err := a.Store.Get(ctx, name)
	if _, err = (&Archive{}).unseal(name, stored, err); err != nil && !errors.Is(err, bucket.ErrLocked) { // that still checks the sum
		return err
	} else if err := room(); err != nil {
		return err
	}
	return to.Put(ctx, name, stored)
}

// EachOfExtract gives the names of an extract's objects after one, in order, for as long as take wants more.
func EachOfExtract(ctx context.Context, store bucket.Store, after string, take func(name string) (more bool, _ error)) error {
	for _, prefix := range extractPrefixes {
		for name, err := range store.List(ctx, prefix, after) {
			more := false
			if err == nil {
				more, err = take(name)
			}
			if err != nil || !more {
				return err
			}
		}
	}
	return nil
}
