package groups

import (
	"slices"
	"sync/atomic"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Layout is an edge's groups between two splits. It never changes.
type Layout struct {
	Set
	Map *wire.Map // never nil
	// Grown is closed once Live.Now gives a later layout.
	Grown chan struct{}
}

// Home is Set.Home, with the splits.
func (l *Layout) Home(id *edge.Identity) int {
	if id.Role == edge.Gateway {
		return wire.Owner(l.Map, id.Name)
	}
	return l.Set.Home(id)
}

// Extend takes a commit number of each group of an earlier layout, and returns one of each group of this.
// A later group gets its parent's, or the last that the two share.
func (l *Layout) Extend(commits []wire.Commit) []wire.Commit {
	for commits = slices.Clip(commits); len(commits) < len(l.Set); {
		s := l.Map.SplitOf(len(commits))
		commits = append(commits, min(commits[s.Parent], s.At))
	}
	return commits
}

// Live holds an edge's present layout. It is safe for concurrent use.
type Live struct {
	// First is the layout that the edge started with. A door needs to know only these groups to serve connections:
	// a hub.Seat leads from a gateway's home in First to its present home.
	First *Layout
	now   atomic.Pointer[Layout]
}

// NewLive returns the groups that an edge starts with. The map may be nil if none came from a split.
func NewLive(set Set, m *wire.Map) *Live {
	if m == nil {
		m = &wire.Map{Roots: len(set)}
	}
	l := &Live{First: &Layout{set, m, make(chan struct{})}}
	l.now.Store(l.First)
	return l
}

// Now returns the present layout. It has every split from after which any of the edge's cores has heard a commit number.
func (l *Live) Now() *Layout { return l.now.Load() }

// Grow adds the child of the last split of a map. Calls must not overlap.
func (l *Live) Grow(child Group, m *wire.Map) {
	old := l.Now()
	l.now.Store(&Layout{append(old.Set[:len(old.Set):len(old.Set)], child), m, make(chan struct{})})
	close(old.Grown)
}
