package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (w *world) newRebuild() *salvage.Rebuild {
	r, err := salvage.OpenRebuild(vfs.NewMem(1), store.Identity{Cluster: [16]byte{2}, Replicas: 3}, config.MinDiskBudget)
	if err != nil {
		w.t.Fatal(err)
	}
	return r
}

// restoreAll restores the backup's end and every time that Verify offers, and compares each group with what it was then.
func (w *world) restoreAll() error {
	ctx, a := context.Background(), w.archive()
	all, err := a.Catalog(ctx)
	if errors.Is(err, backup.ErrNoBackup) {
		return nil
	}
	v, err := a.Verify(ctx)
	if err != nil || !w.damaged && (len(v.Faults) > 0 || v.Times.String() != all.Times().String()) || len(v.Times) == 0 && len(v.Faults) == 0 && v.Unfinished == "" {
		return errors.Join(err, fmt.Errorf("verify says %+v of a catalog with %v", v, all.Times()))
	}
	var times []time.Time
	if _, err := all.Plans(time.Time{}); err == nil {
		times = append(times, time.Time{})
	}
	for _, span := range v.Times {
		times = append(times, span.From, span.Through)
		for at := span.From.Truncate(time.Second).Add(time.Second); at.Before(span.Through); at = at.Add(time.Second) { // all that entries have
			times = append(times, at)
		}
	}
	for _, at := range times {
		plans, err := a.Plans(ctx, all.Clone(), at)
		for group := 0; group < len(plans) && err == nil; group++ {
			err = w.restore(a, group, plans[group], at)
		}
		if err != nil {
			return fmt.Errorf("restoring %v: %w", at, err)
		}
	}
	return nil
}

func (w *world) restore(a *backup.Archive, group int, plan catalog.Plan, at time.Time) error {
	truth := w.histories[plan.Chain.History]
	want := truth.log[plan.Chain.Head].Header
	if !at.IsZero() {
		for split := w.splits.SplitOf(group); split != nil && at.Before(w.born[group]); split = w.splits.SplitOf(group) {
			group = split.Parent
		}
		truth = w.groups[group].historyAt(at)
		// A chain may end between two entries of one millisecond. The group had just that log within it.
		if end := want; int64(end.Clock) != at.UnixMilli() || end.Op > truth.head() || truth.log[end.Op].Header != end {
			want = truth.lastAt(at)
		}
	}
	for plan.Split != 0 && want.Last >= plan.Split {
		want = truth.log[want.Op-1].Header
	}
	// The check after each change shows that no object of a restore that has worked is gone.
	key := fmt.Sprint(plan.Chain.Number, plan.Bases[0].Op, plan.Split, want.Sum, at.IsZero())
	if w.restored[key] && !w.damaged {
		return nil
	}
	w.restored[key] = true
	r := w.newRebuild()
	if err := errors.Join(r.Advance(context.Background(), a, plan, plan.Chain.Head), r.Close()); err != nil {
		return err
	}
	if r.Head() != want || plan.Bases[0].Needs > truth.needs[want.Op] {
		return fmt.Errorf("group %d has entries %d to %d, and had %d to %d", group, plan.Bases[0].Needs, r.Head().Op, truth.needs[want.Op], want.Op)
	}
	return nil
}

// follow has each group's standby read the store once, and returns their last entries. One call in so many fails, or none with 0.
func (w *world) follow(failing int) (heads []vsr.Header) {
	ctx, a := context.Background(), w.archive()
	faults := rand.New(rand.NewPCG(w.rng.Uint64(), 0))
	a.Store.(*memory).fate = func() fate {
		if failing == 0 || faults.IntN(failing) > 0 {
			return answered
		}
		return []fate{refused, vanished}[faults.IntN(2)]
	}
	all, err := a.Catalog(ctx)
	for group := 0; err == nil && group < len(all.Groups); group++ {
		if group == len(w.standbys) {
			w.standbys = append(w.standbys, w.newRebuild())
		}
		r := w.standbys[group]
		if plan, ok := all.Follow(group, r.Head().Last); ok && errors.Is(r.Advance(ctx, a, plan, math.MaxUint64), salvage.ErrStartOver) {
			err, w.standbys[group] = r.Close(), w.newRebuild()
		}
		heads = append(heads, w.standbys[group].Head())
	}
	return heads
}
