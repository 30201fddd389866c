package edge

import (
	"encoding/binary"
	"math/bits"
	"slices"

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
	if r.writes == 0 {
		return f[writelessSlot] == sessionPrint(conn, &r.summary)
	}
	return f.leading(conn, r) == int(r.writes)
}

// leading returns how many of r's first writes await their answers on conn.
func (f *inFlight) leading(conn *Conn, r *Request) int {
	base := sessionPrint(conn, &r.summary)
	for i := range r.submit.Writes {
		n := r.first + uint64(i)
		if f[n%wire.MaxWindow] != mix(mix(base, n), r.submit.Writes[i].Checksum) {
			return i
		}
	}
	return len(r.submit.Writes)
}

// trim takes from a request its first writes, if those await their answers on the
// same connection. A registration that waits for a slot replaces its copies instead.
func (cs *commands) trim(conn *Conn, r *Request) {
	cred := conn.credential
	if r.writes < 2 || cred.pending == 0 || len(cred.applicant.waiters) > 0 {
		return
	}
	if n := cred.inFlight.leading(conn, r); n > 0 {
		m := &r.submit
		m.First, m.Writes = m.First+uint64(n), slices.Delete(m.Writes, 0, n) //nolint:gosec // At most wire.MaxWindow.
		cs.trimmed = m.AppendBody(cs.trimmed[:0])
		r.body, r.first, r.writes, r.denied = cs.trimmed, m.First, r.writes-uint8(n), r.denied>>n //nolint:gosec // The same.
	}
}

// adopt reports whether r repeats the credential's latest command, whose
// connection has ended. If so, that command's answer will go to r's asker.
func (cred *credential) adopt(conn *Conn, r *Request, asker Asker) bool {
	cmd := cred.latest
	if cmd == nil || !cmd.conn.closed || cmd.summary != r.summary || cmd.conn.identity.Issued != conn.identity.Issued ||
		cred.inFlight.leading(cmd.conn, r) < int(r.writes) {
		return false
	}
	cmd.conn, cmd.asker, cmd.slots = conn, asker, cred.inFlight.mark(conn, r)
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
