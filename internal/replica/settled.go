package replica

import (
	"errors"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A record is dated when the primary logs it, and may be committed any time later. So a reader of a
// stretch of time cannot tell from the end of the log that the stretch is complete.

var errUnsettled = errors.New("only the primary can tell whether more records of that time will be committed")

// A Settling is a date before which every record will have been committed, once Node.Settled says so.
type Settling struct {
	Date time.Time

	term *term // nil if the applied log shows it
	head vsr.Op
	beat uint64
}

// Settle begins to find out whether the records before a date have all been committed. The
// result's date is earlier than that one only if the cluster's date has not yet passed it by enough.
func (n *Node) Settle(before time.Time) (Settling, error) {
	if last := time.Unix(0, int64(n.applied.dates.last)); !last.Before(before) {
		return Settling{Date: last}, nil
	}
	now := n.clock.Now().Clock
	if n.term == nil || now == 0 {
		return Settling{}, errUnsettled
	}
	// The next entry has one of these leads. The next primary's date may be a little behind this one's.
	date := now - max(n.term.stamps.logged.Lead, n.clock.OverDate()) - 2*broker.LeadTolerance
	return Settling{time.Unix(0, int64(date)), n.term, n.vsr.Head().Op, n.vsr.AskForBeats()}, nil
}

// Settled reports whether the primary still led after Settle, and has applied all that it had logged by then.
func (n *Node) Settled(s Settling) (bool, error) {
	if s.term != nil && s.term != n.term {
		return false, errUnsettled
	}
	return s.term == nil || n.vsr.LedAt(s.beat) && n.applied.op >= s.head, nil
}
