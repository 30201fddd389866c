package consumer

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A cluster that was salvaged, or started from old copies of its disks, has lost the end of
// its log. A position from that end is refused. A consumer whose position is its own must
// stop there, since only its owner can say what to do about the records that were lost.
// One that goes by its name goes back to the position that the cluster has for that name.

// A HistoryError is the ErrOtherCluster of a position that this cluster has lost.
type HistoryError struct {
	Position uint64
	// Shared is the last commit number that the cluster had when it started again.
	Shared uint64
}

func (e *HistoryError) Error() string {
	if e.Shared == 0 {
		return fmt.Sprintf("position %d is from a history that the cluster does not have: it is before the cluster's first commit, "+
			"so it is made up or from an earlier installation. Position 0 is before every record", e.Position)
	}
	return fmt.Sprintf("position %d is from a history that the cluster does not have: it was restored or salvaged from disks that end at commit %d, "+
		"so any records after that are gone, and its newer ones follow %[2]d", e.Position, e.Shared)
}

func (e *HistoryError) Unwrap() error { return ErrOtherCluster }

// clusters are the ids that a consumer has been served under: one, and another after each salvage.
type clusters [][16]byte

func (c *clusters) add(id [16]byte) {
	if !c.has(&id) {
		*c = append(*c, id)
	}
}

// has reports whether an id is one of them, or is not given.
func (c *clusters) has(id *[16]byte) bool { return id == nil || slices.Contains(*c, *id) }

// byName reports whether the consumer has no position but the named one.
func (c *Config) byName() bool { return c.Name != "" && c.After == 0 && !c.Own }

// rewinds reports whether the named position takes the place of one that the cluster has lost.
func (c *Config) rewinds() bool { return c.byName() || c.Name != "" && c.After == 0 && c.Rewinds }

// lostHistory follows the refusal of the position as another history's.
func (l *track) lostHistory(err error) {
	if !l.config.rewinds() {
		l.stopReading(err)
		return
	}
	if len(l.operations) > 0 {
		l.openAgain()
	}
	l.placed, l.opened, l.made, l.onward, l.rewound = false, false, 0, false, true
	if l.config.SkipUnread { // otherwise the records above the restored position are owed, however old
		l.since = l.config.Since
	}
	l.lost, l.lostThrough = max(l.witness, l.position), max(l.lostThrough, l.position)
	l.operations = append(l.operations, &Operation{Op: wire.PositionOpen, places: true})
}

// commitsLostHistory reports whether an operation that the cluster finds invalid only commits
// records that it has lost. That leaves nothing to do, and the reading learns of it by itself.
func (l *track) commitsLostHistory(op *Operation) bool {
	return op.Op == wire.PositionAdvance && l.config.rewinds() && op.Commit <= max(l.position, l.lostThrough)
}

// adoptsSuccessor reports whether the consumer goes on in a cluster with another id. Only one
// that was salvaged from its own accepts the same credentials, and that refuses what it has lost.
func (l *track) adoptsSuccessor() bool { return l.config.rewinds() && !l.pinned }
