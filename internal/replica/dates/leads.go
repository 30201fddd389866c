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
	millis := int64(h.Clock)
	if next := sort.Search(len(l), func(i int) bool { return l[i].After >= h.Last }); len(l) > 0 {
		millis -= l[max(next, 1)-1].Millis
	}
	return time.UnixMilli(max(0, millis)).UTC(), h.Kind == vsr.KindBatch && h.Numbers > 0 && h.Clock > 0
}
