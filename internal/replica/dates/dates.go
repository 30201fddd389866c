// Package dates keeps what the log says of the time: the date of each entry, the jumps of the clock, and which deadlines can be met.
package dates

import (
	"math"
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/lineage"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// From format 3 on, the clock in an entry's header counts real time, and does not
// follow wall clocks that are set. The date is that clock less a lead, which the
// primary logs when it changes. So a wrong date stretches no deadline, and can be put right.
const (
	// LeadTolerance is the largest change of the lead that is ignored.
	LeadTolerance = 250 * time.Millisecond
	// maxEras bounds the leads that are remembered. Records from before the oldest are dated by it.
	maxEras = 4096
)

// An era is the entries that have one lead.
type era struct {
	after wire.Commit   // the last commit number before it
	clock time.Duration // when it began
	lead  time.Duration
}

// A Clock tells the time of the entry that is being applied.
type Clock struct {
	entry    *apply.Entry
	lineage  *lineage.Table
	timing   timing
	calendar Calendar
}

// NewClock returns that of an empty log. It reads the lineage, to know whether the log has ever gone back in time.
func NewClock(entry *apply.Entry, past *lineage.Table) *Clock {
	return &Clock{entry: entry, lineage: past}
}

// A Calendar dates the entries that have been applied. It never changes, so any goroutine may read it.
type Calendar struct {
	eras  []era // oldest first; none while the lead has always been 0
	falls []wire.Commit
}

// Calendar returns the present one.
func (c *Clock) Calendar() Calendar { return c.calendar }

// Falls returns the commit numbers after which the date fell.
func (d *Calendar) Falls() []wire.Commit { return d.falls }

// LastEraBefore returns the commit number after which the last era began whose first date is before a time, in Unix nanoseconds.
func (d *Calendar) LastEraBefore(date int64) (after wire.Commit) {
	for _, e := range d.eras {
		if int64(e.clock-e.lead) < date {
			after = e.after
		}
	}
	return after
}

// Lead returns how far the clock in the entries' headers is ahead of the date.
func (c *Clock) Lead() time.Duration {
	if eras := c.calendar.eras; len(eras) > 0 {
		return eras[len(eras)-1].lead
	}
	return 0
}

// Date returns that of the entry being applied.
func (c *Clock) Date() time.Time { return c.entry.Clock.Add(-c.Lead()) }

// SetLead gives the lead from the running entry on.
func (c *Clock) SetLead(millis int64) {
	lead := time.Duration(millis) * time.Millisecond
	if (lead - c.Lead()).Abs() <= LeadTolerance {
		return
	}
	eras := c.calendar.eras
	if len(eras) == 0 {
		eras = []era{{}}
	}
	eras = append(slices.Clip(eras[max(0, len(eras)+1-maxEras):]), era{c.entry.Commit, time.Duration(c.entry.Clock.UnixNano()), lead})
	c.calendar.setEras(eras)
	c.entry.Fold(uint64(millis), uint64(c.entry.Commit))
}

func (d *Calendar) setEras(eras []era) {
	d.eras, d.falls = eras, nil
	for i := 1; i < len(eras); i++ {
		if e := eras[i]; e.lead > eras[i-1].lead {
			d.falls = append(d.falls, e.after)
		}
	}
}

// Earliest returns the oldest date that is remembered, in Unix nanoseconds, or 0. Every entry without a clock is from before it.
func (d *Calendar) Earliest() int64 {
	if len(d.eras) < 2 {
		return 0
	}
	return int64(d.eras[1].clock - d.eras[1].lead)
}

// Peak returns the latest date from which the date fell at or below a commit number, in Unix nanoseconds, or 0.
// A date that was ahead counts as what it should have been.
func (d *Calendar) Peak(through wire.Commit) (peak int64) {
	for i := 1; i < len(d.eras) && d.eras[i].after <= through; i++ {
		if e, before := d.eras[i], d.eras[i-1].lead; e.lead > before {
			peak = max(peak, int64(e.clock-max(before, d.eras[len(d.eras)-1].lead)))
		}
	}
	return peak
}

// Of returns an entry's date in Unix nanoseconds, or 0 if it has no clock.
func (d *Calendar) Of(e *vsr.Entry) int64 {
	clock := time.Duration(e.Clock) * time.Millisecond
	if len(d.eras) == 0 || clock == 0 {
		return int64(clock)
	}
	next := sort.Search(len(d.eras), func(i int) bool { return d.eras[i].after >= e.Last })
	return int64(max(0, clock-d.eras[max(next, 1)-1].lead))
}

// ErasSection is the eras.
//
//	| (after | clock | lead 8)... |
var ErasSection = checkpoint.Section[*Clock]{
	Name: "dates", Since: rule.ClockLead,
	Capture: func(c *Clock) checkpoint.Image {
		eras := c.calendar.eras
		if len(eras) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uint(uint64(len(eras)))
			for _, era := range eras {
				e.Uints(uint64(era.after), uint64(era.clock))
				e.Word(uint64(era.lead))
			}
		}}
	},
	Load: func(c *Clock, d *flat.Decoder) {
		var eras []era
		for range d.List("eras", maxEras) {
			eras = append(eras, era{wire.Commit(d.Uint()), time.Duration(checkpoint.Bounded(d)), time.Duration(d.Word())})
		}
		c.calendar.setEras(eras)
	},
}

// Second returns Date in Unix seconds, and never 0.
func (c *Clock) Second() uint32 {
	return uint32(min(max(1, (c.entry.Clock.UnixMilli()-c.Lead().Milliseconds())/1000), math.MaxUint32))
}
