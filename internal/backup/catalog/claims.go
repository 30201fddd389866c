package catalog

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Once a cluster has an archive, the store has the only copy of some records. One rule says what may be deleted:
//
//	An object with entries, or with a volume's pages, stays while its chain has them, or while something claims them.
//
// A group's live state claims its archive, a base claims that of the states which can be restored
// from it, and a Hold claims that of another cluster. So --keep bounds restores, and never unread records.

// Claimed is what a group's state needs of this store, from one op on.
type Claimed struct {
	Applied vsr.Op           `json:"applied"`
	Claims  []archived.Claim `json:"claims"`
}

// A Hold is the contents of an object under HoldPrefix. A cluster that was made from this one stores it, since it shares the archive.
type Hold struct {
	Cluster string           `json:"cluster"`
	Claims  []archived.Claim `json:"claims"`
}

// Claim notes what a group needs from an op of its newest chain's log on, and reports whether that is news.
// No volume may be offered to the group until a stored catalog has its claims.
func (g *Group) Claim(applied vsr.Op, claims []archived.Claim) (changed bool) {
	if changed = !slices.Equal(g.Archive.Claims, claims); changed {
		g.Archive = Claimed{applied, claims}
	}
	return changed
}

// A Keeper applies the rule to one stored catalog.
type Keeper struct {
	*Catalog
	claims []archived.Claim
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
		if claim.Last == 0 {
			claim.Last = math.MaxUint64
		}
		if p.Tag != 0 && p.Group == claim.Group && p.Last >= claim.First && p.First <= claim.Last {
			through = max(through, claim.Last)
		}
	}
	return through
}

// Claimed reports whether some claim keeps an object, whether or not its chain does.
func (k Keeper) Claimed(p Piece) bool {
	p.Chain = -1
	return p.Group < len(k.Groups) && k.KeepsThrough(p) != 0
}

// Covers reports whether it keeps all that a claim with a last op needs.
func (k Keeper) Covers(claim archived.Claim) bool {
	for op := claim.First; op <= claim.Last; op++ {
		through := k.KeepsThrough(Piece{Chain: -1, Group: claim.Group, First: op, Last: op, Tag: 1})
		if through == 0 {
			return false
		}
		op = min(through, claim.Last)
	}
	return true
}
