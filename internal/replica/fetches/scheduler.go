// Package fetches decides, without I/O, when and how a replica serves its edges' reads:
// which wait for the log, which share a pass over it, and what is read ahead. It also keeps
// the index in step with the log. Package logread does the reading itself.
//
// A Scheduler is not safe for concurrent use. Only the work that it hands to its Host runs beside it.
package fetches

import (
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrFlooded means that an edge has sent more than it may have unanswered.
var ErrFlooded = errors.New("the edge has too many unanswered requests")

// A Host is a Scheduler's clock and goroutines.
type Host interface {
	Now() time.Duration
	// Spawn runs work that needs no order and may wait for the disk, and then done as an event.
	Spawn(work, done func())
}

// A Disk is the replica's store.
type Disk interface {
	vsr.Disk
	// ReadInto is Read, but the entries may lie in a buffer, which it overwrites and may enlarge.
	ReadInto(buffer *[]byte, from vsr.Op, maxBytes int) ([]vsr.Entry, error)
	// Reach returns, without waiting, about the op after the last that Read
	// would return; 0 if from is not held.
	Reach(from vsr.Op, maxBytes int) vsr.Op
	// Cached reports whether reading from an op on needs no device.
	Cached(from vsr.Op) bool
	// Folder returns where files that only save time may be kept.
	Folder() vfs.FS
}

// Config describes a Scheduler.
type Config struct {
	EntryBytes      int   // the size of a full entry
	CheckpointBytes int64 // the log between two checkpoints
	NewDecoder      func() logread.Decoder
	// Serving reports whether the replica may answer reads.
	Serving func() bool
	// Foreign is told of a position that a reader gave, and that this log has skipped.
	Foreign   func(wire.Commit)
	Allowance Allowance
	Archive   *coldlog.Cache
}

// An Allowance paces the passes over old parts of the log, so that they yield to commits.
type Allowance interface {
	// Affords reports whether one may begin, and Spend notes how much of the log one has read, and how soon.
	Affords() bool
	Spend(bytes int, took time.Duration)
}

// Applied is how far the replica has applied its log.
type Applied struct {
	Op            vsr.Op
	Commit, Floor wire.Commit
	Archive       archived.List
}

// A Scheduler serves the reads of one replica.
type Scheduler struct {
	config  Config
	host    Host
	disk    Disk
	applied Applied
	asked   time.Duration // when a read last began

	waiting     []*read   // for the log
	parked      []*parked // for the store
	ready       [classes][]*read
	running     [classes]int
	convoys     []*convoy
	scarceUntil time.Duration // see shedFarReads
	scanners    []*scanner
	ahead       readAhead
	shares      *logread.ShareCache
	indexing
}

// New returns a scheduler with no reads.
func New(config Config, host Host, disk Disk) *Scheduler {
	s := &Scheduler{config: config, host: host, disk: disk, shares: logread.NewShareCache(config.EntryBytes)}
	s.ahead.disk = disk
	s.startIndexing()
	return s
}

// Advance says that more of the log has been applied. Reads that wait for it go on at the next Tick.
func (s *Scheduler) Advance(applied Applied) { s.applied = applied }

// HasReaders reports whether a read waits for a Tick, or one soon may.
func (s *Scheduler) HasReaders() bool { return len(s.waiting) > 0 || s.host.Now()-s.asked < Patience }

// WaitsForLog reports whether a read needs a commit number that has yet to be applied.
func (s *Scheduler) WaitsForLog() bool {
	return slices.ContainsFunc(s.waiting, func(r *read) bool { return r.AtLeast > s.applied.Commit })
}

// Stats describe a Scheduler.
type Stats struct {
	FarPasses  int    // over old parts of the log, running or about to
	Chunks     int    // of the log, held for readers that are catching up
	IndexBytes int64  // on the disk
	IndexNext  vsr.Op // the first entry that the index lacks
}

// Stats describes the scheduler.
func (s *Scheduler) Stats() Stats {
	s.ahead.mu.Lock()
	defer s.ahead.mu.Unlock()
	return Stats{
		FarPasses: s.running[far] + min(len(s.ready[far]), maxPasses[far]) + s.running[archive],
		Chunks:    len(s.ahead.chunks), IndexBytes: s.index.FileBytes(), IndexNext: s.next,
	}
}
