package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// TimeLayout is how times are shown. Entries are dated to the millisecond.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// A Span is the times from one through another.
type Span struct {
	From    time.Time `json:"from"`
	Through time.Time `json:"through"`
}

// Spans are in order, and do not overlap.
type Spans []Span

func (s Spans) String() string {
	var texts []string
	for _, span := range s {
		texts = append(texts, "from "+span.From.Format(TimeLayout)+" through "+span.Through.Format(TimeLayout))
	}
	if len(s) == 0 {
		return "no time"
	}
	return "the times " + strings.Join(texts, ", and ")
}

// With returns the times that are in s or in another span.
func (s Spans) With(span Span) (joined Spans) {
	if span.From.IsZero() || span.Through.Before(span.From) {
		return s
	}
	for _, next := range slices.SortedFunc(slices.Values(append(slices.Clip(s), span)), func(a, b Span) int { return a.From.Compare(b.From) }) {
		if n := len(joined); n == 0 || next.From.After(joined[n-1].Through) {
			joined = append(joined, next)
		} else if next.Through.After(joined[n-1].Through) {
			joined[n-1].Through = next.Through
		}
	}
	return joined
}

// Within returns the times that are in both.
func (s Spans) Within(other Spans) (both Spans) {
	for _, a := range s {
		for _, b := range other {
			if a.From.After(b.From) {
				b.From = a.From
			}
			if a.Through.Before(b.Through) {
				b.Through = a.Through
			}
			both = both.With(b)
		}
	}
	return both
}

// A Reach says until when a restore from a base would meet no damage. It is zero if the base itself is damaged.
type Reach func(*Chain, Base) time.Time

// Undamaged is the Reach of a backup that has all that its catalog lists.
func Undamaged(ch *Chain, _ Base) time.Time { return ch.Through }

// GroupTimes returns the times to which one group can be restored.
func (c *Catalog) GroupTimes(group int, reach Reach) (spans Spans) {
	for _, ch := range c.Of(group) {
		for _, b := range ch.Bases {
			spans = spans.With(Span{b.From, reach(ch, b)})
		}
	}
	return spans
}

// Times returns those to which the whole cluster can be restored.
func (c *Catalog) Times(reach Reach) Spans {
	spans := c.GroupTimes(0, reach)
	for group := 1; group < len(c.Groups); group++ {
		unborn := Span{time.UnixMilli(0), c.Birth(group).Add(-time.Millisecond)}
		spans = spans.Within(c.GroupTimes(group, reach).With(unborn))
	}
	return spans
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
		if ch.Restorable() && ch.Commit < split.At {
			born = ch.Through.Add(time.Millisecond)
		}
	}
	return born
}

// Gap returns the newest stretch of time that a group's copy lacks, after one that it has. Through is zero if it has yet to end.
func (c *Catalog) Gap(group int) (gap Span) {
	var end time.Time
	for _, ch := range c.Of(group) {
		if gap = (Span{From: end}); ch.Restorable() {
			gap.Through, end = ch.Bases[0].From, ch.Through
		}
	}
	if gap.From.IsZero() {
		return Span{}
	}
	return gap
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
}

// Plans returns one for each group that there was at a time.
//
// With the zero time, each group goes as far as its copy does. One that a split has made, and
// whose first copy is unfinished, goes back to its parent's state just before that split.
func (c *Catalog) Plans(until time.Time) (plans []Plan, _ error) {
	count := len(c.Groups)
	for !until.IsZero() && count > 1 && until.Before(c.Birth(count-1)) {
		count--
	}
	for group := range count {
		plan, ok := c.Plan(group, until)
		switch split := c.Map.SplitOf(group); {
		case ok:
		case split != nil && (until.IsZero() || until.Before(c.Birth(group))):
			plan = plans[split.Parent]
			plan.Split = cmp.Or(plan.Split, split.At)
		case until.IsZero():
			return nil, fmt.Errorf("the backup has yet to finish its first copy of group %d", group)
		default:
			return nil, fmt.Errorf("the backup cannot restore %s; it has %v", until.UTC().Format(TimeLayout), c.Times(Undamaged))
		}
		plans = append(plans, plan)
	}
	return plans, nil
}

// Plan returns that of one group, if its own copy has the time.
func (c *Catalog) Plan(group int, until time.Time) (Plan, bool) {
	for _, ch := range slices.Backward(c.Of(group)) {
		plan := Plan{Chain: ch, Until: until}
		for _, b := range slices.Backward(ch.Bases) {
			if !b.From.IsZero() && (until.IsZero() || !until.Before(b.From) && !until.After(ch.Through)) {
				plan.Bases = append(plan.Bases, b)
			}
		}
		if len(plan.Bases) > 0 {
			return plan, true
		}
	}
	return Plan{}, false
}
