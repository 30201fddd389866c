package catalog

import (
	"slices"
	"time"
)

// Prune takes out what no restore of the last so much time needs. With 0 it keeps every time, and only thins the bases.
//
// That time is counted back from the end of the slowest group's copy, or from now if that is earlier.
// So a backup whose cluster is lost never ages, and one wrong clock deletes nothing.
func (c *Catalog) Prune(keep time.Duration, now time.Time) {
	for i := range c.Chains {
		c.Chains[i].thin()
	}
	plans, err := c.Plans(time.Time{})
	if keep == 0 || err != nil {
		return
	}
	for _, plan := range plans {
		if plan.Chain.Through.Before(now) {
			now = plan.Chain.Through
		}
	}
	oldest := slices.Repeat([]time.Time{now.Add(-keep)}, len(c.Groups))
	for _, plan := range plans { // that of a split's child may begin far back in its parent's chain
		if group, from := plan.Chain.Group, plan.Bases[0].From; from.Before(oldest[group]) {
			oldest[group] = from
		}
	}
	for group := range c.Groups {
		c.dropBefore(group, oldest[group])
	}
}

// dropBefore keeps a group's last base from before a time, and all that a later time needs.
func (c *Catalog) dropBefore(group int, oldest time.Time) {
	covered := -1 // the newest chain with such a base
	for _, ch := range c.restorableOf(group) {
		for i, b := range slices.Backward(ch.Bases) {
			if !b.From.IsZero() && !b.From.After(oldest) && !ch.lacksCheckpoint(b) && !ch.neededBefore(i, oldest) {
				if c.Map.SplitOf(group) != nil {
					c.Groups[group].Predates = true
				}
				ch.Bases, ch.First, covered = ch.Bases[i:], b.Needs, ch.Number
				for len(ch.Rises) > 1 && ch.Rises[0].Last < ch.First && ch.Rises[0].extent().Through.Before(b.From) {
					ch.Rises = ch.Rises[1:]
				}
				break
			}
		}
	}
	c.Chains = slices.DeleteFunc(c.Chains, func(ch Chain) bool {
		dropped := ch.Group == group && ch.Number < covered && ch.End().Before(oldest)
		if dropped && len(c.Groups[group].Archive.Claims) > 0 {
			c.Pruned = append(slices.Clip(c.Pruned[max(0, len(c.Pruned)+1-maxPruned):]), PrunedChain{ch.Number, ch.History})
		}
		return dropped
	})
}

// neededBefore reports whether only the bases before one have some time from the oldest on, as they do if slow clocks dated that one.
func (ch *Chain) neededBefore(base int, oldest time.Time) bool {
	o := ch.owners()
	if o == nil {
		return false
	}
	lacked := Spans{{oldest, never}}.Without(ch.after(o, ch.Bases[base], ch.untilEnd()))
	return slices.ContainsFunc(ch.Bases[:base], func(b Base) bool { return len(ch.after(o, b, ch.untilEnd()).Within(lacked)) > 0 })
}

// thin drops a base whose neighbours are close together for their age. It keeps the first of each rise, the last two, and all of a damaged chain.
func (ch *Chain) thin() {
	for i := len(ch.Bases) - 3; i > 0 && len(ch.Damage) == 0; i-- {
		before, after := ch.Bases[i-1].From, ch.Bases[i+1].From
		if ch.riseOf(ch.Bases[i-1]) == ch.riseOf(ch.Bases[i]) && after.Sub(before) <= min(baseSpacing, ch.Through.Sub(after)/2) {
			ch.Bases = slices.Delete(ch.Bases, i, i+1)
		}
	}
}

// HasPruned reports whether the catalog has ceased to list a base or entries that an earlier one did.
func (c *Catalog) HasPruned(earlier *Catalog) bool {
	return slices.ContainsFunc(earlier.Chains, func(was Chain) bool {
		ch := c.Chain(was.Number)
		return ch == nil || ch.First > was.First || slices.ContainsFunc(was.Bases, func(b Base) bool { return !ch.HasBase(b.Op) })
	})
}

// IsGarbage reports whether an object may be deleted, once this catalog has been stored. It spares those
// that a later catalog of the same writer could come to list, and any whose name is not a backup's.
func (k Keeper) IsGarbage(name string) bool {
	c := k.Catalog
	if p, ok := ParsePiece(name); ok {
		return k.KeepsThrough(p) == 0
	}
	if chain, b, ok := parsePart(name); ok {
		ch := c.Chain(chain)
		if ch == nil {
			return chain < c.NextChain
		}
		listed := slices.ContainsFunc(ch.Bases, func(other Base) bool { return other.Op == b.Op && other.ID == b.ID })
		return !listed && (ch != c.Newest(ch.Group) || len(ch.Bases) > 0 && b.Op <= ch.Bases[len(ch.Bases)-1].Op)
	}
	if group, number, ok := parseNumbered(revokedFormat, name); ok {
		return group < len(c.Groups) && number < c.Groups[group].Revoked
	}
	group, number, ok := parseNumbered(factsFormat, name)
	return ok && group < len(c.Groups) && number < c.Groups[group].Facts-1 // a reader may still want the one before
}
