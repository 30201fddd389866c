// Package budget decides, without I/O, how a replica's disk is used as it fills.
//
// A [Gauge] says how one replica's disk stands. A [Ration] says which commands a primary logs.
// Both go by one rule: a remedy needs no free space. A remedy is a command that allows log to be deleted. The last
// part of each disk is a reserve, which the store allocates so that no other program can take it. Everything but a
// remedy stops at a fixed share of that reserve, and is then
// refused, not queued. So no other command can block a remedy.
package budget

import (
	"time"

	"corvale.example/harrowgate/internal/replica/health"
)

const maxReserve = 256 << 20

// Reserve returns the space that a replica with this disk budget keeps on its file system.
func Reserve(budget int64) int64 { return min(budget/10, maxReserve) }

// A Space is how a disk stands, by the nearer of its two limits: its budget and its file system.
type Space struct {
	Capacity int64 // the bytes used at which it is full
	Room     int64 // what is left of that; negative within the reserve
	// Overdraft is the share of the reserve that is used: 0 when the disk has just
	// become full, and 1 when nothing is left. A budget that is lowered can take it beyond 1.
	Overdraft float64
	// OfFileSystem says that the nearer limit is not the budget.
	OfFileSystem bool
}

// IsTight reports whether at most a ninth of the capacity is left, as from 80% of the budget.
func (s Space) IsTight() bool { return s.Room <= s.Capacity/9 }

// A Standing is how the disks that commits need stand, as their primary sees them.
type Standing struct {
	Space                 // the primary's, but while Full with the Overdraft of the worst of those disks
	Leeway  health.Leeway // of the worst of their file systems
	Full    bool          // the primary has told the log so
	Reserve int64         // the primary's
	Now     time.Duration
}

// IsRoomy reports whether a [Ration] is far from refusing any command that is of some use.
func (s *Standing) IsRoomy() bool { return !s.Full && !s.IsTight() && s.Leeway == health.Ample }

// reaches reports whether a file system is within its reserve, and a share of some reserve is used.
func (s *Standing) reaches(share float64) bool {
	return s.Leeway != health.Ample && s.Overdraft >= share
}
