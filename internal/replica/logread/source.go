// Package logread turns a replica's log into records. The log holds repeats and
// refused writes too, so a Reader pairs each entry's writes with the verdicts
// that a later entry carries. One pass over the log serves any number of queries.
//
// It may run while the state machine applies.
package logread

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Log is the part of vsr.Disk that a Reader uses.
type Log interface {
	Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error)
	Locate(number wire.Commit) vsr.Op
}

// A View is the state after the last entry that was applied whole.
type View struct {
	Op     vsr.Op
	Commit wire.Commit
	Floor  wire.Commit // entries at or below this commit number may be gone
	Local  wire.Commit // those at or below this one are in the archive, and the disk may lack them; 0 if there is none
	// Released is the highest record at or below the floor.
	Released wire.Commit
	// Skips lists the numbers that the log has passed over.
	Skips wire.Skips
	// Views says which view gave out each number, from format 5 on.
	Views views.Table
	// Holds reports whether a reader has the share that it claims, by a state that is no older than the View.
	Holds func(*wire.Fetch) bool

	// From format 2 on records are released by topic, and those that remain
	// below the floor are kept.
	Gone    wire.Commit // no record above this commit number has been released; at least Floor
	Ledger  Ledger
	Parcels []Parcel      // in order of their records
	Falls   []wire.Commit // the last commit numbers before the date fell, oldest first
	Dated   int64         // a date from after the last record that has no time, or 0 if none is known
	Peak    int64         // released records may be this new, though older ones follow them

	Discards Discards
	Trail    Trail
	// Ownership says which of the records from before a split are this group's.
	Ownership wire.Ownership
}

// A Decoder is all that a Reader knows of the state machine and of what it puts
// in entries. Each Reader has its own.
type Decoder interface {
	View() View
	// Time returns the time of an entry's records in Unix nanoseconds, which
	// falls only at the View's Falls. It reports false for an entry
	// that has no place in that order.
	Time(e *vsr.Entry) (int64, bool)
	// Decode appends the entry's writes whose topics are wanted, and passes on
	// the verdicts that it carries for earlier entries. The writes lack what
	// Judge adds. Their bytes stay valid, but want must not keep a topic.
	Decode(writes []wire.Record, e *vsr.Entry, want func(topic []byte) bool, carried func(op vsr.Op, verdicts []byte)) []wire.Record
	// Parcel returns the records of the parcel whose command has commit number at.
	// Their bytes stay valid.
	Parcel(e *vsr.Entry, at wire.Commit) (records []byte, found bool)
	// Pending returns an entry's verdicts, valid until the next call, if no
	// entry carries them yet. Otherwise one of those through applied does.
	Pending(op vsr.Op) (verdicts []byte, found bool, applied vsr.Op)
	// Judge keeps those of an entry's writes that became records, and completes them.
	Judge(writes []wire.Record, e *vsr.Entry, verdicts []byte) []wire.Record
}

// An Index knows which entries hold writes to which topics.
type Index interface {
	// Find describes the log from op on, for prefixes that are sorted and of
	// which none begins with another.
	Find(op vsr.Op, prefixes [][]byte) Stretch
	// NoteVerdicts is told what an applied entry carries for one far before it, by a
	// caller that has read all between them. Verdicts may give it back.
	NoteVerdicts(op vsr.Op, verdicts []byte)
	Verdicts(op vsr.Op) (verdicts []byte, found bool)
}

// A Stretch is an index's word on the entries before Until.
type Stretch struct {
	Until vsr.Op
	// Sparse says that only the entries in Ops, which rise, can hold a match.
	Sparse bool
	Ops    []vsr.Op
	Last   wire.Commit // if Sparse: the last commit number before entry Until
	Cost   int         // of finding out, as bytes of log that take as long to examine
	Err    error       // set if it cannot say yet, and reading the entries would cost far more than waiting
}
