package salvage

import (
	"slices"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Unserved names records that a salvage has kept, and that no group serves. They are those after a commit number,
// of the gateways that a split took from an earlier salvage of a worse disk: that split's group is taken to have them.
type Unserved struct {
	After  uint64 `json:"after"`
	Groups []int  `json:"groups"` // that have those gateways now
}

// unserved takes a group's earlier salvages, and the last commit number of this one's survivor. It returns nil if all are served.
func unserved(m *wire.Map, group int, earlier []registry.Salvage, last uint64) (u *Unserved) {
	for child := range m.Count() {
		split := m.SplitOf(child)
		for _, s := range earlier {
			if split == nil || split.Parent != group || uint64(split.At) < s.First || last <= s.Shared || last >= s.First {
				continue
			}
			if u == nil {
				u = &Unserved{After: s.Shared}
			}
			if u.After = min(u.After, s.Shared); !slices.Contains(u.Groups, child) {
				u.Groups = append(u.Groups, child)
			}
		}
	}
	return u
}
