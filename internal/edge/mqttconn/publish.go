package mqttconn

import (
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// No more is read while readAhead bytes of messages wait, unless they wait for a PUBREL.
	readAhead = 32 << 10
	// readAheadForAcks is a whole receive maximum of the largest messages.
	readAheadForAcks = receiveMaximum * wire.MaxPayload
	// messageOverhead is about the memory that a waiting message takes beside its topic and payload.
	messageOverhead = 128
	// repeatSearch is how many waiting messages are searched for the first copy of a repeat at QoS 1.
	repeatSearch = 1024
)

// heldLimit bounds a session's held packet ids. It is the same in every format in which clients are served.
var heldLimit = wire.MQTTHeldLimit(wire.OldestFormat)

// inbox is what the client has published and released.
type inbox struct {
	waiting      []message // for a command, in the order that they came
	waitingBytes int
	releases     []uint16 // likewise
	// held is as the cluster has it. Only this connection can change that, until it is fenced.
	held []wire.MQTTHeld
	// unstored has the checksums of the QoS 2 messages that wait or are under way, by packet id.
	unstored map[uint16]uint64
	// refusedSome says that the session has had a message at QoS 2 refused.
	refusedSome bool
	aliases     map[uint16][]byte // see resolveAlias
	unanswered
}

type message struct {
	wire.Write
	id      uint16
	qos     uint8
	again   bool        // an earlier connection may have had it
	topic   uint64      // a hash of that, at QoS 1 or 2
	tag     uint64      // see tagProperty; 0 if it has none
	refusal *mqtt.Error // it is not written, and keeps its place only for its acknowledgement
}

// heldID returns the packet id that the cluster must hold with the message, or 0.
func (m *message) heldID() uint16 {
	if m.qos == 2 && m.refusal == nil {
		return m.id
	}
	return 0
}

func (m *message) size() int { return messageOverhead + len(m.Topic) + len(m.Payload) + len(m.Headers) }

// held returns what the session holds for a message at QoS 2.
func (m *message) held() wire.MQTTHeld {
	return wire.MQTTHeld{ID: m.id, Checksum: wire.MQTTChecksum(m.Checksum, m.tag)}
}

func (c *Conn) publish(p *mqtt.Packet) *mqtt.Error {
	if err := c.resolveAlias(p); err != nil {
		return err
	}
	m := message{id: p.ID, qos: p.QoS}
	switch {
	case m.qos == 0:
	case p.Dup && m.id == c.newestID && c.heldBack != nil:
		return nil // the client has tired of waiting for that
	default:
		m.again = p.Dup || !c.published || c.refusesAt != 0 // MQTT.js repeats a message without DUP
		c.published, m.topic = true, xxh3.Hash(p.Topic)
		c.noteNewest(m.id, m.topic)
	}
	if why := c.takeContent(&m, p); why != nil {
		c.refuseMessage(&m, p.Topic, why)
	}
	switch {
	case m.refusal == nil:
	case c.canRefuse(&m):
		m.Write = wire.Write{}
	case c.writer.Version == mqtt.V5 && m.refusal.Reason == mqtt.OverQuota:
		return nil // the CONNACK allowed this packet, and closing would lose the client's next messages at QoS 0 too
	case m.again:
		c.leaveUnanswered(&m)
		return nil
	default:
		return m.refusal
	}
	if m.qos == 1 && p.Dup && c.awaitsStorage(&m) {
		return nil // the first copy's PUBACK answers it
	}
	if m.heldID() != 0 {
		c.named(m.id)
		// A repeat must never wait: its PUBREL could overtake it, and it would then be stored again.
		if _, known := c.unstored[m.id]; known {
			return c.checkUnstoredRepeat(&m)
		}
		if c.holds(m.id) && slices.Contains(c.held, m.held()) {
			c.out.Write = c.writer.Ack(c.out.Write, mqtt.PubRec, m.id, nil)
			return nil
		}
		if c.holds(m.id) {
			c.reuse(m.id)
		}
		if c.unstored == nil {
			c.unstored = map[uint16]uint64{}
		}
		c.unstored[m.id] = m.held().Checksum
	}
	c.waiting, c.waitingBytes = append(c.waiting, m), c.waitingBytes+m.size()
	return nil
}

// refuseMessage is the one place where that happens, so that the operator learns of each refusal, whatever the client makes of it.
func (c *Conn) refuseMessage(m *message, topic []byte, why *mqtt.Error) {
	m.refusal = why
	c.out.Notes = append(c.out.Notes, Note{What: "refused a message", Why: why, Topic: string(topic[:min(len(topic), wire.MaxTopic)]), Loss: m.qos == 0})
}

// awaitsStorage reports whether a copy of a message is under way or waits.
func (c *Conn) awaitsStorage(m *message) bool {
	same := func(other message) bool {
		return other.qos == m.qos && other.held() == m.held()
	}
	return c.command != nil && slices.ContainsFunc(c.command.messages, same) || slices.ContainsFunc(c.waiting[:min(len(c.waiting), repeatSearch)], same)
}

// takeContent copies into a message what is to be stored, or says why that cannot be.
func (c *Conn) takeContent(m *message, p *mqtt.Packet) *mqtt.Error {
	switch err := wire.CheckTopic(p.Topic); {
	case err != nil:
		return mqtt.Errorf(mqtt.BadTopic, "%v", err)
	case mqtt.HasWildcard(p.Topic):
		return mqtt.Errorf(mqtt.BadTopic, "topic %q has a wildcard", p.Topic)
	case !c.config.MayWrite(p.Topic):
		return c.forbidden(p.Topic)
	}
	if p.Retain {
		m.Headers = wire.MQTTRetainHeaders()
	}
	if err := c.takeProperties(m, p.List); err != nil {
		return err
	}
	text := slices.Concat(p.Topic, p.Payload)
	m.Topic, m.Payload = text[:len(p.Topic)], text[len(p.Topic):]
	if len(m.Payload) > wire.MaxPayload || len(m.Headers) > 0 {
		if err := m.CheckContent(); err != nil {
			return mqtt.Errorf(mqtt.OverQuota, "%v", err) // an acknowledgement may not say "packet too large"
		}
	}
	if p.Retain {
		if err := c.checkRetained(m); err != nil {
			return err
		}
	}
	m.Checksum = m.Sum()
	return nil
}

func (c *Conn) forbidden(topic []byte) *mqtt.Error {
	return mqtt.Errorf(mqtt.NotAuthorized, "%q may not write to topic %q", c.config.Name, topic)
}

// canRefuse reports whether an acknowledgement can refuse a message. Otherwise only closing can.
func (c *Conn) canRefuse(m *message) bool { return m.qos > 0 && c.writer.Version == mqtt.V5 }

func (c *Conn) checkUnstoredRepeat(m *message) *mqtt.Error {
	if c.unstored[m.id] != m.held().Checksum {
		return mqtt.Errorf(mqtt.ProtocolError, "packet id %d is used for two messages at once", m.id)
	}
	return nil // the first copy's PUBREC answers it
}

// holds reports whether the cluster holds an id, and it is not being released.
func (c *Conn) holds(id uint16) bool {
	return slices.ContainsFunc(c.held, func(h wire.MQTTHeld) bool { return h.ID == id }) &&
		!slices.Contains(c.releases, id) && (c.command == nil || !slices.Contains(c.command.released, id))
}

// answerEarlyRepeats is for the messages that came before the CONNACK, when the held ids were not known.
func (c *Conn) answerEarlyRepeats() {
	c.waiting = slices.DeleteFunc(c.waiting, func(m message) bool {
		repeat := m.heldID() != 0 && slices.Contains(c.held, m.held())
		if repeat {
			c.out.Write = c.writer.Ack(c.out.Write, mqtt.PubRec, m.id, nil)
			c.waitingBytes -= m.size()
			delete(c.unstored, m.id)
		}
		return repeat
	})
}

// inboxHasRoom is true however much waits if the PUBRELs that would make room for it are further
// on in the stream. It stays so until all have come, or each would have a command to itself.
func (c *Conn) inboxHasRoom() bool {
	return len(c.releases) < 4*wire.MaxMQTTReleases && (c.waitingBytes < readAhead || c.readsOnForAcks() ||
		c.waitsForAnID() && slices.ContainsFunc(c.held, func(h wire.MQTTHeld) bool { return c.blocks(h.ID) }))
}

// readsOnForAcks reports whether PUBACKs may lie behind messages that are put off.
// It leaves half of the room to others, so that nobody has to give way for it.
func (c *Conn) readsOnForAcks() bool {
	return c.messagesPutOff() && c.sendRoom() < c.sendWindow && c.waitingBytes < readAheadForAcks && c.config.Room.hasUnder(MaxShared/2)
}

func (c *Conn) messagesPutOff() bool {
	return c.command != nil && c.command.putOff && len(c.command.Writes) > 0
}

// blocks reports whether the release of a held id would make room for a message.
func (c *Conn) blocks(id uint16) bool {
	return (len(c.held) >= heldLimit || !slices.Contains(c.unnamed, id)) && c.holds(id)
}

// heldRoom returns how many ids may be held before this connection has to wait. Those that it has not named do not count against it.
func (c *Conn) heldRoom() int { return min(wire.MaxMQTTHeld+len(c.unnamed), heldLimit) }

func (c *Conn) waitsForAnID() bool {
	return len(c.waiting) > 0 && c.waiting[0].heldID() != 0 && len(c.held) >= c.heldRoom()
}

func (c *Conn) awaitsRelease() bool {
	return c.command == nil && len(c.releases) == 0 && c.waitsForAnID()
}

func (c *Conn) takeReleases() []uint16 {
	n := min(len(c.releases), wire.MaxMQTTReleases)
	taken := c.releases[:n:n]
	c.releases = c.releases[n:]
	if len(c.releases) == 0 {
		c.releases = nil
	}
	return taken
}

// takeMessages returns the first of the waiting messages, as far as they fit a command with these releases.
func (c *Conn) takeMessages(released []uint16) []message {
	if len(c.releases) > 0 {
		return nil // one of those that are left may be for an earlier use of a message's id
	}
	held := 0
	for _, h := range c.held {
		if !slices.Contains(released, h.ID) {
			held++
		}
	}
	n, bytes, room := 0, 0, c.heldRoom()
	for ; n < min(len(c.waiting), wire.MaxWindow); n++ {
		m := &c.waiting[n]
		if m.heldID() != 0 {
			held++
		}
		if m.heldID() != 0 && held > room || n > 0 && bytes+m.size() > wire.MaxPayload {
			break
		}
		bytes += m.size()
	}
	taken := c.waiting[:n:n]
	c.waiting, c.waitingBytes = c.waiting[n:], c.waitingBytes-bytes
	if len(c.waiting) == 0 {
		c.waiting = nil
	}
	return taken
}

// release returns what the PUBCOMP must say. An id that is not held was either released before, and the client
// missed the answer, or its message was refused. Some clients report only the PUBCOMP to their programs.
func (c *Conn) release(id uint16) *mqtt.Error {
	before := len(c.held)
	c.held = slices.DeleteFunc(c.held, func(h wire.MQTTHeld) bool { return h.ID == id })
	if len(c.held) == before && c.refusedSome && c.writer.Version == mqtt.V5 {
		return mqtt.Errorf(mqtt.UnknownID, "no message is held under packet id %d: it was refused, or has been released before", id)
	}
	return nil
}

// stored acknowledges all that a committed command has done.
func (c *Conn) stored(cmd *command, replies []wire.Reply) {
	for _, id := range cmd.released {
		unknown := c.release(id)
		if !c.wasReused(id) {
			c.complete(mqtt.PubComp, id, unknown)
		}
	}
	for i := range cmd.messages {
		m := &cmd.messages[i]
		if m.heldID() != 0 {
			delete(c.unstored, m.id)
		}
		if m.refusal == nil {
			if replies[0].Result == wire.Refused {
				c.refuseMessage(m, m.Topic, c.refusalOf(m, &replies[0]))
			}
			replies = replies[1:]
		}
		c.acknowledge(m)
	}
	clear(cmd.messages) // those that still wait share their array
	if len(c.waiting) == 0 {
		c.unstored = nil
	}
}

func (c *Conn) refusalOf(m *message, reply *wire.Reply) *mqtt.Error {
	switch reply.Offset {
	case wire.RefusedForbidden:
		return c.forbidden(m.Topic)
	case wire.RefusedMQTTRetained:
		return mqtt.Errorf(mqtt.OverQuota, "the retained messages of %q, or of the cluster, have no room for one on %q", c.config.Name, m.Topic)
	case wire.RefusedMQTTTag:
		return mqtt.Errorf(mqtt.Unsupported, "%s %d is that of another message, or is below the session's highest %d, so that it may be", tagProperty, m.tag, wire.MaxMQTTTags)
	}
	return mqtt.Errorf(mqtt.OverQuota, "topic %q is new, and the cluster or %q has as many topics as it may", m.Topic, c.config.Name)
}

func (c *Conn) acknowledge(m *message) {
	switch {
	case m.refusal != nil && !c.canRefuse(m):
		if m.qos > 0 {
			c.leaveUnanswered(m) // its command may have stored later messages
		}
		if !m.again {
			c.dropUnacknowledged()
			c.end(m.refusal)
		}
		return
	case m.refusal != nil:
		c.refusedSome = c.refusedSome || m.qos == 2
	case m.qos == 2:
		c.held = append(c.held, m.held())
	}
	switch m.qos {
	case 1:
		c.complete(mqtt.PubAck, m.id, m.refusal)
	case 2:
		c.out.Write = c.writer.Ack(c.out.Write, mqtt.PubRec, m.id, m.refusal)
	}
}

// dropUnacknowledged forgets the waiting messages that the client will send again.
func (c *Conn) dropUnacknowledged() {
	c.waiting = slices.DeleteFunc(c.waiting, func(m message) bool {
		if m.qos > 0 {
			c.waitingBytes -= m.size()
		}
		return m.qos > 0
	})
}
