package edge

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const maxHeld = wire.MaxWindow

// order is the edge's guess at the request number that a credential's session
// expects. A wrong guess costs a hold or a gap answer.
type order struct {
	nonce   wire.Nonce
	print   uint32 // stands for the nonce, if that is known only from a trace
	since   wire.Commit
	session wire.SessionID  // 0 until known
	next    wire.RequestNum // 0 if unknown
	held    []*command
}

// follows reports whether s belongs to the session being followed, after
// turning to that session if it is a newer one.
func (o *order) follows(s *summary) bool {
	switch {
	case s.kind != wire.KindSubmit || o.superseded(s):
		return false
	case s.registers() && s.nonce != o.nonce:
		o.nonce, o.print, o.since, o.session, o.next = s.nonce, 0, s.since, 0, 1
	case !s.registers() && s.session != o.session:
		o.nonce, o.print, o.since, o.session, o.next = wire.Nonce{}, 0, 0, s.session, 0
	}
	return s.writes > 0
}

// superseded reports whether a submit belongs to a session before the one being followed.
func (o *order) superseded(s *summary) bool {
	if s.registers() {
		return s.nonce != o.nonce && s.since < max(o.since, wire.Commit(o.session))
	}
	return s.session != o.session && (s.session < o.session || s.session <= wire.SessionID(o.since))
}

func (o *order) early(s *summary) bool {
	followed := s.session == o.session && s.session != 0 || s.registers() && s.nonce == o.nonce
	return followed && o.next != 0 && s.first > o.next && s.first-o.next < wire.MaxWindow
}

// passed notes that s has gone on to the log.
func (o *order) passed(s *summary) {
	if o.next == 0 || s.first <= o.next {
		o.next = max(o.next, s.first+wire.RequestNum(s.writes))
	}
}

// A sequencer holds a write that overtook an earlier one, for a short time.
type sequencer struct {
	commands *commands
	timers   *credentialHeap
	stats    *Stats
	next     func(now time.Duration, cmd *command) // the next stage
}

// take passes a command on, unless it is early.
func (q *sequencer) take(now time.Duration, cmd *command) {
	cred := cmd.conn.credential
	o := &cred.order
	if o.follows(&cmd.summary) {
		if o.early(&cmd.summary) && len(o.held) < maxHeld && q.commands.keep(now, cmd) {
			at, _ := slices.BinarySearchFunc(o.held, cmd.first, func(held *command, first wire.RequestNum) int {
				return cmp.Compare(held.first, first)
			})
			o.held = slices.Insert(o.held, at, cmd)
			q.stats.Held++
			q.timers.wake(cred, cmd.holdUntil())
			return
		}
		o.passed(&cmd.summary)
	}
	q.next(now, cmd)
	q.release(now, cred)
}

func (cmd *command) holdUntil() time.Duration { return cmd.arrived + cmd.conn.terms.Hold }

// release passes on, in order, what is no longer early or has waited its time.
func (q *sequencer) release(now time.Duration, cred *credential) {
	o := &cred.order
	for i := 0; i < len(o.held); {
		cmd := o.held[i]
		if o.early(&cmd.summary) && now < cmd.holdUntil() {
			i++
			continue
		}
		o.held = slices.Delete(o.held, i, i+1)
		q.commands.stopWaiting(cmd)
		if o.follows(&cmd.summary) {
			o.passed(&cmd.summary)
		}
		q.next(now, cmd)
	}
	if len(o.held) == 0 {
		o.held = nil
	}
}

// dropAfter forgets the writes that are held for one that has been turned away. They could
// only be answered gap, and their client repeats them with it.
func (q *sequencer) dropAfter(conn *Conn, refused *summary) {
	if o := &conn.credential.order; conn.terms.Pipelined && refused.writes > 0 {
		o.held = slices.DeleteFunc(o.held, func(cmd *command) bool {
			later := cmd.conn == conn && cmd.first > refused.first
			if later {
				q.commands.finish(cmd)
			}
			return later
		})
	}
}

func (q *sequencer) expire(now time.Duration, cred *credential) {
	q.release(now, cred)
	for _, cmd := range cred.order.held {
		q.timers.wake(cred, cmd.holdUntil())
	}
}

// learn corrects the guess from an answer.
func (q *sequencer) learn(now time.Duration, cred *credential, a *wire.Answer) {
	o := &cred.order
	if a.Result == wire.Registered && a.Session > o.session && (a.Nonce == o.nonce || a.Session > wire.SessionID(o.since)) {
		if a.Nonce != o.nonce {
			o.nonce, o.print, o.since, o.next = a.Nonce, 0, 0, 0
		}
		o.session = a.Session
	}
	if a.Session != o.session || a.Next == 0 || a.Result != wire.OK && a.Result != wire.Registered {
		return
	}
	if n := len(a.Replies); a.Next > o.next || n > 0 && a.Replies[n-1].Result == wire.Gap {
		o.next = a.Next
		q.release(now, cred)
	}
}
