package dates

import (
	"sort"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Leads lets a program date a log's entries without the state. It is in order of After.
type Leads []LeadAfter

// A LeadAfter is the lead of the entries that follow a commit number.
type LeadAfter struct {
	After  wire.Commit `json:"after"`
	Millis int64       `json:"ms"`
}

// Leads returns those of the entries that have been applied.
func (c *Clock) Leads() (leads Leads) {
	for _, e := range c.calendar.eras {
		leads = append(leads, LeadAfter{e.after, e.lead.Milliseconds()})
	}
	return leads
}

// Date returns the time of an entry's records. It reports false for an entry that has no place in their order, and for one of format 1, which has no time.
func (l Leads) Date(h *vsr.Header) (time.Time, bool) {
	return time.UnixMilli(max(0, int64(h.Clock)-l.millisAt(h.Last))).UTC(), h.Kind == vsr.KindBatch && h.Numbers > 0 && h.Clock > 0
}

// Step returns by how much an entry lessens the lead, which is how far the date moves forward against the clock.
func (l Leads) Step(h *vsr.Header) time.Duration {
	return time.Duration(l.millisAt(h.Last-wire.Commit(h.Numbers))-l.millisAt(h.Last)) * time.Millisecond
}

func (l Leads) millisAt(commit wire.Commit) int64 {
	if len(l) == 0 {
		return 0
	}
	next := sort.Search(len(l), func(i int) bool { return l[i].After >= commit })
	return l[max(next, 1)-1].Millis
}
