package catalog

import (
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Once a cluster has an archive, the store has the only copy of some records. One rule says what may be deleted:
//
//	An object with entries, or with a volume's pages, stays while its chain has them, or while something claims them.
//
// A group's live state claims its archive, a base claims that of the states which can be restored
// from it, and a Hold claims that of another cluster. So --keep bounds restores, and never unread records.
//
// A claim names entries, and no store. So every backup of a cluster keeps its own volumes of the archived entries, and is whole by itself.

// Claimed is what a group's state needs of this store, from one op on.
type Claimed struct {
	Applied vsr.Op          `json:"applied"`
	Claims  archived.Claims `json:"claims"`
}

// A Hold is the contents of an object under HoldPrefix. A cluster that was made from this one stores it, since it shares the archive.
type Hold struct {
	Cluster string          `json:"cluster"`
	Claims  archived.Claims `json:"claims"`
}

// Claim notes what a group needs from an op of its newest chain's log on, and reports whether that is news.
// No volume may be offered to the group until a stored catalog has its claims.
func (g *Group) Claim(applied vsr.Op, claims archived.Claims) (changed bool) {
	if changed = !slices.Equal(g.Archive.Claims, claims); changed {
		g.Archive = Claimed{applied, claims}
	}
	return changed
}

// Bound returns the entries of all groups for which this store has been given volumes.
func (c *Catalog) Bound() (bound archived.Claims) {
	for i := range c.Groups {
		bound = append(bound, c.Groups[i].Bound...)
	}
	return bound
}

// shareHistory reports whether two groups' logs agree wherever a claim of one names the other. After a split they do, until either is salvaged.
// A salvaged parent may give new entries the ops of those that its child has inherited.
func (c *Catalog) shareHistory(a, b int) bool {
	first, second := c.Newest(a), c.Newest(b)
	return a == b || first != nil && second != nil && first.History == second.History
}

// BoundFor returns the entries of one group's log for which this store has been given volumes, by that group or by the ancestor that wrote them.
func (c *Catalog) BoundFor(group int) archived.Claims {
	bound := c.Groups[group].Bound
	for writer := range group {
		if c.shareHistory(writer, group) {
			bound = bound.With(c.Groups[writer].Bound.Within(archived.Claim{Group: writer, First: 1})...)
		}
	}
	return bound
}

// Bind notes that the store has been given volumes of some entries of a group's log, and reports whether that is news.
func (c *Catalog) Bind(group int, entries ...archived.Claim) (changed bool) {
	for _, news := range archived.Claims(entries).Without(c.BoundFor(group)...) {
		if changed = true; news.Group < len(c.Groups) && c.shareHistory(news.Group, group) {
			c.Groups[news.Group].Bound = c.Groups[news.Group].Bound.With(news)
		}
		c.Groups[group].Bound = c.Groups[group].Bound.With(news)
	}
	return changed
}

// Unbind notes that a group has given up entries whose volumes the store has lost, and reports whether that is news.
// They are then owed to nobody, and ForgoReleased finds the times that are whole without them.
func (c *Catalog) Unbind(group int, entries archived.Claims) (changed bool) {
	for other := range c.Groups {
		if g := &c.Groups[other]; len(entries) > 0 && c.shareHistory(other, group) && len(g.Bound.Within(entries...)) > 0 {
			g.Bound, changed = g.Bound.Without(entries...), true
		}
	}
	return changed
}

// Inherit has a group remember which of its claims its ancestors' volumes meet, so that their salvage costs it no copying. It reports whether that is news.
func (c *Catalog) Inherit(group int) (changed bool) {
	g := &c.Groups[group]
	news := c.BoundFor(group).Within(g.Archive.Claims...).Without(g.Bound...)
	if len(news) > 0 {
		g.Bound = g.Bound.With(news...)
	}
	return len(news) > 0
}

// NoteArchived takes the entries that a group reads from the archive, and reports whether that is news.
func (c *Catalog) NoteArchived(entries archived.Claims) (changed bool) {
	for _, claim := range entries {
		if g := claim.Group; g < len(c.Groups) && len(archived.Claims{claim}.Without(c.Groups[g].Archived...)) > 0 {
			c.Groups[g].Archived, changed = c.Groups[g].Archived.With(claim), true
		}
	}
	return changed
}

// Owed returns the entries whose volumes the store was given, and which some state or hold may read from those.
func (c *Catalog) Owed(holds ...Hold) (owed archived.Claims) {
	for i := range c.Groups {
		owed = append(owed, c.Groups[i].Archived...)
	}
	for i := range c.Chains {
		for _, b := range c.Chains[i].Bases {
			owed = append(owed, b.Archived...)
		}
	}
	for _, h := range holds {
		owed = append(owed, h.Claims...)
	}
	return owed.Within(c.Bound()...).Within(c.Keeper(holds...).kept()...)
}

// ForgetPruned forgets the volumes of the entries that nothing keeps.
func (c *Catalog) ForgetPruned(holds ...Hold) {
	kept := c.Keeper(holds...).kept()
	for i := range c.Groups {
		g := &c.Groups[i]
		g.Bound, g.Archived = g.Bound.Within(kept...), g.Archived.Within(kept...)
	}
}

// ForgoReleased takes the entries that the state at the end of a group's newest chain reads from the archive. Any others
// that a base lacks can be copied no more, so only its later times will be whole. It reports whether there were any.
func (c *Catalog) ForgoReleased(group int, still archived.Claims) (changed bool) {
	ch := c.Newest(group)
	for i := range ch.Bases {
		if b := &ch.Bases[i]; b.Ready <= ch.Head && len(b.Archived.Without(c.BoundFor(group)...).Without(still...)) > 0 {
			b.Archived, b.WholeFrom, changed = b.Archived.Within(still...), ch.Through, true
		}
	}
	return changed
}

// WholeTimes returns a catalog in which a base has only the times for which the store has every archived record.
// It takes the entries that have sound volumes, and for those that have lost theirs, the time through which no state had archived them.
func (c *Catalog) WholeTimes(sound archived.Claims, lost map[archived.Claim]time.Time) *Catalog {
	whole := c.Clone()
	for i := range whole.Chains {
		for j := range whole.Chains[i].Bases {
			b, group := &whole.Chains[i].Bases[j], whole.Chains[i].Group
			has := sound
			if whole.Chains[i].History == c.Newest(group).History { // names do not tell the volumes of two histories apart
				has = sound.Within(c.BoundFor(group)...)
			}
			if len(b.Archived.Without(has...)) > 0 {
				b.lacking = Spans{{always, never}}
			}
			b.lacking = b.lacking.With(Span{always, b.WholeFrom.Add(-time.Millisecond)})
			for stretch, through := range lost {
				if stretch.Last >= b.Needs && (stretch.Group == group || len(b.Claims.Within(stretch)) > 0) {
					b.lacking = b.lacking.With(Span{through.Add(time.Millisecond), never})
				}
			}
		}
	}
	return whole
}

// ArchiveOf returns all the entries that a state of a plan may read from the archive, or none if the cluster has never had one.
func (c *Catalog) ArchiveOf(plan Plan) (claims archived.Claims) {
	logged := archived.Claim{Group: plan.Chain.Group, First: plan.Chain.Head + 1}
	for _, b := range plan.Bases {
		claims, logged.First = claims.With(b.Claims...), min(logged.First, b.Needs)
	}
	if len(claims) == 0 && !slices.ContainsFunc(c.Groups, func(g Group) bool { return len(g.Archived) > 0 }) {
		return nil
	}
	return claims.With(logged).Before(plan.Chain.Head + 1)
}

// A Keeper applies the rule to one stored catalog.
type Keeper struct {
	*Catalog
	claims archived.Claims
}

// Keeper takes the holds that the store had after this catalog was stored.
func (c *Catalog) Keeper(holds ...Hold) Keeper {
	k := Keeper{Catalog: c}
	for _, g := range c.Groups {
		k.claims = append(k.claims, g.Archive.Claims...)
	}
	for i := range c.Chains {
		for _, b := range c.Chains[i].Bases {
			k.claims = append(k.claims, b.Claims...)
		}
	}
	for _, h := range holds {
		k.claims = append(k.claims, h.Claims...)
	}
	return k
}

// KeepsThrough returns 0 if an object may be deleted. Otherwise it returns an op through which the later ones of its chain stay too.
func (k Keeper) KeepsThrough(p Piece) (through vsr.Op) {
	if ch := k.Chain(p.Chain); p.Chain >= k.NextChain || ch != nil && p.Last >= ch.First || p.Group >= len(k.Groups) {
		return math.MaxUint64
	}
	for _, claim := range k.claims {
		if p.Tag != 0 && p.Group == claim.Group && p.Last >= claim.First && p.First <= claim.End() {
			through = max(through, claim.End())
		}
	}
	return through
}

// Claimed reports whether some claim keeps an object, whether or not its chain does.
func (k Keeper) Claimed(p Piece) bool {
	p.Chain = -1
	return p.Group < len(k.Groups) && k.KeepsThrough(p) != 0
}

// kept returns the entries that a claim or a chain keeps.
func (k Keeper) kept() archived.Claims {
	kept := slices.Clone(k.claims)
	for i := range k.Chains {
		kept = append(kept, archived.Claim{Group: k.Chains[i].Group, First: k.Chains[i].First})
	}
	return kept
}

// Covers reports whether it keeps all that a claim needs.
func (k Keeper) Covers(claim archived.Claim) bool {
	return len(archived.Claims{claim}.Without(k.kept()...)) == 0
}
