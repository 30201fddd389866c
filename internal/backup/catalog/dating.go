package catalog

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Step is what a catalog needs to know of an entry.
type Step struct {
	vsr.Header
	Seam bool // a salvage began a new history with it
}

// StepOf returns that of an entry.
func StepOf(e *vsr.Entry) Step {
	_, seam := broker.BeginsHistory(e)
	return Step{e.Header, seam}
}

// date notes the time of a chain's next entry, and reports whether it has one.
func (c *Catalog) date(ch *Chain, h *Step) bool {
	date, dated := ch.Leads.Date(&h.Header)
	if !dated {
		return false
	}
	// A group that was put back to old disks has no seam. Its earlier chain then ends with an entry that this one lacks.
	endsBetween := func(earlier Chain) bool {
		return earlier.Group == ch.Group && earlier.Number < ch.Number && earlier.Through.After(ch.Through) && earlier.Through.Before(date)
	}
	if !ch.Through.IsZero() && (h.Seam || slices.ContainsFunc(c.Chains, endsBetween)) {
		ch.Undone = ch.Undone.With(Span{ch.Through.Add(time.Millisecond), date.Add(-time.Millisecond)})
	}
	forward := ch.Leads.Step(&h.Header)
	// A seam has its survivor's date, so the lost time lasts until the new history's first primary dates an entry.
	// A seam of 0.7.0 has a later date. If the count of the clock was kept, the lost time has ended with that.
	if ch.InSeam && !date.Equal(ch.Through) {
		before := ch.Through.Add(-time.Millisecond)
		followsAtOnce := !ch.Undone.Has(before) && slices.ContainsFunc(ch.Rises, func(r Rise) bool { return r.Dates.Has(before) })
		if ch.InSeam = false; forward != 0 || followsAtOnce {
			ch.Undone = ch.Undone.With(Span{ch.Through.Add(time.Millisecond), date.Add(-time.Millisecond)})
		}
	}
	ch.noteJump(date, forward)
	ch.noteRise(h.Op, date, forward.Abs() >= leastLeap || !wire.Format(h.Format).Has(rule.ClockLead))
	ch.InSeam, ch.Quiet = ch.InSeam || h.Seam, time.Time{}
	if ch.Through = date; ch.Confirmed.IsZero() {
		ch.Confirmed = date
	}
	return true
}

// A Rereading works out a chain's times again, from its entries. The catalogs of release 0.5.0 offer too many:
// they have no Undone, and take the entries of format 1 to be of 1970. A catalog of 0.6.0 does not say whether 0.5.0 began it, and has no Rises.
type Rereading struct {
	catalog *Catalog
	chain   *Chain
	read    Chain
}

// Reread begins a Rereading, which corrects the chain as it goes.
func (c *Catalog) Reread(ch *Chain) *Rereading {
	return &Rereading{c, ch, Chain{Number: ch.Number, Group: ch.Group, History: ch.History, Leads: ch.Leads}}
}

// Add takes the next entry that could be read.
func (r *Rereading) Add(h Step) {
	if h.Op != r.read.Head+1 {
		r.read.Through, r.read.InSeam = time.Time{}, false
	}
	undone, first := r.read.Undone, r.read.Through.IsZero()
	if r.read.Head = h.Op; !r.catalog.date(&r.read, &h) {
		return
	}
	if !slices.Equal(undone, r.read.Undone) {
		r.chain.Undone = r.chain.Undone.withAll(r.read.Undone)
	}
	for i := 0; first && i < len(r.chain.Bases); i++ {
		if b := r.chain.Bases[i]; b.From.UnixMilli() == 0 && h.Op >= b.Ready {
			r.chain.Bases[i].From = r.read.Through
		}
	}
}

// Through returns the time of the last entry that has one, or zero if none has since an entry was left out.
func (r *Rereading) Through() time.Time { return r.read.Through }

// always is the Confirmed of a chain whose times are all right.
var always = time.UnixMilli(0).UTC()

// Dates are what a Rereading of a whole chain has found.
type Dates struct {
	Chain   int       `json:"chain"`
	First   vsr.Op    `json:"first"`   // it has read from this entry
	Head    vsr.Op    `json:"head"`    // through this one
	Through time.Time `json:"through"` // which is of this time
	Undone  Spans     `json:"undone,omitempty"`
	Bases   []Base    `json:"bases"`
	Rises   []Rise    `json:"rises"`
}

// Finish follows the chain's last entry, if the Rereading began with its first. It gives the chain its Rises, and
// returns what a writer needs to confirm its times. It is false if they were confirmed before.
func (r *Rereading) Finish() (Dates, bool) {
	ch := r.chain
	if ch.Confirmed.Equal(always) {
		return Dates{}, false
	}
	ch.Rises = r.read.Rises
	return Dates{ch.Number, ch.First, ch.Head, ch.Through, ch.Undone, ch.Bases, ch.Rises}, true
}

// Confirm corrects a chain's times, and reports whether that is news.
func (c *Catalog) Confirm(d Dates) bool {
	ch := c.Chain(d.Chain)
	if ch == nil || ch.Confirmed.Equal(always) || ch.First < d.First || ch.Confirmed.IsZero() && ch.Head > d.Head || d.Through.Before(ch.Confirmed) || hasEmpty(d.Rises) {
		return false
	}
	for _, span := range d.Undone {
		ch.Undone = ch.Undone.With(span)
	}
	for _, b := range d.Bases {
		if i := slices.IndexFunc(ch.Bases, func(own Base) bool { return own.Op == b.Op }); i >= 0 && !b.From.IsZero() {
			ch.Bases[i].From = b.From
		}
	}
	ch.Confirmed, ch.Rises = always, joinRises(d.Rises, ch.Rises)
	return true
}

// An Offer is the times that a backup is known to restore.
type Offer struct {
	Times Spans
	// Unconfirmed says that it may have others, which only reading its log can show.
	Unconfirmed bool
}

// Offer returns the times that one of the catalog's methods, such as Times, gives without those that are not confirmed.
func (c *Catalog) Offer(of func(*Catalog) Spans) Offer {
	sure := c.Clone()
	for i := range sure.Chains {
		ch := &sure.Chains[i]
		ch.Undone = ch.Undone.With(Span{always, cmp.Or(ch.Confirmed, never).Add(-time.Millisecond)})
	}
	times := of(sure)
	return Offer{times, len(of(c).Without(times)) > 0}
}

func (o Offer) String() string {
	if o.Unconfirmed {
		return o.Times.String() + `, and perhaps times from before its upgrade, which "harrowgate backup verify" lists`
	}
	return o.Times.String()
}
