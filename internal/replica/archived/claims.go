package archived

import (
	"cmp"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Claim says that a state may need the objects which one group's backup has stored for some entries, in any of its chains.
type Claim struct {
	Group int    `json:"group"`
	First vsr.Op `json:"first"`
	Last  vsr.Op `json:"last,omitempty"` // 0 stands for all later ones
}

// End returns its last op, which is the highest of all if Last is 0.
func (c Claim) End() vsr.Op { return cmp.Or(c.Last, math.MaxUint64) }

// Claims are a set of entries. Its methods take them in any order, and return new ones that are in order and apart.
type Claims []Claim

// With returns the entries that are in either.
func (cs Claims) With(more ...Claim) (joined Claims) {
	all := slices.Concat(cs, more)
	slices.SortFunc(all, func(a, b Claim) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.First, b.First)) })
	for _, c := range all {
		if n := len(joined); n == 0 || joined[n-1].Group != c.Group || max(c.First, 1)-1 > joined[n-1].End() {
			joined = append(joined, c)
		} else if c.End() > joined[n-1].End() {
			joined[n-1].Last = c.Last
		}
	}
	return joined
}

// Without returns the entries that no other claim has.
func (cs Claims) Without(others ...Claim) Claims {
	rest := cs.With()
	for _, cut := range others {
		var left Claims
		for _, c := range rest {
			if c.Group != cut.Group || c.First > cut.End() || c.End() < cut.First {
				left = append(left, c)
				continue
			}
			if c.First < cut.First {
				left = append(left, Claim{c.Group, c.First, cut.First - 1})
			}
			if c.End() > cut.End() {
				left = append(left, Claim{c.Group, cut.Last + 1, c.Last})
			}
		}
		rest = left
	}
	return rest
}

// Within returns the entries that are in both.
func (cs Claims) Within(others ...Claim) Claims { return cs.Without(cs.Without(others...)...) }

// Before returns the entries before an op.
func (cs Claims) Before(op vsr.Op) Claims {
	later := make(Claims, len(cs))
	for i, c := range cs {
		later[i] = Claim{Group: c.Group, First: op}
	}
	return cs.Without(later...)
}

// Bounded leaves out the claims that have no last op, and so stand for volumes that are yet to come.
func (cs Claims) Bounded() Claims {
	return slices.DeleteFunc(slices.Clone(cs), func(c Claim) bool { return c.Last == 0 })
}

// Entries counts those of bounded claims that are apart.
func (cs Claims) Entries() (count uint64) {
	for _, c := range cs {
		count += uint64(c.Last - c.First + 1)
	}
	return count
}

// ClaimsOf returns the entries of those of some volumes that are in a store, or with no store of all.
func ClaimsOf(volumes []Volume, store string) (claims Claims) {
	for i := range volumes {
		switch v, n := &volumes[i], len(claims); {
		case store != "" && v.Store != store:
		case n > 0 && claims[n-1].Group == v.Group && claims[n-1].Last+1 == v.First:
			claims[n-1].Last = v.Last
		default:
			claims = append(claims, Claim{v.Group, v.First, v.Last})
		}
	}
	return claims
}

// Claims returns those of the listed volumes in one store.
func (l List) Claims(store string) Claims { return ClaimsOf(l.volumes, store) }
