package hub

import (
	"time"

	"corvale.example/harrowgate/internal/base/procs"
)

const (
	// A door that has had input waiting for behindAfter without a break is behind.
	behindAfter = 4 * time.Millisecond
	// behindFor is how long the edge then counts as behind. It bridges the door's turns.
	behindFor = 20 * time.Millisecond
	// After raiseAfter the edge needs more processors. One clears a shorter backlog, such as a pause of the machine leaves.
	raiseAfter = 20 * time.Millisecond
)

// A Lag follows whether one door's reader keeps up.
type Lag struct {
	Hub   *Hub
	since time.Time // the start of the turns that have all left input waiting
}

// Turn takes a turn of reading that began at the given time, and whether it left none waiting.
func (l *Lag) Turn(began time.Time, drained bool) {
	switch {
	case drained:
		l.since = time.Time{}
	case l.since.IsZero():
		l.since = began
	case began.Sub(l.since) >= behindAfter:
		if l.markBehind(); began.Sub(l.since) >= raiseAfter {
			procs.Raise()
		}
	}
}

// Rested takes the end of a rest that was to last until due. Input waits for as long as
// the reader is kept from a processor, though it may then be read in a single turn.
func (l *Lag) Rested(due, now time.Time) {
	if now.Sub(due) >= behindAfter {
		l.markBehind()
	}
}

func (l *Lag) markBehind() { l.Hub.behindUntil.Store(int64(started.Elapsed() + behindFor)) }

// Behind reports that requests are waiting for the edge's processors. It needs no lock.
func (h *Hub) Behind() bool { return int64(started.Elapsed()) < h.behindUntil.Load() }
