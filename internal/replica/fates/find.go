package fates

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A finder spares the search for a record's part, which a permit and its confirmation would make four times.
type finder struct {
	starts []wire.Commit // of Table.parts, so that a search reads few cache lines
	recent []*part       // the last that was found in each stretch of commit numbers, or nil
}

// The stretches cover the half million commit numbers within which a broadcast is being delivered, and then wrap around.
const stretchNumbers, stretches = 128, 4096

func (f *finder) recentAt(commit wire.Commit) **part {
	return &f.recent[commit/stretchNumbers%stretches]
}

func (f *finder) add(p *part) {
	if f.starts = append(f.starts, p.commit); f.recent == nil {
		f.recent = make([]*part, stretches)
	}
}

// remove forgets the part that was at an index.
func (f *finder) remove(p *part, at int) {
	f.starts = without(f.starts, at)
	for i := 0; i < len(p.stages)+stretchNumbers; i += stretchNumbers {
		*f.recentAt(p.commit + wire.Commit(i)) = nil
	}
}

func (p *part) has(commit wire.Commit) bool { return commit-p.commit < wire.Commit(len(p.stages)) }

// find returns the recipient whose record has a commit number, or nil.
func (t *Table) find(commit wire.Commit) (*part, int) {
	if len(t.parts) == 0 {
		return nil, 0
	}
	recent := t.finder.recentAt(commit)
	if *recent == nil || !(*recent).has(commit) {
		after, _ := slices.BinarySearch(t.finder.starts, commit+1)
		if after == 0 || !t.parts[after-1].has(commit) {
			return nil, 0
		}
		*recent = t.parts[after-1]
	}
	return *recent, int(commit - (*recent).commit)
}
