package past

import (
	"cmp"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxStarts bounds the starts that are remembered. The oldest give way.
const maxStarts = 1024

// A Start is where a history went on after all its replicas had stopped.
type Start struct {
	First  wire.Commit `json:"first"`  // the lowest position that only this history has
	Shared wire.Commit `json:"shared"` // the last number that the disks it began from knew to be committed
}

// Starts lists them in order. Its elements never change, so goroutines may share it.
type Starts []Start

// With returns the starts of both lists.
func (s Starts) With(more Starts) Starts {
	all := slices.Concat(s, more)
	slices.SortFunc(all, func(a, b Start) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Shared, b.Shared)) })
	all = slices.Compact(all)
	return all[max(0, len(all)-maxStarts):]
}

// UntoldBy returns the starts that a log has skipped, and of which it does not yet say how little it shares with them.
func (s Starts) UntoldBy(skips wire.Skips) (untold Starts) {
	for _, start := range s {
		if skips.Holds(start.First) && skips.Shared(start.First) > start.Shared {
			untold = append(untold, start)
		}
	}
	return untold
}

// Encode returns the list as replicas send it.
//
//	| (first 8 | shared 8)... |
func (s Starts) Encode() (b []byte) {
	for _, start := range s {
		b = wire.AppendU64(wire.AppendU64(b, start.First), start.Shared)
	}
	return b
}

// DecodeStarts reads what Encode wrote.
func DecodeStarts(b []byte) (s Starts, err error) {
	const size = 16
	if len(b)%size != 0 || len(b) > size*maxStarts {
		return nil, fmt.Errorf("%w: a list of starts has %d bytes", wire.ErrMalformed, len(b))
	}
	for c := wire.NewCursor(b); c.Len() > 0; {
		s = append(s, Start{First: c.Commit(), Shared: c.Commit()})
	}
	return s, nil
}
