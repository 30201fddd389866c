package catalog

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// times returns those that can be restored from a base.
func (ch *Chain) times(o owners, b Base) Spans {
	among := ch.Reached()
	if until, whole := ch.reach(b); !whole {
		among = among.Within(Spans{{Through: until}})
	}
	return ch.after(o, b, among).Without(ch.Undone).Without(b.lacking)
}

// Logs returns a group's chains, oldest first, in runs that are each one unbroken log. Damage makes a backup copy a log again.
func (c *Catalog) Logs(group int) (logs [][]*Chain) {
	var last *Chain
	for _, ch := range c.restorableOf(group) {
		sameLog := last != nil && ch.History == last.History && len(ch.Undone) == len(last.Undone)
		if !sameLog || !last.Restorable() || !ch.Restorable() || ch.First > last.Head || ch.Head < last.Head {
			logs = append(logs, nil)
		}
		logs[len(logs)-1], last = append(logs[len(logs)-1], ch), ch
	}
	return logs
}

// GroupTimes returns the times to which one group can be restored.
func (c *Catalog) GroupTimes(group int) (spans Spans) {
	for _, ch := range c.restorableOf(group) {
		spans = spans.withAll(c.chainTimes(ch))
	}
	return spans
}

func (c *Catalog) chainTimes(ch *Chain) (spans Spans) {
	owners := ch.owners()
	for _, b := range ch.Bases {
		spans = spans.withAll(ch.times(owners, b))
	}
	return spans.Without(c.Lacked(ch))
}

// unbroken returns times in which a hole is a part of the log that the chain lacks, and no step of the clocks.
func (ch *Chain) unbroken(times Spans) Spans {
	for _, jump := range ch.Jumped {
		if times.Has(jump.From.Add(-time.Millisecond)) {
			times = times.With(jump)
		}
	}
	return times.Within(ch.untilEnd())
}

// Times returns those to which the whole cluster can be restored.
func (c *Catalog) Times() Spans {
	spans := c.GroupTimes(0)
	for group := 1; group < len(c.Groups); group++ {
		times := c.GroupTimes(group)
		for _, unborn := range c.Unborn(group) {
			times = times.With(unborn)
		}
		spans = spans.Within(times)
	}
	return spans
}

// LastStart returns the latest time at which a group's newest chain begins to be of use.
func (c *Catalog) LastStart() (last time.Time) {
	for group := range c.Groups {
		if ch := c.Newest(group); ch != nil && ch.Restorable() {
			if times := ch.unbroken(ch.times(ch.owners(), ch.Bases[0])); len(times) > 0 && times[len(times)-1].From.After(last) {
				last = times[len(times)-1].From
			}
		}
	}
	return last
}

// Overlap reports whether the newest chains of all groups have a time in common.
func (c *Catalog) Overlap() bool {
	start := c.LastStart()
	for group := range c.Groups {
		if ch := c.Newest(group); ch == nil || !ch.Restorable() || ch.End().Before(start) {
			return false
		}
	}
	return true
}

// SetBack reports that a group's copy lacks the present time, because the group's date has fallen to before the copy began. It also returns by how much.
func (c *Catalog) SetBack(group int) (time.Duration, error) {
	ch := c.Newest(group)
	if ch == nil || !ch.Restorable() {
		return 0, nil
	}
	began := ch.Bases[0].From
	for _, b := range ch.Bases {
		if !b.From.IsZero() && b.From.Before(began) {
			began = b.From
		}
	}
	if !ch.End().Before(began) {
		return 0, nil
	}
	return began.Sub(ch.End()), fmt.Errorf("the date of group %d has fallen to before %s, when its copy began, so until then a restore with --until needs --after-clocks-fell; check the replicas' clocks",
		group, began.Format(TimeLayout))
}

// Birth returns the time from which a restore needs a group.
func (c *Catalog) Birth(group int) time.Time {
	split := c.Map.SplitOf(group)
	if split == nil || !c.Groups[group].Born.IsZero() {
		return c.Groups[group].Born
	}
	// The split's entry has not been copied. So it lies before all of the parent's chains, in a gap, or after them.
	born := c.Birth(split.Parent)
	for _, ch := range c.Of(split.Parent) {
		if ch.Restorable() && ch.Commit < split.At && !ch.End().Before(born) {
			born = ch.End().Add(time.Millisecond)
		}
	}
	return born
}

// HasTimeBefore reports whether the backup has the parent of a group from before the split that made that group.
func (c *Catalog) HasTimeBefore(child int) bool {
	times := c.GroupTimes(c.Map.SplitOf(child).Parent)
	return len(times) > 0 && times[0].From.Before(c.Birth(child))
}

// Gap returns the newest stretch of time that a group's copy lacks, after one that it has. Through is zero if it has yet to end.
func (c *Catalog) Gap(group int) Span {
	var times Spans
	for _, ch := range c.Of(group) {
		times = times.withAll(ch.unbroken(c.chainTimes(ch)))
	}
	if len(times) > 0 && (c.Map.SplitOf(group) == nil || c.Groups[group].Predates) {
		for _, undone := range c.Of(group)[0].Undone { // the group had lost these before the backup began
			if before := undone.From.Add(-time.Millisecond); times.Has(before) {
				times = times.With(Span{before, undone.Through.Add(time.Millisecond)})
			}
		}
	}
	switch n := len(times); {
	case n > 0 && !c.Newest(group).Restorable():
		return Span{From: times[n-1].Through}
	case n > 1:
		return Span{times[n-2].Through, times[n-1].From}
	}
	return Span{}
}

// Restorable reports whether the chain is enough to restore its last entry.
func (ch *Chain) Restorable() bool { return len(ch.Bases) > 0 && !ch.Bases[0].From.IsZero() }

// A Plan says how to restore one group.
type Plan struct {
	Chain *Chain
	Bases []Base    // any of these will do, and the first is best
	Until time.Time // later entries are left out, unless this is zero
	// Split is set if the chain is that of the group's parent. The entries from this commit number on are then left out.
	Split wire.Commit
	// Rise is where the log has Until. Earlier entries belong to the plan whatever their dates, and later ones do not.
	Rise Window
	// Again says that a later rise has Until too.
	Again bool
	// MayRecur says that the date then fell, and that the copy ends before it was back at Until.
	MayRecur bool
}

// PlansAfterFall is Plans for the last time that the date reached a time, after it had fallen. Only the operator can say that this one is meant.
func (c *Catalog) PlansAfterFall(until time.Time) (plans []Plan, _ error) {
	for group := range c.Groups {
		var plan Plan
		ch := c.Newest(group)
		if slices.Contains(c.restorableOf(group), ch) && (c.Map.SplitOf(group) == nil || !c.HasTimeBefore(group) || ch.End().Before(c.Birth(group))) {
			if rise := ch.lastRiseWith(until); rise > 0 && (!ch.Undone.Has(until) || ch.fellInto(rise, until)) {
				plan = ch.plan(until, rise, func(b Base) bool {
					return !b.From.IsZero() && (ch.riseOf(b) < rise || ch.riseOf(b) == rise && !b.From.After(until))
				})
			}
		}
		if len(plan.Bases) == 0 {
			return nil, fmt.Errorf("the backup does not show that group %d passed %s after its date fell", group, until.UTC().Format(TimeLayout))
		}
		plans = append(plans, plan)
	}
	return plans, nil
}

// Plans returns one for each group that there was at a time.
//
// With the zero time, each group goes as far as its copy does. One that a split has made, and
// whose first copy is unfinished, goes back to its parent's state just before that split.
func (c *Catalog) Plans(until time.Time) (plans []Plan, _ error) {
	count := len(c.Groups)
	for !until.IsZero() && count > 1 && c.Unborn(count-1).Has(until.Truncate(time.Millisecond)) {
		count--
	}
	for group := range count {
		plan, ok := c.planOrInherit(group, until)
		switch {
		case ok:
		case until.IsZero():
			return nil, fmt.Errorf("the backup has yet to finish its first copy of group %d", group)
		default:
			return nil, fmt.Errorf("the backup cannot restore %s; it has %v", until.UTC().Format(TimeLayout), c.Offer((*Catalog).Times))
		}
		plans = append(plans, plan)
	}
	return plans, nil
}

// Follow returns what a standby of a group is to copy, if it has the log through a commit number.
// That is what a restore would take, unless that would take a split's child back to its parent.
func (c *Catalog) Follow(group int, has wire.Commit) (Plan, bool) {
	plan, ok := c.planOrInherit(group, time.Time{})
	return plan, ok && (plan.Split == 0 || has <= plan.Split)
}

// planOrInherit is Plan, but a split's child that has no plan of its own, or whose copy has yet to reach the split, gets its parent's if that has more.
func (c *Catalog) planOrInherit(group int, until time.Time) (Plan, bool) {
	own, has := c.Plan(group, until)
	if split := c.Map.SplitOf(group); has && (split == nil || own.Chain.Commit >= split.At) {
		return own, true
	}
	if inherited, ok := c.inherit(group, until); ok && (!has || min(inherited.Chain.Commit, inherited.Split-1) > own.Chain.Commit) {
		return inherited, true
	}
	return own, has
}

// inherit returns a plan for the log of a group's parent, from before the split that made the group.
func (c *Catalog) inherit(group int, until time.Time) (plan Plan, ok bool) {
	for split := c.Map.SplitOf(group); !ok && split != nil; split = c.Map.SplitOf(group) {
		unborn := c.Unborn(group)
		group = split.Parent
		switch before := c.GroupTimes(group).Within(unborn); {
		case !until.IsZero() && !unborn.Has(until.Truncate(time.Millisecond)):
			return Plan{}, false
		case !until.IsZero():
			plan, ok = c.Plan(group, until)
		case len(before) > 0:
			plan, ok = c.Plan(group, before[len(before)-1].Through)
		}
		if plan.Until, plan.Split = until, split.At; until.IsZero() {
			plan.Rise, plan.Again, plan.MayRecur = Window{}, false, false
		}
	}
	return plan, ok
}

// Plan returns that of one group, if its own copy has the time.
//
// Of several chains that have a time it takes the oldest. That was the group's log then, and a later one may have lost a part of it.
func (c *Catalog) Plan(group int, until time.Time) (Plan, bool) {
	if until.IsZero() {
		return c.furthest(group)
	}
	sound := (*Chain).times
	// A restore then names the damaged object, or finds that somebody has put it back.
	listed := func(ch *Chain, o owners, b Base) Spans { return ch.after(o, b, ch.Reached()) }
	for _, times := range []func(*Chain, owners, Base) Spans{sound, listed} {
		for _, ch := range c.restorableOf(group) {
			if c.Lacked(ch).Has(until) {
				continue
			}
			o := ch.owners()
			if plan := ch.plan(until, o.of(until), func(b Base) bool { return times(ch, o, b).Has(until) }); len(plan.Bases) > 0 {
				return plan, true
			}
		}
	}
	return Plan{}, false
}

// furthest returns the plan for the end of a group's newest chain, unless the copy of that has yet to overtake an older one.
func (c *Catalog) furthest(group int) (plan Plan, ok bool) {
	for _, ch := range c.restorableOf(group) {
		if ch.Restorable() && (!ok || ch.Commit >= plan.Chain.Commit || !ch.Through.Before(plan.Chain.Through)) {
			plan, ok = ch.plan(time.Time{}, 0, func(b Base) bool { return !b.From.IsZero() }), true
		}
	}
	return plan, ok
}

func (ch *Chain) plan(until time.Time, rise int, serves func(Base) bool) Plan {
	plan := Plan{Chain: ch, Until: until}
	if !until.IsZero() {
		plan.Rise, plan.Again, plan.MayRecur = ch.window(rise), ch.lastRiseWith(until) > rise, until.After(ch.End())
	}
	for _, b := range slices.Backward(ch.Bases) {
		if serves(b) {
			plan.Bases = append(plan.Bases, b)
		}
	}
	return plan
}
