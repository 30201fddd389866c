package past

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

// Merge joins all that some sources remember of one group.
//
// Each history counts with its newest list, and a log that was put back is a history of its own.
// A name that another history lacks was not deleted there, and a higher
// number there does not make that list the newer, so the result has the names of all. Of two forms of a name it has
// the one from the later era, or else from the later argument. Each name is [broker.MadeName.Pooled], and has
// its list's Reach as its Made. So MadeAfter returns the names of the lists that are newer than a commit number.
func Merge(sources ...Names) (merged Names) {
	var lists, newest []Names
	var facts directory.Directory
	for _, n := range sources {
		lists = append(lists, n.Lists()...)
	}
	for _, n := range lists {
		facts, _ = facts.With(n.Facts...) // it takes none of a source that is not sound
		if !slices.ContainsFunc(newest, func(other Names) bool { return other.outdates(n) }) {
			newest = append(slices.DeleteFunc(newest, n.outdates), n)
		}
	}
	slices.SortStableFunc(newest, func(a, b Names) int { return cmp.Compare(a.era(), b.era()) })
	union := map[string]broker.MadeName{}
	for _, n := range newest {
		for _, made := range n.List {
			name := made.Pooled()
			union[name.Name] = broker.MadeName{Name: name, Made: max(n.Reach(), union[name.Name].Made)}
		}
		if merged.LeftOut = max(merged.LeftOut, n.LeftOut); !n.Partial {
			merged.Commit = max(merged.Commit, n.Reach())
		}
	}
	merged.List, merged.Facts = slices.SortedFunc(maps.Values(union), byName), facts.Facts()
	return merged
}

// byName is the order of Names.List.
func byName(a, b broker.MadeName) int { return strings.Compare(a.Name.Name, b.Name.Name) }

// era returns how often the cluster had gone back in time.
func (n Names) era() (era uint32) {
	for _, f := range n.Facts {
		era = max(era, f.Era)
	}
	return era
}
