package broker

import (
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// From format 3 on, the clock in an entry's header counts real time, and does not
// follow wall clocks that are set. The date is that clock less a lead, which the
// primary logs when it changes. So a wrong date stretches no deadline, and can be put right.
const (
	kindLead wire.Kind = 60 // | lead in milliseconds 8 |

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

// The slices of dates are never changed, only replaced.
type dates struct {
	timing timing
	eras   []era // oldest first; none while the lead has always been 0
	falls  []wire.Commit
}

// AppendLead appends the command that gives the lead from its own entry on. It needs format 3.
func AppendLead(dst []byte, lead time.Duration) []byte {
	return (&wire.Command{Kind: kindLead, Body: le.AppendUint64(nil, uint64(lead.Milliseconds()))}).Append(dst)
}

// Lead returns how far the clock in the entries' headers is ahead of the date.
func (b *Broker) Lead() time.Duration {
	if eras := b.dates.eras; len(eras) > 0 {
		return eras[len(eras)-1].lead
	}
	return 0
}

// date returns that of the entry being applied.
func (b *Broker) date() time.Time { return b.entry.Clock.Add(-b.Lead()) }

func (b *Broker) setLead(millis int64) {
	lead := time.Duration(millis) * time.Millisecond
	if (lead - b.Lead()).Abs() <= LeadTolerance {
		return
	}
	eras := b.dates.eras
	if len(eras) == 0 {
		eras = []era{{}}
	}
	eras = append(slices.Clip(eras[max(0, len(eras)+1-maxEras):]), era{b.entry.Commit, time.Duration(b.entry.Clock.UnixNano()), lead})
	b.dates.setEras(eras)
	b.entry.Fold(uint64(millis), uint64(b.entry.Commit))
}

func (d *dates) setEras(eras []era) {
	d.eras, d.falls = eras, nil
	for i := 1; i < len(eras); i++ {
		if e := eras[i]; e.lead > eras[i-1].lead {
			d.falls = append(d.falls, e.after)
		}
	}
}

// earliest returns the oldest date that is remembered, in Unix nanoseconds, or 0. Every entry without a clock is from before it.
func (d *dates) earliest() int64 {
	if len(d.eras) < 2 {
		return 0
	}
	return int64(d.eras[1].clock - d.eras[1].lead)
}

// peak returns the latest date from which the date fell at or below a commit number, in Unix nanoseconds, or 0.
// A date that was ahead counts as what it should have been.
func (d *dates) peak(through wire.Commit) (peak int64) {
	for i := 1; i < len(d.eras) && d.eras[i].after <= through; i++ {
		if e, before := d.eras[i], d.eras[i-1].lead; e.lead > before {
			peak = max(peak, int64(e.clock-max(before, d.eras[len(d.eras)-1].lead)))
		}
	}
	return peak
}

// of returns an entry's date in Unix nanoseconds, or 0 if it has no clock.
func (d *dates) of(e *vsr.Entry) int64 {
	clock := time.Duration(e.Clock) * time.Millisecond
	if len(d.eras) == 0 || clock == 0 {
		return int64(clock)
	}
	next := sort.Search(len(d.eras), func(i int) bool { return d.eras[i].after >= e.Last })
	return int64(max(0, clock-d.eras[max(next, 1)-1].lead))
}

// datesSection is the eras.
//
//	| (after | clock | lead 8)... |
var datesSection = section{
	Name: "dates", Since: wire.Format3,
	Capture: func(b *Broker) checkpoint.Image {
		eras := b.dates.eras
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
	Load: func(b *Broker, d *flat.Decoder) {
		var eras []era
		for range d.List("eras", maxEras) {
			eras = append(eras, era{wire.Commit(d.Uint()), time.Duration(checkpoint.Bounded(d)), time.Duration(d.Word())})
		}
		b.dates.setEras(eras)
	},
}
