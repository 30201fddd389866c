package salvage

import (
	"errors"
	"math"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Gap is how many commit numbers a successor skips: at least Least, which
// clears whatever the old cluster used after the survivor's last entry, and a
// random part below Spread. That part keeps apart the numbers of two successors
// of one cluster, which know nothing of each other.
type Gap struct{ Least, Spread uint64 }

// DefaultGap skips over a year of use at 450,000 numbers a second. Two
// successors that each ran so for a day share a number once in 3,600 cases.
var DefaultGap = Gap{Least: 1 << 44, Spread: 1 << 48}

// maxExact is the highest number that JSON keeps exact. Thirty gaps fit below it.
const maxExact = 1 << 53

// seam returns the entries that follow the survivor's last: the gap, and then
// the command that disowns its sessions.
func seam(head vsr.Header, gap Gap, random uint64) ([]vsr.Entry, error) {
	if head.Last+wire.Commit(2*gap.Least)+wire.Commit(gap.Spread) > maxExact {
		return nil, errors.New("the cluster has been salvaged too often: another gap would take its commit numbers past 2^53")
	}
	var entries []vsr.Entry
	add := func(numbers uint32, buf []byte) {
		e := vsr.Seal(vsr.Header{
			Parent: head.Sum, View: head.View, Op: head.Op + 1, Commit: head.Commit, Time: head.Time,
			Last: head.Last + wire.Commit(numbers), Numbers: numbers, Kind: vsr.KindBatch, Format: head.Format, Clock: head.Clock,
		}, buf)
		entries, head = append(entries, e), e.Header
	}
	for end := head.Last + wire.Commit(gap.Least) + wire.Commit(random%gap.Spread); head.Last < end; {
		add(uint32(min(end-head.Last, math.MaxUint32)), make([]byte, vsr.HeaderSize))
	}
	add(1, broker.AppendDisown(make([]byte, vsr.HeaderSize)))
	return entries, nil
}
