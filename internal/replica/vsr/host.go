package vsr

import (
	"io"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Lane is a queue of slow work that runs in order, off the replica's goroutine.
type Lane int

// The lanes.
const (
	LaneLog    Lane = iota // appends and syncs
	LaneApply              // the state machine
	LaneRead               // reads for peers and for replay
	LaneBulk               // checkpoints, repair, trimming
	LaneDecode             // entries that wait for LaneApply; a host may run its jobs in parallel
	Lanes                  // how many there are
)

// A Host gives a Replica its clock, network and goroutines. The Replica calls
// it only from its own goroutine, and no method may call back at once.
type Host interface {
	// Now reads a monotonic clock.
	Now() time.Duration
	// Random returns 64 bits that no earlier process has drawn.
	Random() uint64
	// Send queues a message, which may be lost, repeated or reordered. The
	// message is never changed afterwards, and may go to several peers.
	Send(to int, m Message)
	// Run calls work on the lane, after all earlier work of that lane, and
	// then done on the replica's goroutine, in the same order.
	Run(lane Lane, work, done func())
}

// A Machine is the replicated state.
type Machine interface {
	// Apply runs a committed entry, of any kind, on LaneApply. The tag is what
	// Propose was given, if this process proposed this very entry, or nil.
	Apply(e Entry, tag any)
	// DecodeAhead is shown, on LaneDecode, some of the entries that wait for Apply, and some proposals that may never be committed.
	// It may run before, during or after theirs, and beside itself, and must change nothing but their speed.
	DecodeAhead(e *Entry)
	// Summary describes the state, on LaneApply. Replicas compare digests.
	// No commit number at or below floor will be read again.
	Summary() (digest uint64, floor wire.Commit)
	// Snapshot captures the state, on LaneApply. It is written once, on
	// LaneBulk, while applying goes on.
	Snapshot() io.WriterTo
	// Load reads a snapshot on LaneBulk, without touching the current state.
	Load(r io.Reader) (Loaded, error)
}

// Loaded is a state that has been read from a snapshot.
type Loaded struct {
	// Install, if called, is called on LaneApply and replaces the current state.
	Install func()
	// MayFollow reports whether the state's history could include an entry with this Header.Last.
	MayFollow func(last wire.Commit) bool
}
