package edge

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// inFlight remembers which of a credential's requests await an answer, so that a
// retry on the same connection can be dropped: the first copy's answer serves
// it. Without this a slow primary would be sent its load twice over.
//
// Write n has its fingerprint in slot n mod 16; a submit without writes has
// the last slot. A command gives up its slots when it ends, even if a later one
// has taken them over.
type inFlight struct {
	prints [wire.MaxWindow + 1]uint64
	// crossing are the slots of writes whose answers are on their way to the client,
	// which may be sending their repeats meanwhile. They count until crossed.
	crossing uint32
	crossed  time.Duration
}

const writelessSlot = wire.MaxWindow

// The answer to a write that was queued counts as on its way for as long as the write
// waited, if that was minCrossing, and for at most maxCrossing. No client repeats sooner.
const (
	minCrossing = 100 * time.Millisecond
	maxCrossing = 500 * time.Millisecond
)

// covers reports whether everything in r already awaits its answer on conn.
func (f *inFlight) covers(now time.Duration, conn *Conn, r *Request) bool {
	f.expire(now)
	if r.kind != wire.KindSubmit {
		return false
	}
	if r.writes == 0 {
		return f.prints[writelessSlot] == namePrint(conn, r.session, r.nonce)
	}
	from, to := f.fresh(conn, r)
	return from == to
}

func (f *inFlight) expire(now time.Duration) {
	if now >= f.crossed {
		f.clear(f.crossing)
	}
}

// fresh returns the shortest run of r's writes that has all those that do not
// await their answers on conn.
func (f *inFlight) fresh(conn *Conn, r *Request) (from, to int) {
	base := sessionPrint(conn, &r.summary)
	awaited := func(i int) bool {
		n := r.first + wire.RequestNum(i)
		return f.prints[n%wire.MaxWindow] == mix(mix(base, uint64(n)), r.submit.Writes[i].Checksum)
	}
	for to = len(r.submit.Writes); from < to && awaited(from); {
		from++
	}
	for from < to && awaited(to-1) {
		to--
	}
	return from, to
}

// trim leaves a request only its fresh writes. A registration that waits for a
// slot replaces its earlier copies instead. Clients of format 1, and callers that get
// one answer each, expect a reply for every write that they sent.
func (cs *commands) trim(conn *Conn, r *Request) {
	cred := conn.credential
	if !conn.terms.Pipelined || conn.identity.Speaks < wire.Format2 {
		return
	}
	if r.writes < 2 || cred.pending == 0 && cred.inFlight.crossing == 0 || len(cred.applicant.waiters) > 0 {
		return
	}
	if from, to := cred.inFlight.fresh(conn, r); to-from < int(r.writes) {
		m := &r.submit
		m.First, m.Writes = m.First+wire.RequestNum(from), slices.Delete(m.Writes[:to], 0, from)
		cs.trimmed = m.AppendBody(cs.trimmed[:0])
		r.body, r.first, r.writes = cs.trimmed, m.First, uint8(to-from)
		r.denied = r.denied >> from & (1<<r.writes - 1)
	}
}

// answered takes a command's answer, before the command is finished.
func (f *inFlight) answered(now time.Duration, cmd *command, a *wire.Answer) {
	waited := now - cmd.arrived
	ran := len(a.Replies) > 0 && a.Replies[len(a.Replies)-1].Result == wire.Applied
	if ran && waited >= minCrossing && cmd.conn.terms.Pipelined && cmd.queued {
		f.expire(now)
		f.crossing, f.crossed, cmd.slots = f.crossing|cmd.slots, now+min(waited, maxCrossing), 0
	}
}

// adopt reports whether r repeats the credential's latest command, whose
// connection has ended. If so, that command's answer will go to r's asker.
// One that may have left the edge will not do: its answer may be older than r.
func (cs *commands) adopt(conn *Conn, r *Request, asker Asker) bool {
	cred := conn.credential
	cmd := cred.latest
	if cmd == nil || !cmd.conn.closed || cmd.summary != r.summary || cmd.conn.identity.Issued != conn.identity.Issued {
		return false
	}
	if cmd.body == nil && cmd.batchesSent != cs.uplink.BatchesSent() {
		return false
	}
	if from, to := cred.inFlight.fresh(cmd.conn, r); from < to {
		return false
	}
	cmd.conn, cmd.asker, cmd.slots = conn, asker, cred.inFlight.mark(conn, r)
	return true
}

// redirect has the answer to a repeat's first write go to the repeat's asker, unless that is nil. The first
// datagram's way back may have closed meanwhile: its gateway may have new keys or another address, or
// have sent so many repeats that it no longer waits for that one. A datagram pays for only one answer.
func (cred *credential) redirect(conn *Conn, r *Request, asker Asker) {
	if asker == nil || !conn.terms.Pipelined || r.writes == 0 {
		return
	}
	for cmd := cred.latest; cmd != nil; cmd = cmd.earlier {
		if cmd.conn == conn && r.first-cmd.first < wire.RequestNum(cmd.writes) {
			cmd.asker = asker
			return
		}
	}
}

// straggles reports whether r has writes of an earlier session than those that wait in the
// queue from its connection. Its client has moved on, or will repeat it once those have gone.
func (cred *credential) straggles(conn *Conn, r *Request) bool {
	last := cred.flow.last
	return last != nil && last.conn == conn && conn.terms.Pipelined && r.writes > 0 &&
		cred.order.superseded(&r.summary) && !cred.order.superseded(&last.summary)
}

// mark notes that r awaits its answer, and returns the slots that it took.
func (f *inFlight) mark(conn *Conn, r *Request) (slots uint32) {
	if r.kind != wire.KindSubmit {
		return 0
	}
	if r.writes == 0 {
		f.prints[writelessSlot] = namePrint(conn, r.session, r.nonce)
		return 1 << writelessSlot
	}
	base := sessionPrint(conn, &r.summary)
	for i := range r.submit.Writes {
		n := r.first + wire.RequestNum(i)
		f.prints[n%wire.MaxWindow] = mix(mix(base, uint64(n)), r.submit.Writes[i].Checksum)
		slots |= 1 << (n % wire.MaxWindow)
	}
	f.crossing &^= slots
	return slots
}

func (f *inFlight) clear(slots uint32) {
	for f.crossing &^= slots; slots != 0; slots &= slots - 1 {
		f.prints[bits.TrailingZeros32(slots)] = 0
	}
}

// sessionPrint names a session by its nonce if that is known, since a client that
// sent writes with its registration repeats them under the session's number.
func sessionPrint(conn *Conn, s *summary) uint64 {
	if o := &conn.credential.order; s.session != 0 && s.session == o.session && o.nonce != (wire.Nonce{}) {
		return namePrint(conn, 0, o.nonce)
	}
	return namePrint(conn, s.session, s.nonce)
}

func namePrint(conn *Conn, session wire.SessionID, nonce wire.Nonce) uint64 {
	h := mix(mix(0, conn.id), uint64(session))
	return mix(mix(h, binary.LittleEndian.Uint64(nonce[:])), binary.LittleEndian.Uint64(nonce[8:]))
}

// mix folds x into the fingerprint h. A collision costs its own credential one
// dropped request.
func mix(h, x uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	h = (h ^ x + golden) * golden
	return h ^ h>>29
}
