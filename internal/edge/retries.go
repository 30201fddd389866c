package edge

import (
	"encoding/binary"
	"math/bits"

	"corvale.example/harrowgate/internal/proto/wire"
)

// inFlight remembers which of a credential's requests await an answer, so that a
// retry on the same connection can be dropped: the first copy's answer serves
// it. Without this a slow primary would be sent its load twice over.
//
// Write n has its fingerprint in slot n mod 16; a submit without writes has
// the last slot. A command clears its slots when it ends, even if a later one
// has taken them over, so a mark never outlives the command that set it.
type inFlight [wire.MaxWindow + 1]uint64

const writelessSlot = wire.MaxWindow

// covers reports whether everything in r already awaits its answer on conn.
func (f *inFlight) covers(conn *Conn, r *Request) bool {
	if r.kind != wire.KindSubmit {
		return false
	}
	base := sessionPrint(conn, &r.summary)
	if r.writes == 0 {
		return f[writelessSlot] == base
	}
	for i := range r.submit.Writes {
		n := r.first + uint64(i)
		if f[n%wire.MaxWindow] != mix(mix(base, n), r.submit.Writes[i].Checksum) {
			return false
		}
	}
	return true
}

// mark notes that r awaits its answer, and returns the slots that it took.
func (f *inFlight) mark(conn *Conn, r *Request) (slots uint32) {
	if r.kind != wire.KindSubmit {
		return 0
	}
	base := sessionPrint(conn, &r.summary)
	if r.writes == 0 {
		f[writelessSlot] = base
		return 1 << writelessSlot
	}
	for i := range r.submit.Writes {
		n := r.first + uint64(i)
		f[n%wire.MaxWindow] = mix(mix(base, n), r.submit.Writes[i].Checksum)
		slots |= 1 << (n % wire.MaxWindow)
	}
	return slots
}

func (f *inFlight) clear(slots uint32) {
	for ; slots != 0; slots &= slots - 1 {
		f[bits.TrailingZeros32(slots)] = 0
	}
}

func sessionPrint(conn *Conn, s *summary) uint64 {
	h := mix(mix(0, conn.id), s.session)
	return mix(mix(h, binary.LittleEndian.Uint64(s.nonce[:])), binary.LittleEndian.Uint64(s.nonce[8:]))
}

// mix folds x into the fingerprint h. A collision costs its own credential one
// dropped request.
func mix(h, x uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	h = (h ^ x + golden) * golden
	return h ^ h>>29
}
