package healing

import "slices"

// hasLeft reports whether another machine has followed a seat of the member's.
func (m Member) hasLeft(seat Key) bool { return max(m.Arrived, m.RevokedBefore) > seat.Since }

// IsDeciding reports whether a step of a rebuild is on its way through the log.
func (h *Healer) IsDeciding() bool { return h.deciding }

// FormerHolders names the spares whose turn is over for good, as far as this group can tell: each that was removed, and
// each whose seat in this group has been followed by another machine, lineup or history. The primary revokes those names.
func (h *Healer) FormerHolders() (names []string) {
	if len(h.Facts().Spares) == 0 {
		return nil
	}
	v := h.log.View()
	isOver := func(seat Key) bool {
		switch {
		case seat.Group != h.config.Group:
			return false
		case seat.History != h.config.History:
			return h.isEarlier(seat.History)
		case seat.Lineup != h.config.Lineup:
			return seat.Lineup < h.config.Lineup
		}
		return slices.ContainsFunc(v.Members, func(m Member) bool { return m.Name == seat.Replica && m.hasLeft(seat) })
	}
	for _, s := range h.facts.Spares {
		if v.Leads && (s.Removed || s.Seated != nil && isOver(*s.Seated)) {
			names = append(names, s.Name)
		}
	}
	return names
}

func (h *Healer) isEarlier(history string) bool {
	return h.config.IsEarlier != nil && h.config.IsEarlier(history)
}
