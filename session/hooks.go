package session

import "corvale.example/harrowgate/internal/base/tablehook"

// hooks is a Table with the methods that only Harrowgate's own broker needs.
type hooks Table

func init() { tablehook.Of = func(table any) tablehook.Hooks { return (*hooks)(table.(*Table)) } }

func (h *hooks) UseFirstRules() {
	limits := h.limits
	*h = hooks{}
	_ = (*Table)(h).SetLimits(limits) // New has checked them
}

func (h *hooks) Upgrade() {
	if !h.upgraded {
		h.upgraded, h.upgradedAt = true, h.clock
		(*Table)(h).fold(uint64(h.commit), uint64(h.clock))
	}
}

func (h *hooks) Revise() {
	if !h.revised {
		h.revised, h.revisedAt = true, h.logTime
	}
}

func (h *hooks) CompactSnapshots() { h.compact = true }

func (h *hooks) KeepStranded() { h.strands = true }

func (h *hooks) BeLean() {
	h.lean = true
	(*Table)(h).expireTimed()
}

func (h *hooks) BeExact() { h.exact = true }

func (h *hooks) SnapshotOnce() tablehook.Snapshot {
	s := (*Table)(h).Snapshot()
	s.once = true
	return s
}

// Upgrade gives the rules of version 2 to a table that was loaded from a snapshot of version 1.
//
// Deprecated: a table from New has them already.
func (t *Table) Upgrade() { (*hooks)(t).Upgrade() }
