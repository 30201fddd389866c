package catalog

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// Damage is a part of a chain that has been found missing or unreadable.
type Damage struct {
	Chain int `json:"chain"`
	// It is the entries from First through Last, or with Base the checkpoint at Last.
	First vsr.Op `json:"first"`
	Last  vsr.Op `json:"last"`
	Base  bool   `json:"base,omitempty"`
	// Sound is the last time whose entries all come before these.
	Sound time.Time `json:"sound,omitzero"`
	By    Check     `json:"by"`
}

// A Check is a way to find Damage.
type Check string

// The checks.
const (
	ByListing Check = "listing" // a writer lists the objects
	ByReading Check = "reading" // "backup verify" reads them
)

// Concerns reports whether the catalog lists what is damaged. It does not once that has been pruned.
func (c *Catalog) Concerns(d Damage) bool {
	ch := c.Chain(d.Chain)
	return ch != nil && (d.Base && ch.HasBase(d.Last) || !d.Base && d.Last >= ch.First)
}

// SetDamage replaces what one check has found, and reports whether that is news.
func (c *Catalog) SetDamage(by Check, found []Damage) (changed bool) {
	for i := range c.Chains {
		ch := &c.Chains[i]
		others := slices.DeleteFunc(slices.Clone(ch.Damage), func(d Damage) bool { return d.By == by })
		old := slices.DeleteFunc(slices.Clone(ch.Damage), func(d Damage) bool { return d.By != by })
		own := slices.DeleteFunc(slices.Clone(found), func(d Damage) bool { return d.Chain != ch.Number || !c.Concerns(d) })
		if !slices.EqualFunc(old, own, func(a, b Damage) bool { return a.First == b.First && a.Last == b.Last && a.Base == b.Base }) {
			ch.Damage, changed = slices.Concat(others, own), true
		}
	}
	return changed
}

// reach returns until when a restore from a base meets no known damage, and whether that is for good.
func (ch *Chain) reach(b Base) (until time.Time, whole bool) {
	until, whole = ch.End(), true
	for _, d := range ch.Damage {
		switch {
		case d.Base && d.Last != b.Op, !d.Base && d.Last < b.Needs:
		case d.Base || d.First <= b.Ready:
			return time.Time{}, false
		case d.Sound.Before(until):
			until, whole = d.Sound, false
		default:
			whole = false
		}
	}
	return until, whole
}

func (ch *Chain) lacksCheckpoint(b Base) bool {
	return slices.ContainsFunc(ch.Damage, func(d Damage) bool { return d.Base && d.Last == b.Op })
}

// Spoilt reports that the group needs a new chain, since a restore or a standby could not get past this one's damage.
func (ch *Chain) Spoilt() bool {
	inLog := slices.ContainsFunc(ch.Damage, func(d Damage) bool { return !d.Base })
	hasSoundBase := slices.ContainsFunc(ch.Bases, func(b Base) bool { _, whole := ch.reach(b); return whole })
	return inLog || len(ch.Damage) > 0 && !hasSoundBase
}
