package audit

import (
	"bytes"
	"slices"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// MarkBudget is how many marks an observer's record carries to another machine.
const MarkBudget = 4 << 20

// Thin keeps about budget marks, and gives the other devices a count in their place. Marks are
// needed only to compare the replies of a device that missed some, so the devices that the scenario
// disturbs keep theirs first. A device that lacks a record always keeps its own.
func Thin(o *record.Observer, s *scenario.Scenario, budget int) {
	disturbed := func(id scenario.ID) bool {
		return id.Copy() > 0 || slices.ContainsFunc(s.Gateway(id.Group(), id.Index()).Occurrences,
			func(o scenario.Occurrence) bool { return o.Action != scenario.Surge })
	}
	for _, first := range []bool{true, false} {
		for i := range o.Stored {
			d := &o.Stored[i]
			if disturbed(d.ID) != first {
				continue
			}
			budget -= len(d.Marks)
			if budget < 0 && bytes.IndexByte(d.Marks, 0) < 0 {
				d.Count, d.Marks = uint64(len(d.Marks)), nil
			}
		}
	}
}

// extent is one more than the number of a device's last write that has a record.
func extent(d *record.Stored) uint64 { return max(d.Count, uint64(len(d.Marks))) }

// markOf is 0 exactly if write n has no record.
func markOf(d *record.Stored, n uint64) byte {
	switch {
	case n < d.Count:
		return 1
	case n < uint64(len(d.Marks)):
		return d.Marks[n]
	}
	return 0
}

// Uncompared counts the devices whose replies could not be compared with their records: they
// missed a reply to a write that ran, and their marks were thinned away.
func Uncompared(set *record.Set) (devices int) {
	counts := newByDevice[uint64](set.Scenario)
	for _, d := range set.Observer.Stored {
		*counts.at(d.ID) = d.Count
	}
	for _, shard := range set.Shards {
		for _, d := range shard.Devices {
			if len(d.Exceptions) > 0 && d.Exceptions[0].From < *counts.at(d.ID) {
				devices++
			}
		}
	}
	return devices
}
