package session

import "corvale.example/harrowgate/internal/base/tablehook"

// hooks is a Table with the methods that only Harrowgate's own broker needs.
type hooks Table

func init() { tablehook.Of = func(table any) tablehook.Hooks { return (*hooks)(table.(*Table)) } }

func (t *hooks) UseFirstRules() {
	limits := t.limits
	*t = hooks{}
	_ = (*Table)(t).SetLimits(limits) // New has checked them
}

func (t *hooks) Upgrade() {
	if !t.upgraded {
		t.upgraded, t.upgradedAt = true, t.clock
		(*Table)(t).fold(uint64(t.commit), uint64(t.clock))
	}
}

// Upgrade gives today's rules to a table that was loaded from a snapshot of version 1.
//
// Deprecated: a table from New has them already.
func (t *Table) Upgrade() { (*hooks)(t).Upgrade() }
