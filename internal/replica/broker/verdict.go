package broker

import (
	"encoding/binary"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A verdict says that the write with this commit number became a record. An
// entry's verdicts are stored in order, as three LEB128 varints each:
//
//	| commit - previous commit | offset | commit - session, or 0 |
//
// The first counts from the last number of the entry before. The session is
// given only for a write that rode on a registration; any other names its own.
type verdict struct {
	commit  wire.Commit
	offset  uint64
	session wire.SessionID
}

type verdictWriter struct {
	bytes    []byte
	previous wire.Commit
	needed   bool // the entry holds a write, whatever became of it
}

func (w *verdictWriter) reset(previous wire.Commit) {
	*w = verdictWriter{bytes: w.bytes[:0], previous: previous}
}

func (w *verdictWriter) add(v verdict) {
	var age uint64
	if v.session != 0 {
		age = uint64(v.commit - wire.Commit(v.session))
	}
	w.bytes = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(w.bytes, uint64(v.commit-w.previous)), v.offset), age)
	w.previous = v.commit
}

type verdictReader struct {
	rest []byte
	verdict
}

// seek moves to the verdict on commit and reports whether there is one.
// Successive calls give rising numbers.
func (r *verdictReader) seek(commit wire.Commit) bool {
	for r.commit < commit && len(r.rest) > 0 {
		r.commit += wire.Commit(varint(&r.rest))
		r.offset = varint(&r.rest)
		r.session = wire.SessionID(r.commit - wire.Commit(varint(&r.rest)))
	}
	return r.commit == commit
}

// varint takes a varint from the front of *b. If there is none, it empties *b.
func varint(b *[]byte) uint64 {
	v, n := binary.Uvarint(*b)
	if n <= 0 {
		*b = nil
		return 0
	}
	*b = (*b)[n:]
	return v
}
