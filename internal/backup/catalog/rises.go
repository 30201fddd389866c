package catalog

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// The date falls when the replicas' clocks are set back, so a time can come more than once in a log.
// A time then belongs to the first rise in which it really went by. If every rise leapt over it, it belongs to the shortest leap.
//
// A leap is a step of the date at which the lead changed: the clocks were set, or the cluster had lost count of the time.
// Any other step is time that went by in an idle log, though a catalog of 0.7.0 has those as leaps too.

const (
	// leastLeap is the shortest step of the date that counts as a leap.
	leastLeap = 10 * time.Second
	// maxLeaps bounds those that one rise remembers. It keeps the longest, and the newest.
	maxLeaps = 8
)

// A Rise is a stretch of a chain in which the date does not fall. It begins after the one before it.
type Rise struct {
	Last  vsr.Op `json:"last"`  // its last entry that has a date
	Dates Spans  `json:"dates"` // of its entries; leaps lie between them
}

func (r Rise) extent() Span { return Span{r.Dates[0].From, r.Dates[len(r.Dates)-1].Through} }

// noteRise takes the date of the chain's next entry, and whether the log lacks proof that the time since the last one went by.
func (ch *Chain) noteRise(op vsr.Op, date time.Time, doubted bool) {
	if n := len(ch.Rises); n == 0 || date.Before(ch.Rises[n-1].extent().Through) {
		ch.Rises = append(ch.Rises, Rise{op, Spans{{date, date}}})
		return
	}
	r := &ch.Rises[len(ch.Rises)-1]
	r.Last = op
	if last := &r.Dates[len(r.Dates)-1]; !doubted || date.Sub(last.Through) < leastLeap {
		last.Through = date
		return
	}
	if r.Dates = append(r.Dates, Span{date, date}); len(r.Dates) > maxLeaps+1 {
		shortest := slices.MinFunc(r.leaps()[:maxLeaps], func(a, b Span) int { return cmp.Compare(a.length(), b.length()) })
		r.Dates = r.Dates.With(shortest)
	}
}

func (r Rise) leaps() (leaps []Span) {
	for i := 1; i < len(r.Dates); i++ {
		leaps = append(leaps, Span{r.Dates[i-1].Through, r.Dates[i].From})
	}
	return leaps
}

// riseOf returns the index of the rise that has the entry which dates a base.
func (ch *Chain) riseOf(b Base) int { return ch.riseAt(max(b.Ready, b.DatedBy)) }

func (ch *Chain) riseAt(op vsr.Op) (rise int) {
	for rise < len(ch.Rises)-1 && ch.Rises[rise].Last < op {
		rise++
	}
	return rise
}

// wentBy returns the times that really went by in a rise.
func (ch *Chain) wentBy(rise int) Spans {
	r := ch.Rises[rise]
	if rise < len(ch.Rises)-1 {
		return r.Dates
	}
	return r.Dates.With(Span{r.extent().Through, ch.End()})
}

// lastRiseWith returns the index of the last rise in which a time really went by, or 0.
func (ch *Chain) lastRiseWith(at time.Time) int {
	for rise := range slices.Backward(ch.Rises) {
		if ch.wentBy(rise).Has(at) {
			return rise
		}
	}
	return 0
}

// fellInto reports that a rise began among some Undone times, and then came to one of them. Fast clocks had dated the end of those.
func (ch *Chain) fellInto(rise int, at time.Time) bool {
	first := ch.wentBy(rise)[0]
	return (Spans{first}).Has(at) && ch.Undone.Covers(Spans{{first.From, at}})
}

// noteJump keeps Jumped up to date, before noteRise. It takes the date of the chain's next entry, and by how much the lead fell at that entry.
//
// Clocks that are fast from a start on look like a long outage, so it doubts that too. A step forward is not doubted if it only undoes a fall.
func (ch *Chain) noteJump(date time.Time, forward time.Duration) {
	ch.Jumped = slices.DeleteFunc(slices.Clone(ch.Jumped), func(s Span) bool {
		return !date.After(s.Through) || date.Sub(s.Through) > s.length() // the date is back, or has gone on for so long that it would be
	})
	jump := Span{date.Add(-forward + time.Millisecond), date.Add(-time.Millisecond)}
	undoesFall := func(r Rise) bool { // unless that fall had itself corrected fast clocks
		return (Spans{jump}).Has(r.extent().Through) && ch.Reached().Has(r.extent().Through)
	}
	switch {
	case len(ch.Rises) == 0:
	case forward <= -leastLeap && date.Sub(ch.End()) >= leastLeap: // the cluster has lost count of the time
		ch.Jumped = ch.Jumped.With(Span{ch.End().Add(time.Millisecond), jump.Through})
	case forward >= leastLeap && !slices.ContainsFunc(ch.Rises[:len(ch.Rises)-1], undoesFall):
		ch.Jumped = ch.Jumped.With(jump)
	}
}

// Reached returns the times that the log is known to have come to. Any other may have come after the copy's end.
//
// Those after End went by before the date fell. But if it fell back into a leap, the clocks were ahead since that leap, and their dates are yet to come.
func (ch *Chain) Reached() Spans {
	reached := Spans{}.With(Span{always, ch.End()}).Without(ch.Jumped)
	for rise, r := range ch.Rises {
		for i, span := range r.Dates {
			fellBack := func(later Rise) bool { return Spans{r.leaps()[i-1]}.Has(later.extent().From) }
			if i > 0 && slices.ContainsFunc(ch.Rises[rise+1:], fellBack) {
				break
			}
			reached = reached.With(span)
		}
	}
	return reached
}

// A Window is the entries of one rise. A zero bound leaves that side open.
type Window struct{ First, Last vsr.Op }

func (ch *Chain) window(rise int) (w Window) {
	if rise > 0 {
		w.First = ch.Rises[rise-1].Last + 1
	}
	if rise < len(ch.Rises)-1 {
		w.Last = ch.Rises[rise].Last
	}
	return w
}

// owners has the times that belong to each rise. It is nil if the date has never fallen.
type owners []Spans

func (ch *Chain) owners() owners {
	if len(ch.Rises) < 2 {
		return nil
	}
	type claim struct {
		Span
		rise int
		leap time.Duration
	}
	// What went by before the chain began is not known, but it was no leap of a later rise.
	claims := []claim{{Span{always, ch.Rises[0].extent().From}, 0, 1}}
	for rise, r := range ch.Rises {
		for _, span := range ch.wentBy(rise) {
			claims = append(claims, claim{span, rise, 0})
		}
		for _, leap := range r.leaps() {
			claims = append(claims, claim{leap, rise, leap.length()})
			// Slow clocks were corrected here. Nothing shows when they had gone wrong, so the times between keep the state from before.
			for earlier, e := range slices.Backward(ch.Rises[:rise]) {
				if end := e.extent().Through; (Spans{leap}).Has(end) {
					claims = append(claims, claim{Span{end, leap.Through}, earlier, 1})
				}
			}
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.leap, b.leap) })
	owned := make(owners, len(ch.Rises))
	var taken Spans
	for _, c := range claims {
		for _, span := range (Spans{c.Span}).Without(taken) {
			owned[c.rise] = owned[c.rise].With(span)
		}
		taken = taken.With(c.Span)
	}
	return owned
}

// of returns the rise to which a time belongs.
func (o owners) of(at time.Time) int {
	return max(0, slices.IndexFunc(o, func(s Spans) bool { return s.Has(at) }))
}

// after returns those of some times that the log has after a base.
func (ch *Chain) after(o owners, b Base, among Spans) (times Spans) {
	all := Spans{}.With(Span{b.From, never}).Within(among)
	if o == nil {
		return all
	}
	for _, owned := range o[ch.riseOf(b):] {
		for _, span := range all.Within(owned) {
			times = times.With(span)
		}
	}
	return times
}

func (ch *Chain) untilEnd() Spans { return Spans{{Through: ch.End()}} }

// Lacked returns the times that a chain passes over, and cannot restore. Beside Undone, those are its leaps
// over times that a neighbouring chain has too, because the date fell in the gap between the two.
func (c *Catalog) Lacked(ch *Chain) Spans {
	lacked, chains := ch.Undone, c.Of(ch.Group)
	for i := 1; i < len(chains); i++ {
		before, after := chains[i-1], chains[i]
		if ch != before && ch != after || after.First <= before.Head || !after.Restorable() {
			continue
		}
		twice := Spans{}.With(Span{after.Bases[0].From, before.Through})
		for _, rise := range ch.Rises {
			for _, leap := range rise.leaps() {
				if inner := (Span{leap.From.Add(time.Millisecond), leap.Through.Add(-time.Millisecond)}); len(twice.Within(Spans{inner})) > 0 {
					lacked = lacked.With(inner)
				}
			}
		}
	}
	return lacked
}

// Unborn returns the times at which a restore has no such group, since its parent's log has yet to reach the split.
func (c *Catalog) Unborn(group int) Spans {
	g := &c.Groups[group]
	unborn := Spans{}.With(Span{always, c.Birth(group).Add(-time.Millisecond)})
	parent := c.Chain(g.BornIn)
	if g.BornAt == 0 || parent == nil {
		return unborn
	}
	split := parent.riseAt(g.BornAt)
	for rise, owned := range parent.owners() {
		if rise > split {
			unborn = unborn.Without(owned)
		}
		for i := 0; rise < split && i < len(owned); i++ {
			unborn = unborn.With(owned[i])
		}
	}
	return unborn
}

// RisesWith returns the first and last rises that a replay of some times must read. It is false if the chain no longer has one of them.
func (ch *Chain) RisesWith(wanted Span) (first, last Window, whole bool) {
	reached := ch.Reached()
	if wanted.Through.IsZero() {
		wanted.Through, reached = never, ch.untilEnd()
	}
	var needed []int
	for rise, owned := range ch.owners() {
		owns := len(owned.Within(Spans{wanted}).Within(reached)) > 0
		if ch.Rises[rise].Last >= ch.First && (owns || len(ch.Rises[rise].Dates.Within(Spans{wanted})) > 0) {
			needed = append(needed, rise)
		} else if owns && !wanted.From.IsZero() {
			return first, last, false
		}
	}
	if len(needed) == 0 {
		return first, last, true
	}
	return ch.window(needed[0]), ch.window(needed[len(needed)-1]), true
}

// LacksFalls reports that the chain's date may have fallen before its Rises were kept. A whole Rereading then finds them.
func (ch *Chain) LacksFalls() bool {
	for i := 1; i < len(ch.Leads) && !ch.Confirmed.Equal(always); i++ {
		if ch.Leads[i].Millis > ch.Leads[i-1].Millis {
			return true
		}
	}
	return false
}

// joinRises returns those of a whole reading, and then what a writer has noted of later entries.
func joinRises(read, noted []Rise) []Rise {
	if len(read) == 0 {
		return noted
	}
	joined, end := slices.Clone(read), read[len(read)-1].Last
	for i, r := range noted {
		switch last := &joined[len(joined)-1]; {
		case r.Last <= end:
		case i > 0 && noted[i-1].Last >= end:
			joined = append(joined, r)
		default:
			for _, span := range r.Dates {
				last.Dates = last.Dates.With(span)
			}
			last.Last = r.Last
		}
	}
	return joined
}
