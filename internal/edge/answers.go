package edge

import (
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An errand waits for the answer to a command that no client has asked for.
type errand func(wire.Message)

// Errand sends the primary such a command, and then calls done with its answer, or with
// nil if it has none. done must not block, call the Core, or keep any of the answer.
func (c *Core) Errand(now time.Duration, cmd *wire.Command, done func(wire.Message)) {
	c.Uplink.Add(now, uplink.ControlClass, cmd, errand(done))
}

// downlink is the Core as its uplink sees it: it implements uplink.Clients.
type downlink struct{ *Core }

func (c downlink) Answered(now time.Duration, waiter any, body []byte, m wire.Message, resent bool) {
	answer, _ := m.(*wire.Answer)
	switch waiter := waiter.(type) {
	case errand:
		waiter(m)
	case *probe:
		if answer != nil && answer.Result != wire.RetryLater {
			answer = nil
		}
		c.admission.probed(now, waiter.credential, waiter.nonce, answer)
		waiter.credential.probes--
		c.commands.visits.mayEnd(waiter.credential)
	case *command:
		waiter.resent = waiter.resent || resent
		if waiter.brief && c.commands.spellOut(now, waiter, m) {
			return
		}
		c.noteRefusals(waiter, body, m)
		if answer != nil && answer.Result == wire.RetryLater {
			waiter.body = c.commands.unpack(waiter, body) // it may wait for another try
		}
		if !c.admission.answered(now, waiter, answer) {
			c.complete(now, waiter, m)
		}
	}
}

// complete learns from a command's answer, and gives it to the client.
func (c downlink) complete(now time.Duration, cmd *command, m wire.Message) {
	conn := cmd.conn
	cred := conn.credential
	switch m := m.(type) {
	case *wire.Answer:
		if conn.terms.Pipelined && conn.identity.Speaks < wire.Format2 {
			asInFormat1(m, cmd)
		}
		if conn.terms.Pipelined && conn.identity.Speaks < wire.Format5 {
			m.AnswerTail = wire.AnswerTail{}
		}
		if c.Uplink.Full() && ranNothing(m) && conn.terms.Pipelined && !cmd.resent && !conn.closed {
			cmd.tellFull(&conn.identity, cmd.asker)
		}
		c.stats.Logged += uint64(cmd.writes)
		c.stats.Applied += cred.account.refund(m, conn.terms)
		if cmd.checks && m.Result == wire.OK {
			cred.account.requests.refund(commandCost) // it lets records or a position pass
		}
		conn.refused.note(now, time.Duration(c.Uplink.Lease())*time.Millisecond, c.Uplink.Full() && conn.terms.Pipelined, m)
		cred.inFlight.answered(now, cmd, m)
		c.sequencer.learn(now, cred, m)
		if conn.terms.Pipelined && conn.identity.Speaks >= wire.Format2 {
			c.commands.dropEnded(cmd, m)
		}
	case *wire.FleetAnswer:
		if m.Useful {
			cred.account.requests.refund(writeReward) // that also pays for reading the clock before, and the status afterwards
		} else if m.Result == wire.OK && (cmd.bulk || m.NextPage != 0) {
			cred.account.requests.refund(commandCost)
		}
		m.Useful = false // only edges are told
	case *wire.Positioned:
		conn.knew = c.Uplink.Heard()
		if cmd.groups != 0 && cmd.groups < c.generation() {
			*m = wire.Positioned{ID: m.ID, Result: wire.RetryLater} // the new group may lack the change: see merging.go
		}
		if cmd.bare {
			positionedAsInFormat4(m)
		}
		if m.Result == wire.OK {
			cred.account.requests.refund(commandCost)
			conn.positioned = true
		}
	}
	if m != nil && (!conn.closed || leavesMQTTOrphan(conn, m)) {
		cmd.asker.Answer(m)
	}
	c.commands.finish(cmd)
}

// leavesMQTTOrphan reports whether an answer grants the CONNECT of a closed connection. Its door must then report the end again.
func leavesMQTTOrphan(closed *Conn, m wire.Message) bool {
	a, _ := m.(*wire.Answer)
	return closed.terms == MQTTTerms && a != nil && a.Result == wire.Registered
}

// positionedAsInFormat4 takes out of an answer what format 5 adds.
func positionedAsInFormat4(m *wire.Positioned) {
	if m.Answered = (wire.Place{}); m.Result != wire.OK {
		m.Made = 0
	}
}

// asInFormat1 takes out of an answer what format 2 adds unasked.
func asInFormat1(m *wire.Answer, cmd *command) {
	m.Roomy, m.Yielded = false, false
	if m.Result == wire.Stale || m.Result == wire.SessionEnded {
		m.First, m.Replies = cmd.first, m.Replies[:0] // the replies that a receipt keeps
	}
}

func (c downlink) BatchAnswered(now time.Duration) {
	c.commands.drain(now)
	c.admission.grant(now)
	c.endQuietVisits(now)
}

func (c downlink) PrimaryHeard(now time.Duration, state *wire.State) {
	c.admission.primaryHeard(now, state)
}

func (c downlink) Revoked(now time.Duration, r wire.Revocation) { c.revoke(now, r) }
