package healing

import "slices"

// Status is what a group's primary says of healing.
type Status struct {
	AfterMS int64         `json:"after_ms"`
	Spares  []SpareStatus `json:"spares"`           // those that are available
	Pauses  []Pause       `json:"pauses,omitempty"` // those in force
	Rebuild *Rebuild      `json:"rebuild,omitempty"`
	Waits   []Wait        `json:"waits,omitempty"`
	// Ended has each replica's latest seat, if that has taken over or was called off. It leaves out one that
	// a move or a replacement has followed, since the replica may be back on the host that was lost.
	Ended []Seat `json:"ended,omitempty"`
}

// A Rebuild is one that is under way.
type Rebuild struct {
	Seat
	Doing string `json:"doing"`
}

// The values of SpareStatus.State.
const (
	Free        = "free"
	Held        = "held"
	Unfit       = "unfit"
	Unreachable = "unreachable"
	Unasked     = "unasked" // the primary is new, or the spare is
)

// A SpareStatus is what a spare last told the primary.
type SpareStatus struct {
	Name   string `json:"name"`
	Host   string `json:"host"`
	Site   string `json:"site,omitempty"`
	State  string `json:"state"`
	Detail string `json:"detail,omitempty"` // the replica for which it is held, or why it is unfit or unreachable
}

// Counts are the decisions that a process has logged as the primary.
type Counts struct {
	Begun     uint64 `json:"begun"`
	Seated    uint64 `json:"seated"`
	CalledOff uint64 `json:"called_off"`
}

// Counts returns them.
func (h *Healer) Counts() Counts { return h.counts }

func (c *Counts) add(stage Stage) {
	switch stage {
	case Copying:
		c.Begun++
	case Seated:
		c.Seated++
	case CalledOff:
		c.CalledOff++
	}
}

// Status is as of the last tick. It is nil unless the replica leads, and a spare has been enrolled and not removed.
func (h *Healer) Status() *Status {
	f := h.Facts()
	if !slices.ContainsFunc(f.Spares, func(s Spare) bool { return !s.Removed }) {
		return nil
	}
	v, s := h.log.View(), h.status
	if !v.Leads {
		return nil
	}
	if r := s.Rebuild; r != nil && h.Seat(r.Replica) != r.Seat {
		s.Rebuild = nil // it has ended since
	}
	s.AfterMS, s.Spares = f.After.Milliseconds(), []SpareStatus{}
	s.Pauses = slices.DeleteFunc(slices.Clone(f.Pauses), func(p Pause) bool { return !p.InForce(v.Date) })
	for _, spare := range f.Spares {
		if spare.Available() {
			state, detail := h.contacts[spare.Name].describe()
			s.Spares = append(s.Spares, SpareStatus{spare.Name, spare.Host, f.Sites[spare.Host], state, detail})
		}
	}
	for _, m := range v.Members {
		if seat := h.Seat(m.Name); (seat.Stage == Seated || seat.Stage == CalledOff) && !m.hasLeft(seat.Key) && !m.Moving {
			s.Ended = append(s.Ended, seat)
		}
	}
	return &s
}

func (c *contact) describe() (state, detail string) {
	switch {
	case c == nil || c.answer == nil && c.failure == nil:
		return Unasked, ""
	case c.failure != nil:
		return Unreachable, c.failure.Error()
	case c.answer.Holds != nil:
		return Held, c.answer.Holds.Replica
	case c.answer.Unfit != "":
		return Unfit, c.answer.Unfit
	}
	return Free, ""
}
