package catalog

import (
	"slices"
	"time"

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
	ch.Through = date
	return true
}

// A Rereading works out a chain's times again, from its entries. The catalogs of release 0.5.0 offer too many:
// they have no Undone, and take the entries of format 1 to be of 1970.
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
		r.read.Through = time.Time{}
	}
	undone, first := len(r.read.Undone), r.read.Through.IsZero()
	if r.read.Head = h.Op; !r.catalog.date(&r.read, &h) {
		return
	}
	if len(r.read.Undone) > undone {
		r.chain.Undone = r.chain.Undone.With(r.read.Undone[undone])
	}
	for i := 0; first && i < len(r.chain.Bases); i++ {
		if b := r.chain.Bases[i]; b.From.UnixMilli() == 0 && h.Op >= b.Ready {
			r.chain.Bases[i].From = r.read.Through
		}
	}
}

// Through returns the time of the last entry that has one, or zero if none has since an entry was left out.
func (r *Rereading) Through() time.Time { return r.read.Through }
