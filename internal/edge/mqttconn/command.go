package mqttconn

import (
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// commands numbers what the connection puts into the log.
type commands struct {
	command      *command // nil if none is under way
	number       uint64   // of the last
	written      wire.RequestNum
	dropsSession bool // the last is the one that ends the session
}

type command struct {
	wire.Submit
	released []uint16
	messages []message // those that it acknowledges: its writes, and any refused among them
	change   *change
	listed   []*subscription // those whose positions wait for it
	sent     bool
	putOff   bool          // it has been told to retry later
	at       time.Duration // when it was sent, or else when it may be
}

// sendCommand sends the command that is under way if that is due, or else makes the next.
func (c *Conn) sendCommand() {
	if c.command == nil && c.session != 0 && !c.dropsSession {
		c.nextCommand()
	}
	switch cmd := c.command; {
	case cmd == nil:
	case cmd.sent && c.wakeAt(cmd.at+answerPatience):
		c.abort(mqtt.Errorf(mqtt.Unavailable, "the cluster has not answered this edge for %v", answerPatience))
	case !cmd.sent && c.wakeAt(cmd.at):
		cmd.sent, cmd.at, c.out.Submit = true, c.now, &cmd.Submit
		c.wakeAt(cmd.at + answerPatience)
	}
}

func (c *Conn) nextCommand() {
	var part wire.MQTTCommand
	part.Released = c.takeReleases()
	messages := c.takeMessages(part.Released)
	change, listed := c.changeToStore(&part), c.listToStore(&part)
	if len(part.Released) == 0 && len(messages) == 0 && change == nil && len(listed) == 0 {
		return
	}
	c.begin(&part, messages)
	c.command.change, c.command.listed = change, listed
}

// begin makes a command.
func (c *Conn) begin(part *wire.MQTTCommand, messages []message) {
	cmd := &command{Submit: wire.Submit{Session: c.session}, released: part.Released, messages: messages}
	holds := false
	for i := range messages {
		if m := &messages[i]; m.refusal == nil {
			cmd.Writes, part.IDs = append(cmd.Writes, m.Write), append(part.IDs, m.heldID())
			holds = holds || m.heldID() != 0
		}
	}
	if !holds {
		part.IDs = nil
	}
	if len(cmd.Writes) > 0 {
		cmd.First = c.written + 1
	}
	c.number, c.written = c.number+1, c.written+wire.RequestNum(len(cmd.Writes))
	part.Number = c.number
	cmd.MQTT, c.command = part.Append(nil), cmd
}

// Answered takes the answer to Effects.Submit, and keeps none of it.
func (c *Conn) Answered(now time.Duration, a *wire.Answer) {
	cmd := c.command
	c.now = now
	if cmd == nil || !cmd.sent || c.done {
		return
	}
	if a.Result == wire.RetryLater {
		cmd.sent, cmd.putOff, cmd.at = false, true, now+time.Duration(a.RetryAfter)*time.Millisecond
		return
	}
	c.command = nil
	switch {
	case c.session == 0:
		c.connected(a)
	case a.Result != wire.OK || len(a.Replies) != len(cmd.Writes):
		c.abort(mqtt.Errorf(mqtt.TakenOver, "another connection has taken this session, or the cluster has forgotten it"))
	default:
		c.stored(cmd, a.Replies)
		for _, s := range cmd.listed {
			s.unlisted = false
		}
		if cmd.change != nil {
			c.changeStored(cmd.change, a.Commit)
		}
	}
}
