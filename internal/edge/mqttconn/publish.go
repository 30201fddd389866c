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
	// burstBytes can wait only for a client that ignores the receive maximum.
	burstBytes = 2 * readAheadForAcks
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
	again   bool // an earlier connection may have had it
	retain  bool
	topic   uint64      // a hash of that, at QoS 1 or 2
	tag     uint64      // see tagProperty; 0 if it has none
	refusal *mqtt.Error // it is not written, and keeps its place only for its acknowledgement
	// followers are the ids of stored repeats, whose PUBRECs wait for its acknowledgement.
	followers []uint16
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

func (pub *publisher) publish(p *mqtt.Packet) *mqtt.Error {
	if err := pub.resolveAlias(p); err != nil {
		return err
	}
	m := message{id: p.ID, qos: p.QoS, retain: p.Retain}
	switch {
	case m.qos == 0:
	case pub.barred:
		return nil
	case p.Dup && m.id == pub.newestID && pub.heldBack != nil:
		return nil // the client has tired of waiting for that
	default:
		m.again = p.Dup || !pub.published || pub.refusesAt != 0 // MQTT.js repeats a message without DUP
		pub.published, m.topic = true, xxh3.Hash(p.Topic)
		pub.noteNewest(m.id, m.topic)
	}
	if why := pub.takeContent(&m, p); why != nil {
		pub.refuseMessage(&m, p.Topic, why)
	}
	switch {
	case m.refusal == nil:
	case pub.canRefuse(&m):
		m.Write = wire.Write{}
	case pub.writer.Version == mqtt.V5 && m.refusal.Reason == mqtt.OverQuota:
		return nil // the CONNACK allowed this packet, and closing would lose the client's next messages at QoS 0 too
	case m.again:
		pub.leaveUnanswered(&m)
		return nil
	default:
		return m.refusal
	}
	if m.qos == 1 && p.Dup && pub.awaitsStorage(&m) {
		return nil // the first copy's PUBACK answers it
	}
	if m.heldID() != 0 {
		pub.named(m.id)
		// A repeat must never wait: its PUBREL could overtake it, and it would then be stored again.
		if _, known := pub.unstored[m.id]; known {
			return pub.checkUnstoredRepeat(&m)
		}
		if pub.holds(m.id) && slices.Contains(pub.held, m.held()) {
			pub.answerRepeat(m.id, pub.waiting)
			return nil
		}
		if pub.holds(m.id) {
			pub.reuse(m.id)
		}
		if pub.unstored == nil {
			pub.unstored = map[uint16]uint64{}
		}
		pub.unstored[m.id] = m.held().Checksum
	}
	pub.waiting, pub.waitingBytes = append(pub.waiting, m), pub.waitingBytes+m.size()
	return nil
}

// refuseMessage is the one place where that happens, so that the operator learns of each refusal, whatever the client makes of it.
func (pub *publisher) refuseMessage(m *message, topic []byte, why *mqtt.Error) {
	m.refusal = why
	pub.out.Notes = append(pub.out.Notes, Note{What: "refused a message", Why: why, Topic: string(topic[:min(len(topic), wire.MaxTopic)]), Loss: m.qos == 0})
}

// awaitsStorage reports whether a copy of a message is under way or waits.
func (pub *publisher) awaitsStorage(m *message) bool {
	same := func(other message) bool {
		return other.qos == m.qos && other.held() == m.held()
	}
	cmd := pub.owner.commandUnderWay()
	return cmd != nil && slices.ContainsFunc(cmd.messages, same) || slices.ContainsFunc(pub.waiting[:min(len(pub.waiting), repeatSearch)], same)
}

// takeContent copies into a message what is to be stored, or says why that cannot be.
func (pub *publisher) takeContent(m *message, p *mqtt.Packet) *mqtt.Error {
	switch err := wire.CheckTopic(p.Topic); {
	case err != nil:
		return mqtt.Errorf(mqtt.BadTopic, "%v", err)
	case mqtt.HasWildcard(p.Topic):
		return mqtt.Errorf(mqtt.BadTopic, "topic %q has a wildcard", p.Topic)
	case !pub.config.MayWrite(p.Topic):
		return pub.forbidden(p.Topic)
	}
	if p.Retain {
		m.Headers = wire.MQTTRetainHeaders()
	}
	if err := pub.takeProperties(m, p.List); err != nil {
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
		if err := pub.checkRetained(m); err != nil {
			return err
		}
	}
	m.Checksum = m.Sum()
	return nil
}

// checkRetained says why a message cannot be retained, or returns nil.
func (pub *publisher) checkRetained(m *message) *mqtt.Error {
	switch size := m.size() - messageOverhead; {
	case pub.config.IsCommand(m.Topic):
		return mqtt.Errorf(mqtt.NotAuthorized, "a command on %q may not be retained, since it would run again at each subscription; it waits for its gateway without that", m.Topic)
	case size > wire.MaxMQTTRetained:
		return mqtt.Errorf(mqtt.OverQuota, "a retained message of %d bytes, and the limit is %d", size, wire.MaxMQTTRetained)
	}
	return nil
}

func (pub *publisher) forbidden(topic []byte) *mqtt.Error {
	return mqtt.Errorf(mqtt.NotAuthorized, "%q may not write to topic %q", pub.config.Name, topic)
}

// canRefuse reports whether an acknowledgement can refuse a message. Otherwise only closing can.
func (pub *publisher) canRefuse(m *message) bool { return m.qos > 0 && pub.writer.Version == mqtt.V5 }

func (pub *publisher) checkUnstoredRepeat(m *message) *mqtt.Error {
	if pub.unstored[m.id] != m.held().Checksum {
		return mqtt.Errorf(mqtt.ProtocolError, "packet id %d is used for two messages at once", m.id)
	}
	return nil // the first copy's PUBREC answers it
}

// holds reports whether the cluster holds an id, and it is not being released.
func (pub *publisher) holds(id uint16) bool {
	cmd := pub.owner.commandUnderWay()
	return slices.ContainsFunc(pub.held, func(h wire.MQTTHeld) bool { return h.ID == id }) &&
		!slices.Contains(pub.releases, id) && (cmd == nil || !slices.Contains(cmd.released, id))
}

// answerEarlyRepeats is for the messages that came before the CONNACK, when the held ids were not known.
func (pub *publisher) answerEarlyRepeats() {
	others := pub.waiting[:0]
	for _, m := range pub.waiting {
		if m.heldID() == 0 || !slices.Contains(pub.held, m.held()) {
			others = append(others, m)
			continue
		}
		pub.answerRepeat(m.id, others)
		pub.waitingBytes -= m.size()
		delete(pub.unstored, m.id)
	}
	clear(pub.waiting[len(others):])
	pub.waiting = others
}

// inboxHasRoom is true however much waits if the PUBRELs that would make room for it are further
// on in the stream. It stays so until all have come, or each would have a command to itself.
func (pub *publisher) inboxHasRoom() bool {
	return len(pub.releases) < 4*wire.MaxMQTTReleases && (pub.waitingBytes < readAhead || pub.readsOnForAcks() ||
		pub.waitsForAnID() && slices.ContainsFunc(pub.held, func(h wire.MQTTHeld) bool { return pub.blocks(h.ID) }))
}

// readsOnForAcks reports whether PUBACKs may lie behind messages that are put off.
// It leaves half of the room to others, so that nobody has to give way for it.
func (pub *publisher) readsOnForAcks() bool {
	return pub.owner.commandUnderWay().hasMessagesPutOff() && pub.deliveries.awaitsAcknowledgement() && pub.waitingBytes < readAheadForAcks && pub.config.Room.hasUnder(MaxShared/2)
}

// blocks reports whether the release of a held id would make room for a message.
func (pub *publisher) blocks(id uint16) bool {
	return (len(pub.held) >= heldLimit || !slices.Contains(pub.unnamed, id)) && pub.holds(id)
}

// heldRoom returns how many ids may be held before this connection has to wait. Those that it has not named do not count against it.
// Nor does anything while a burst waits, whose PUBRELs lie behind all of it.
func (pub *publisher) heldRoom() int {
	if pub.waitingBytes >= burstBytes {
		return heldLimit
	}
	return min(wire.MaxMQTTHeld+len(pub.unnamed), heldLimit)
}

func (pub *publisher) waitsForAnID() bool {
	return len(pub.waiting) > 0 && pub.waiting[0].heldID() != 0 && len(pub.held) >= pub.heldRoom()
}

func (pub *publisher) awaitsRelease() bool {
	return pub.owner.commandUnderWay() == nil && len(pub.releases) == 0 && pub.waitsForAnID()
}

func (pub *publisher) takeReleases() []uint16 {
	n := min(len(pub.releases), wire.MaxMQTTReleases)
	taken := pub.releases[:n:n]
	pub.releases = pub.releases[n:]
	if len(pub.releases) == 0 {
		pub.releases = nil
	}
	return taken
}

// takeMessages returns the first of the waiting messages, as far as they fit a command with these releases.
func (pub *publisher) takeMessages(released []uint16) []message {
	if len(pub.releases) > 0 {
		return nil // one of those that are left may be for an earlier use of a message's id
	}
	held := 0
	for _, h := range pub.held {
		if !slices.Contains(released, h.ID) {
			held++
		}
	}
	n, bytes, room := 0, 0, pub.heldRoom()
	for ; n < min(len(pub.waiting), wire.MaxWindow); n++ {
		m := &pub.waiting[n]
		if m.heldID() != 0 {
			held++
		}
		if m.heldID() != 0 && held > room || n > 0 && (bytes+m.size() > wire.MaxPayload || pub.awaitsVerdict(m, pub.waiting[:n])) {
			break
		}
		bytes += m.size()
	}
	taken := pub.waiting[:n:n]
	pub.waiting, pub.waitingBytes = pub.waiting[n:], pub.waitingBytes-bytes
	if len(pub.waiting) == 0 {
		pub.waiting = nil
	}
	return taken
}

// release returns what the PUBCOMP must say. An id that is not held was either released before, and the client
// missed the answer, or its message was refused. Some clients report only the PUBCOMP to their programs.
func (pub *publisher) release(id uint16) *mqtt.Error {
	before := len(pub.held)
	pub.held = slices.DeleteFunc(pub.held, func(h wire.MQTTHeld) bool { return h.ID == id })
	if len(pub.held) == before && pub.refusedSome && pub.writer.Version == mqtt.V5 {
		return mqtt.Errorf(mqtt.UnknownID, "no message is held under packet id %d: it was refused, or has been released before", id)
	}
	return nil
}

// stored acknowledges all that a committed command has done.
func (pub *publisher) stored(cmd *command, replies []wire.Reply) {
	for _, id := range cmd.released {
		unknown := pub.release(id)
		if !pub.wasReused(id) {
			pub.complete(mqtt.PubComp, id, unknown)
		}
	}
	for i := range cmd.messages {
		m := &cmd.messages[i]
		if m.heldID() != 0 {
			delete(pub.unstored, m.id)
		}
		if m.refusal == nil {
			if replies[0].Result == wire.Refused {
				pub.refuseMessage(m, m.Topic, pub.refusalOf(m, &replies[0]))
			}
			replies = replies[1:]
		}
		pub.acknowledge(m)
	}
	clear(cmd.messages) // those that still wait share their array
	if len(pub.waiting) == 0 {
		pub.unstored = nil
	}
}

func (pub *publisher) refusalOf(m *message, reply *wire.Reply) *mqtt.Error {
	switch reply.Offset {
	case wire.RefusedForbidden:
		return pub.forbidden(m.Topic)
	case wire.RefusedMQTTRetained:
		return mqtt.Errorf(mqtt.OverQuota, "the retained messages of %q, or of the cluster, have no room for one on %q", pub.config.Name, m.Topic)
	case wire.RefusedMQTTTag:
		return mqtt.Errorf(mqtt.Unsupported, "%s %d is that of another message, or is below the session's highest %d, so that it may be", tagProperty, m.tag, wire.MaxMQTTTags)
	}
	return mqtt.Errorf(mqtt.OverQuota, "topic %q is new, and the cluster or %q has as many topics as it may", m.Topic, pub.config.Name)
}

func (pub *publisher) acknowledge(m *message) {
	switch {
	case m.refusal != nil && !pub.canRefuse(m):
		if m.qos > 0 {
			pub.leaveUnanswered(m)
			pub.silence() // its command may have stored later messages
		}
		if !m.again {
			pub.dropUnacknowledged()
			pub.owner.end(m.refusal)
		}
		return
	case m.refusal != nil:
		pub.refusedSome = pub.refusedSome || m.qos == 2
	case m.qos == 2:
		pub.held = append(pub.held, m.held())
	}
	switch {
	case pub.silenced:
		return
	case m.qos == 1:
		pub.complete(mqtt.PubAck, m.id, m.refusal)
	case m.qos == 2:
		pub.out.Write = pub.writer.Ack(pub.out.Write, mqtt.PubRec, m.id, m.refusal)
	}
	for _, id := range m.followers {
		if pub.named(id); pub.holds(id) { // or else the client has released it, and may have used it again
			pub.out.Write = pub.writer.Ack(pub.out.Write, mqtt.PubRec, id, nil)
		}
	}
}

// dropUnacknowledged forgets the waiting messages that the client will send again.
func (pub *publisher) dropUnacknowledged() {
	pub.waiting = slices.DeleteFunc(pub.waiting, func(m message) bool {
		if m.qos > 0 {
			pub.waitingBytes -= m.size()
		}
		return m.qos > 0
	})
}
