package seal

import "slices"

// Clone returns a guard with the same mark, which refuses all that g has seen so far.
// The caller gives each later request to only one of the two, and all its copies to that same one.
func (g *Guard) Clone() *Guard {
	twin := *g
	twin.seconds, twin.turnedAway = make(map[uint32]*idSet, len(g.seconds)), [2]*idSet{g.turnedAway[0].clone(), g.turnedAway[1].clone()}
	for second, ids := range g.seconds {
		twin.seconds[second] = ids.clone()
	}
	return &twin
}

func (s *idSet) clone() *idSet {
	if s == nil {
		return nil
	}
	twin := *s
	for i := range twin.parts {
		twin.parts[i].slots = slices.Clone(s.parts[i].slots)
	}
	return &twin
}
