package gateway

import (
	"encoding/binary"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A client relies on a voucher only in the first half of its term. The second half is for a write that is then
// cut off by an outage, and is over 72 hours even for a client that asks for the shorter term.
const (
	lastingDays   = wire.MaxVoucherDays
	transientDays = 7 // a program that is killed leaves its voucher unused for this long
)

// A voucher is the cluster's promise that a registration of this client either runs or is proved never to have run,
// whatever other programs do with the credential and however many receipts are dropped.
// So unlike a standing it lets writes go at once after a long pause or a reboot.
type voucher struct {
	// since is at or above every session of this client. It comes only from answers that show the voucher to exist:
	// a pong's or a greeting's number could be of a restored cluster that has lost it.
	since wire.Commit
	until time.Duration
}

func (v *voucher) holds(now time.Duration) bool { return now < v.until }

// hear takes an answer about the client's present registration, which was first sent no earlier than began.
func (v *voucher) hear(began time.Duration, m *wire.Answer) {
	switch m.Result {
	case wire.Registered, wire.Stale:
		if v.until = 0; m.Voucher != 0 {
			v.until = began + time.Duration(m.Voucher)*time.Second/2
		}
	case wire.OK:
	default:
		return
	}
	v.since = max(v.since, m.Commit, wire.Commit(m.Session))
}

// drawNonce returns a nonce that asks for a voucher. The saved state's nonces carry the writer's id through a reboot.
func (c *Core) drawNonce() wire.Nonce {
	for c.writer == [4]byte{} {
		binary.LittleEndian.PutUint32(c.writer[:], uint32(c.cfg.Random()))
	}
	if c.cfg.Transient {
		return wire.VoucherNonce(c.writer, transientDays, c.cfg.Random())
	}
	return wire.VoucherNonce(c.writer, lastingDays, c.cfg.Random())
}

func (s *State) writer() [4]byte {
	if s.active() {
		return [4]byte(s.Nonce[:])
	}
	return [4]byte(s.Finished[:])
}

// stateNamesWriter reports whether the writer's id, and so its voucher, outlasts the core.
// It does not if no answer has yet shown a session: a registration that has ended by then is forgotten.
func (c *Core) stateNamesWriter() bool { return c.state.writer() != [4]byte{} }

// reliesOnVoucher reports whether the queued writes may go with a new registration, even without standing.
// A write that may have been sent before does not: if the cluster had gone back in time, it would end as unknown.
func (c *Core) reliesOnVoucher(now time.Duration) bool {
	return c.voucher.holds(now) && c.queue.len() > 0 && !c.queue.at(0).Offered
}

// outlivedStanding reports that a new registration is quicker than the idle session, which would have to be confirmed first.
func (c *Core) outlivedStanding(now time.Duration) bool {
	return !c.hold && !c.standing.holds(now) && c.reliesOnVoucher(now)
}

// returnVoucher is called for the close with which the client leaves, and reports whether that gives up the voucher.
func (c *Core) returnVoucher() bool {
	if c.cfg.Transient {
		c.voucher, c.writer = voucher{}, [4]byte{} // so a late copy of the close takes no later voucher away
	}
	return c.cfg.Transient
}

// AppendVoucher appends what to save together with State, for RestoreVoucher. start describes the host's time 0.
// Losing it costs a round trip.
//
//	| since 8 | seconds left 4 | boot 8 | uptime in seconds 4 | Unix seconds 8 |
func (c *Core) AppendVoucher(b []byte, start steady.Start, now time.Duration) []byte {
	if !c.voucher.holds(now) {
		return b
	}
	le := binary.LittleEndian
	b = le.AppendUint32(wire.AppendU64(b, c.voucher.since), uint32((c.voucher.until-now)/time.Second))
	b = le.AppendUint32(le.AppendUint64(b, uint64(idOf(start.Boot))), uint32((start.Uptime+now)/time.Second))
	return le.AppendUint64(b, uint64((start.Wall+now)/time.Second))
}

// RestoreVoucher gives a new core the saved voucher, if the time since the save can be counted. Within one boot the uptime
// counts it. Across a reboot only the wall clock can, and keepsDate is then asked whether that ran while the machine was off.
func (c *Core) RestoreVoucher(saved []byte, start steady.Start, keepsDate func() bool) {
	r := wire.NewCursor(saved)
	since, left, boot := r.Commit(), time.Duration(r.U32())*time.Second, bootID(r.U64())
	uptime, wall := time.Duration(r.U32())*time.Second, time.Duration(r.U64())*time.Second
	if r.Finish("voucher") != nil || since == 0 || !c.stateNamesWriter() {
		return
	}
	passed := start.LatestUptime() - uptime
	if boot == 0 || boot != idOf(start.Boot) {
		if passed = start.Wall - wall; !keepsDate() {
			return
		}
	}
	if passed >= 0 {
		c.voucher = voucher{since: since, until: max(0, left-passed)}
	}
}
