package record

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// FrontierShards is how many shards keep a Frontier. More would add bytes and no precision.
	FrontierShards = 16
	frontierGrain  = 2 * time.Millisecond
)

// Frontier is how the highest commit number in a shard's answers rose over time: pairs of
// varints, each the rise in grains of time and in commit numbers since the pair before.
// An answer that comes late bears an old number, so it cannot pass for progress.
type Frontier struct {
	Steps []byte

	at, commit uint64
}

// Add takes the commit number of an answer that has just come.
func (f *Frontier) Add(now time.Duration, commit uint64) {
	at := uint64(max(0, now) / frontierGrain)
	if commit > f.commit && (at > f.at || f.Steps == nil) {
		f.Steps = binary.AppendUvarint(binary.AppendUvarint(f.Steps, at-f.at), commit-f.commit)
		f.at, f.commit = at, commit
	}
}

// Progress gives the instants, up to end, at which some shard saw a higher commit number than any had before.
func Progress(frontiers []Frontier, end time.Duration) (progress Instants) {
	type step struct{ at, commit uint64 }
	var steps []step
	for _, f := range frontiers {
		var s step
		for rest := f.Steps; len(rest) > 0; {
			later, n := binary.Uvarint(rest)
			higher, m := binary.Uvarint(rest[max(0, n):])
			s = (step{s.at + later, s.commit + higher})
			if n <= 0 || m <= 0 || s.at > uint64(end/frontierGrain) {
				break
			}
			steps, rest = append(steps, s), rest[n+m:]
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var highest uint64
	for _, s := range steps {
		if s.commit > highest {
			highest = s.commit
			progress.Add(time.Duration(s.at) * frontierGrain)
		}
	}
	return progress
}
