package mqttconn

import (
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// commands numbers what the connection puts into the log.
type commands struct {
	command *command // nil if none is under way
	// writesAs is the session that they are of. Once the connection is ousted from the client's, it
	// is 0, or the one that rejoin has got.
	writesAs wire.SessionID
	number   uint64 // of the last
	written  wire.RequestNum

	awaited *wire.Submit // the command's or a check, if one has been sent and not answered
	sentAt  time.Duration
}

type command struct {
	wire.Submit
	released []uint16
	messages []message       // those that it acknowledges: its writes, and any refused among them
	changes  int             // how many of the first it stores
	listed   []*subscription // those whose positions wait for it
	swept    bool
	stores   uint64        // the revision of the outbox that it has, or 0
	putOff   bool          // it has been told to retry later
	at       time.Duration // when it may be sent
	began    time.Duration
}

// hasMessagesPutOff reports whether the cluster has had no room for a command's messages. The command may be nil.
func (cmd *command) hasMessagesPutOff() bool { return cmd != nil && cmd.putOff && len(cmd.Writes) > 0 }

func (c *commands) commandUnderWay() *command { return c.command }

// sendCommand sends the next command if that is due, or else a check if one is wanted.
func (c *Conn) sendCommand() {
	if c.ending && c.publisher.awaitsRelease() {
		c.publisher.dropUnacknowledged() // no PUBREL will come, and messages at QoS 0 may be behind them
	}
	switch {
	case c.command != nil:
	case c.writesAs != 0:
		c.nextCommand()
	case c.ousted && c.publisher.hasWaiting():
		c.rejoin()
	}
	switch cmd := c.command; {
	case c.awaited != nil:
	case cmd != nil && c.wakeAt(cmd.at) && !c.holdsConnect():
		c.submit(&cmd.Submit)
	case (c.wantsCheck() || c.outboxWantsCheck()) && c.wakeAt(c.nextCheck):
		c.submit(c.check())
	}
	if c.awaited != nil && c.wakeAt(c.sentAt+answerPatience) {
		c.abort(errUnanswered)
	}
	// A subscriber stays, since another edge would find the same full disk, and its records may be what frees that.
	if c.command.hasMessagesPutOff() && !c.subscriber.hasSubscriptions() && c.wakeAt(c.command.began+answerPatience) {
		c.abort(errPutOff)
	}
}

var (
	errUnanswered = mqtt.Errorf(mqtt.Unavailable, "the cluster has not answered this edge for %v", answerPatience)
	errPutOff     = mqtt.Errorf(mqtt.Unavailable, "the cluster has had no room for this client's message for %v", answerPatience)
)

func (c *Conn) submit(s *wire.Submit) {
	c.submits, c.primaries = c.submits+1, c.config.Primaries()
	c.awaited, c.sentAt, c.out.Submit = s, c.now, s
}

func (c *Conn) nextCommand() {
	part := wire.MQTTCommand{Swept: c.subscriber.sweptAll(), Ends: c.saidLast && !c.persistent}
	part.Released = c.publisher.takeReleases()
	messages := c.publisher.takeMessages(part.Released)
	changes, listed := c.subscriber.changesToStore(&part), c.subscriber.listToStore(&part)
	if len(part.Released) == 0 && len(messages) == 0 && changes == 0 && len(listed) == 0 && !part.Subscribes && !part.Swept {
		return
	}
	if c.wantsCheck() || changes > 0 || part.Ends {
		part.Marks = c.subscriber.raiseMarks()
	}
	c.begin(&part, messages)
	c.command.changes, c.command.listed = changes, listed
}

// begin makes a command.
func (c *Conn) begin(part *wire.MQTTCommand, messages []message) {
	cmd := &command{Submit: wire.Submit{Session: c.writesAs}, released: part.Released, messages: messages, swept: part.Swept, began: c.now}
	cmd.stores = c.subscriber.outboxToStore(part)
	holds, tagged := false, false
	for i := range messages {
		if m := &messages[i]; m.refusal == nil {
			cmd.Writes, part.IDs = append(cmd.Writes, m.Write), append(part.IDs, m.heldID())
			if m.tag != 0 && !tagged {
				part.Tags, tagged = make([]uint64, len(cmd.Writes)-1, len(messages)), true
			}
			if tagged {
				part.Tags = append(part.Tags, m.tag)
			}
			holds, part.Unconfirmed = holds || m.heldID() != 0, part.Unconfirmed || m.qos == 0
		} else if m.qos == 2 {
			part.Refuses = true
		}
	}
	if !holds {
		part.IDs = nil
	}
	if len(cmd.Writes) > 0 {
		cmd.First = c.written + 1
		part.NoLocal = c.bridge || c.subscriber.hasNoLocal()
	}
	c.number, c.written = c.number+1, c.written+wire.RequestNum(len(cmd.Writes))
	part.Number = c.number
	cmd.MQTT, c.command = part.Append(nil), cmd
}

// Answered takes the answer to Effects.Submit, and keeps none of it.
func (c *Conn) Answered(now time.Duration, a *wire.Answer) {
	cmd, sent := c.command, c.awaited
	c.now, c.awaited = now, nil
	if sent == nil || c.done {
		return
	}
	isCheck, retryAt := cmd == nil || sent != &cmd.Submit, now+time.Duration(a.RetryAfter)*time.Millisecond
	switch {
	case a.Result == wire.RetryLater && isCheck:
		c.nextCheck = retryAt
	case a.Result == wire.RetryLater:
		cmd.putOff, cmd.at = true, retryAt
	case sent.Session == 0:
		c.command = nil
		c.connected(a)
	case a.Result != wire.OK && isCheck && cmd != nil:
		c.oust() // the command may have run, and only its own answer can tell
	case a.Result != wire.OK || len(a.Replies) != len(sent.Writes):
		c.oust()
		c.takeBack(len(a.Replies) > 0)
	default:
		if !c.ousted {
			c.passed, c.passedAt = c.submits, now
		}
		if news := new(wire.MQTTSession); len(a.MQTT) > 0 && news.Decode(a.MQTT) == nil {
			c.subscriber.takeDeals(news.Subscriptions)
		}
		if isCheck {
			c.subscriber.outboxStored(c.checkStores)
		} else {
			c.committed(cmd, a)
		}
	}
}

func (c *Conn) committed(cmd *command, a *wire.Answer) {
	c.command, c.told = nil, c.told || c.saidLast && c.writesAs == c.session
	if c.aborted == nil {
		c.drainedBy = c.now + answerPatience
	}
	c.publisher.stored(cmd, a.Replies)
	c.subscriber.outboxStored(cmd.stores)
	var news wire.MQTTSession
	if cmd.swept {
		c.subscriber.forgetLeftovers()
	}
	if len(a.MQTT) > 0 && news.Decode(a.MQTT) == nil {
		c.subscriber.setLeftovers(news.Leftovers)
	}
	if news.Wanted {
		c.dismiss(errWanted)
	}
	c.subscriber.listStored(cmd, a.Commit)
}

// oust gives up all that needs the client's session.
func (c *Conn) oust() {
	c.dismiss(mqtt.Errorf(mqtt.TakenOver, "another connection has taken this session, or the cluster has forgotten it"))
	c.ousted, c.persistent = true, false
	c.publisher.dropReleases()
	c.subscriber.forgetLeftovers()
}

// takeBack has the messages of a command that lost its session wait for another, unless it ran.
func (c *Conn) takeBack(ran bool) {
	var messages []message
	if c.command != nil && !ran {
		messages = c.command.messages
	}
	c.publisher.takeBack(messages)
	c.command, c.writesAs, c.number, c.written = nil, 0, 0, 0
}
