package mqttconn

import (
	"cmp"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Nobody sends a message at QoS 0 twice. So a connection that ends stores those that it has, for as
// long as the cluster keeps answering. One that is dismissed also takes those that are still on their way.
const (
	// farewellPatience is how long a client that keeps sending goes without being told that it is dismissed.
	farewellPatience = 10 * time.Second
	// closePatience is how long it then has to close the socket, and readOnLimit how long it is read in all.
	closePatience, readOnLimit = time.Second, 2 * time.Minute
)

// departure is how far the connection's end has got.
type departure struct {
	justLeft  bool          // its client's goodbye has ended it, and finishAtGoodbye has yet to decide
	deaf      bool          // it takes no packets at all
	farewell  *mqtt.Error   // why it ends, if the client is to be told
	aborted   *mqtt.Error   // why it makes no more requests
	drainedBy time.Duration // when it gives up, unless more is stored by then
	hungUpAt  time.Duration
	done      bool
}

// Closed reports that the socket has ended. Messages at QoS 0 are still stored. The client
// sends any others again, unless it has said goodbye.
func (c *Conn) Closed(now time.Duration) {
	c.now, c.hungUp = now, true
	if !c.ending {
		c.publisher.dropUnacknowledged()
	}
	c.end(nil)
}

// WhyEnded returns the edge's reason for ending the connection, or nothing if it had none.
func (c *Conn) WhyEnded() string {
	if why := cmp.Or(c.farewell, c.aborted); why != nil {
		return why.Text
	}
	return ""
}

// Replaced reports that a later connection of the same client has been granted.
func (c *Conn) Replaced(now time.Duration) {
	c.now = now
	c.dismiss(errWanted)
}

// Abort ends the connection at once, and makes no more requests.
func (c *Conn) Abort(now time.Duration, why *mqtt.Error) {
	c.now = now
	c.abort(why)
}

// Storing reports whether messages or acknowledgements of the client are on their way into the log.
// Messages that are put off count only at QoS 0, since the client sends any others again.
func (c *Conn) Storing() bool {
	storing := c.command != nil && len(c.command.messages) > 0
	if storing && c.command.putOff {
		storing = c.publisher.unconfirmed() > 0
	}
	return !c.done && (storing || c.subscriber.storingPositions())
}

// HasUnconfirmed reports whether it has messages at QoS 0 that are not known to be stored.
func (c *Conn) HasUnconfirmed() bool { return c.publisher.unconfirmed() > 0 }

func (c *Conn) abort(why *mqtt.Error) {
	c.end(why)
	c.aborted, c.drainedBy = why, c.now
}

// end stops reading. The connection stores what it has taken, and then says why, if that is set.
func (c *Conn) end(why *mqtt.Error) {
	c.beginToEnd(why)
	c.deaf = true
	c.dropPartial()
}

// dismiss is end for a client that has done nothing wrong, and cannot know yet that it must stop sending.
func (c *Conn) dismiss(why *mqtt.Error) {
	if !c.ending {
		c.publisher.dropUnacknowledged()
		c.beginToEnd(why)
	}
}

func (c *Conn) beginToEnd(why *mqtt.Error) {
	if c.ending {
		return
	}
	c.ending, c.farewell, c.endedAt, c.drainedBy = true, why, c.now, c.now+answerPatience
	if why != nil && !slices.ContainsFunc(c.out.Notes, func(n Note) bool { return n.Why == why }) {
		c.note("closed a connection", why)
	}
}

// finish hangs up once all is stored, and is done once the cluster has had the last word.
func (c *Conn) finish() {
	if c.justLeft {
		return
	}
	late := c.wakeAt(c.drainedBy)
	stored := c.saidLast || c.command == nil && !c.subscriber.storingPositions() && (!c.subscriber.hasChanges() || c.session == 0)
	if !c.hungUp && (late || stored && !c.midPacket() || !c.deaf && c.wakeAt(c.endedAt+farewellPatience)) {
		c.hungUp, c.hungUpAt, c.out.HangUp = true, c.now, true
		c.sayFarewell()
	}
	if !c.deaf && (c.hungUp && stored && c.wakeAt(c.hungUpAt+closePatience) || c.wakeAt(c.endedAt+readOnLimit)) {
		c.end(nil)
	}
	if last := c.lastWord(); !late && stored && c.deaf && c.writesAs != 0 && !c.saidLast && (last.Ends || last.Expiry != 0) {
		c.saidLast = true
		last.Marks, last.Goodbye = c.subscriber.raiseMarks(), c.watched && c.goodbye
		c.subscriber.putLastList(&last)
		c.begin(&last, nil)
		c.sendCommand()
	}
	if late || stored && c.deaf && c.command == nil && !c.subscriber.hasLeftovers() {
		c.noteDropped()
		c.subscriber.stopReading()
		c.dropPartial()
		if c.watched {
			c.out.Watched--
		}
		c.publisher.dropAll()
		c.done, c.out.Done = true, true
	}
}

// lastWord returns the command that ends a session which does not last, or leaves one to its next connection or its expiry.
func (c *Conn) lastWord() wire.MQTTCommand {
	if c.persistent {
		return wire.MQTTCommand{Expiry: cmp.Or(c.expiry, math.MaxUint32)}
	}
	return wire.MQTTCommand{Ends: true}
}

// noteDropped tells of the messages at QoS 0 that the connection takes with it.
func (c *Conn) noteDropped() {
	if left := c.publisher.unconfirmed(); left > 0 && c.session != 0 {
		why := cmp.Or(c.aborted, mqtt.Errorf(mqtt.Unavailable, "the cluster has stored nothing for %v", answerPatience))
		c.noteLoss("dropped messages at QoS 0", mqtt.Errorf(why.Reason, "%d had been read and are not known to be stored: %s", left, why.Text))
	}
}

func (c *Conn) sayFarewell() {
	switch {
	case c.farewell == nil:
	case c.session == 0:
		c.out.Write = c.writer.Refuse(c.out.Write, c.farewell)
	default:
		c.out.Write = c.writer.Disconnect(c.out.Write, c.farewell)
	}
}
