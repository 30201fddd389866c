package vsr

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A View is a period with one primary: replica view mod n.
type View uint64

// An Op is an entry's place in the log, from 1.
type Op uint64

// A Stamp names an entry: a view has one primary, which fills each op once.
type Stamp struct {
	View View
	Op   Op
}

// Before reports whether s was made in an earlier view than t, or earlier in
// the same view.
func (s Stamp) Before(t Stamp) bool { return s.View < t.View || s.View == t.View && s.Op < t.Op }

// Kind says who reads an entry's body.
type Kind uint8

// The kinds of entry.
const (
	KindBatch  Kind = iota + 1 // the state machine's commands
	KindRoster                 // opens a view, or rejoins or fences a replica; the state machine sees only its header, and Entry.Unsure
)

// The entry format.
const (
	// MaxFormat is the highest cluster format that this build reads.
	MaxFormat = uint8(wire.LatestFormat)

	HeaderSize = 80
	MaxBody    = 2 << 20
)

// ErrDamaged means that bytes are not the entry that was written.
var ErrDamaged = errors.New("damaged entry")

// A Header describes an entry. The zero Header stands before op 1.
//
//	| sum 8 | body sum 8 | parent 8 | view 8 | op 8 | commit 8 | time 8 | last 8 |
//	| numbers 4 | body length 4 | format 1 | kind 1 | clock 6 |
//
// From format 7 the kind has only the two low bits of its byte. The next is Fenced, and the other five are Excused.
//
// Little-endian. Sums are XXH3-64, and sum covers the rest of the header.
type Header struct {
	Sum     uint64
	BodySum uint64
	Parent  uint64 // Sum of the entry before
	View    View
	Op      Op
	Commit  Op            // the highest op that was known to be committed when this one was made
	Time    time.Duration // log time
	Last    wire.Commit   // the highest commit number used by this entry or any before it
	Numbers uint32        // how many commit numbers this entry uses
	Length  uint32        // of the body
	Kind    Kind
	// Format is the cluster format, which says how the body is read. No entry has
	// a lower one than the entry before. Seal takes 0 for 1.
	Format uint8
	// Clock is the cluster's time when the entry was made, in Unix milliseconds.
	// Unlike Time it runs on while the cluster is down. It never falls, and it is
	// 0 in format 1.
	Clock uint64
	// Fenced says that the log's roster, as of this entry, admits no run of some replica. Excused are the
	// replicas whose fences are committed. They are here because a replica that has restarted knows no roster.
	Fenced  bool
	Excused Set
}

// The parts of the kind's byte.
const (
	kindMask     = 0b11
	fencedBit    = 1 << 2
	excusedShift = 3
)

// Stamp returns the entry's name.
func (h *Header) Stamp() Stamp { return Stamp{h.View, h.Op} }

// First returns the commit number of the entry's first operation.
func (h *Header) First() wire.Commit { return h.Last - wire.Commit(h.Numbers) + 1 }

// Size returns the size of the whole entry.
func (h *Header) Size() int { return HeaderSize + int(h.Length) }

// Append appends the header's bytes.
func (h *Header) Append(b []byte) []byte {
	for _, v := range [...]uint64{
		h.Sum, h.BodySum, h.Parent, uint64(h.View), uint64(h.Op), uint64(h.Commit), uint64(h.Time), uint64(h.Last),
	} {
		b = le.AppendUint64(b, v)
	}
	b = le.AppendUint32(le.AppendUint32(b, h.Numbers), h.Length)
	kind := uint8(h.Kind) | wire.Flag(h.Fenced, fencedBit) | uint8(h.Excused)<<excusedShift
	return le.AppendUint64(b, uint64(h.Format)|uint64(kind)<<8|h.Clock<<16)
}

// DecodeHeader reads and verifies the header at the start of b.
func DecodeHeader(b []byte) (Header, error) {
	if len(b) < HeaderSize {
		return Header{}, fmt.Errorf("%w: the header is cut short", ErrDamaged)
	}
	h := Header{
		Sum: le.Uint64(b), BodySum: le.Uint64(b[8:]), Parent: le.Uint64(b[16:]), View: View(le.Uint64(b[24:])),
		Op: Op(le.Uint64(b[32:])), Commit: Op(le.Uint64(b[40:])), Time: time.Duration(le.Uint64(b[48:])),
		Last: wire.Commit(le.Uint64(b[56:])), Numbers: le.Uint32(b[64:]), Length: le.Uint32(b[68:]),
		Format: b[72], Kind: Kind(b[73] & kindMask), Clock: le.Uint64(b[72:]) >> 16,
		Fenced: b[73]&fencedBit != 0, Excused: Set(b[73] >> excusedShift),
	}
	switch {
	case h.Sum != xxh3.Hash(b[8:HeaderSize]):
		return Header{}, fmt.Errorf("%w: wrong header checksum", ErrDamaged)
	case h.Format == 0 || h.Format > MaxFormat:
		return Header{}, fmt.Errorf("log entry version %d is unknown: this build reads up to version %d, %w", h.Format, MaxFormat, wire.ErrLaterRelease)
	case h.Length > MaxBody:
		return Header{}, fmt.Errorf("%w: a body of %d bytes", ErrDamaged, h.Length)
	}
	return h, nil
}

// An Entry is one element of the log. Its bytes are the same on every replica,
// on disk and on the wire, and never change.
type Entry struct {
	Header
	Bytes []byte // header and body
}

// Body returns what follows the header.
func (e *Entry) Body() []byte { return e.Bytes[HeaderSize:] }

// Seal makes an entry of buf, whose first HeaderSize bytes it overwrites. It
// sets the header's Length and its own two sums.
func Seal(h Header, buf []byte) Entry {
	h.Length, h.BodySum = uint32(len(buf)-HeaderSize), xxh3.Hash(buf[HeaderSize:])
	h.Format = max(h.Format, 1)
	h.Append(buf[:0])
	h.Sum = xxh3.Hash(buf[8:HeaderSize])
	le.PutUint64(buf, h.Sum)
	return Entry{h, buf}
}

// DecodeEntry reads and verifies the entry at the start of b, which it aliases.
func DecodeEntry(b []byte) (Entry, error) {
	h, err := DecodeHeader(b)
	switch {
	case err != nil:
		return Entry{}, err
	case len(b) < h.Size():
		return Entry{}, fmt.Errorf("%w: op %d is cut short", ErrDamaged, h.Op)
	case h.BodySum != xxh3.Hash(b[HeaderSize:h.Size()]):
		return Entry{}, fmt.Errorf("%w: wrong body checksum at op %d", ErrDamaged, h.Op)
	}
	return Entry{h, b[:h.Size():h.Size()]}, nil
}

var le = binary.LittleEndian
