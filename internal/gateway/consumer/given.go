package consumer

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxGivenViews bounds givenViews. A dropped view loses nothing, since
// the id of a later view also identifies the history of earlier numbers.
const maxGivenViews = 16

// givenViews has the last place in each view that a Core has given its owner. When the owner commits a commit
// number alone, the Core adds the view, so that the cluster refuses the commit if it has lost that history.
type givenViews []wire.Place

func (g givenViews) add(b *Batch) givenViews {
	place, last := wire.Place{View: b.View, After: b.Through, Accepted: b.Accepted}, len(g)-1
	switch {
	case b.Rewound:
		return append(g[:0], place)
	case g[last].View == place.View:
		place.Accepted, g = max(place.Accepted, g[last].Accepted), g[:last]
	case len(g) == maxGivenViews:
		g = slices.Delete(g, 0, 1)
	}
	return append(g, place)
}

// complete returns the place after a commit number. It stays bare if the owner has not been given it.
func (g givenViews) complete(number wire.Commit) wire.Place {
	if i := slices.IndexFunc(g, func(p wire.Place) bool { return p.After >= number }); i >= 0 {
		return g[i].At(number)
	}
	return wire.Place{After: number}
}
