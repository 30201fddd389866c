package mqttconn

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// MQTT 3.1.1 can refuse a message only by closing the connection, and its client then sends that message first on every
// connection. Acknowledgements come in order, so a program may take one for all before it. Therefore no later message is
// acknowledged, or stored. If the refused one may be a repeat the connection lasts a little longer, so that the gateway gets its commands.
//
// With SkipRefused later messages are stored. mosquitto_pub takes the last acknowledgement for all the lines of its topic.
// So if the newest message has a refused one's topic, its PUBACK or PUBCOMP is held back until another message follows it. The connection
// stays open meanwhile, since the client would send that message again on its next.
// The same goes for every topic once the client has had two messages in flight beside the refused ones. Until then other
// topics are acknowledged at once, or a device that waits for each reading's acknowledgement would never send another.

// refusalDelay is how long a connection waits for another message after one that it has left unanswered.
const refusalDelay = 2 * time.Second

// maxRefusedTopics is more than a stock client's window, which its refused messages fill.
const maxRefusedTopics = 64

type unanswered struct {
	published   bool          // a message at QoS 1 or 2 has come
	barred      bool          // it takes no more of those, since one is refused
	silenced    bool          // nor does it acknowledge any that it has taken, so every PUBREL is for one before the refusal
	overlaps    bool          // a newer message has come before one that was stored was complete
	refusesAt   time.Duration // 0 unless a message has been left unanswered
	newestID    uint16        // of the client's last message at QoS 1 or 2, or 0 if that is complete or left unanswered
	newestTopic uint64        // a hash of its topic, or 0 if only its PUBREL has come
	heldBack    []byte        // its last acknowledgement, once that is due
	// refusedTopics has such a hash for each of the latest refusals that a message on the same topic could escape.
	refusedTopics []uint64
}

// noteNewest follows a packet for a message that is newer than all before it.
func (pub *publisher) noteNewest(id uint16, topic uint64) {
	pub.out.Write, pub.heldBack = append(pub.out.Write, pub.heldBack...), nil
	pub.newestID, pub.newestTopic = id, topic
}

// noteRelease follows a PUBREL. One for an earlier connection's message has that message's place in the order.
func (pub *publisher) noteRelease(id uint16) {
	if id != pub.newestID && (slices.Contains(pub.unnamed, id) || !pub.holds(id)) {
		pub.noteNewest(id, 0)
	}
}

// silence follows a refusal by the cluster, before which later messages may have been taken.
func (pub *publisher) silence() {
	if pub.silenced = pub.barred; pub.silenced {
		pub.dropUnacknowledged()
	}
}

// mayBar reports whether the cluster may refuse a message on every connection, and so stop those behind it.
func (pub *publisher) mayBar(m *message) bool {
	return m.again && !pub.canRefuse(m) && !pub.config.SkipRefused
}

// awaitsVerdict reports whether a message must stay out of a command. The cluster could refuse an earlier one there, and store this one, each time.
func (pub *publisher) awaitsVerdict(m *message, taken []message) bool {
	return m.qos > 0 && slices.ContainsFunc(taken, func(other message) bool { return pub.mayBar(&other) && (other.topic != m.topic || other.retain) })
}

// answerRepeat gives a stored message its PUBREC, but not before the verdict on those that wait ahead of it, or are under way.
func (pub *publisher) answerRepeat(id uint16, ahead []message) {
	lists := [2][]message{ahead}
	if cmd := pub.owner.commandUnderWay(); cmd != nil {
		lists[1] = cmd.messages
	}
	for _, list := range lists {
		for i := range slices.Backward(list) {
			if m := &list[i]; pub.mayBar(m) {
				if !slices.Contains(m.followers, id) {
					m.followers = append(m.followers, id)
				}
				pub.named(id)
				pub.unnamed = append(pub.unnamed, id) // or that message could wait for this id's room
				return
			}
		}
	}
	pub.out.Write = pub.writer.Ack(pub.out.Write, mqtt.PubRec, id, nil)
}

func (pub *publisher) leaveUnanswered(m *message) {
	pub.barred = !pub.config.SkipRefused
	if m.id == pub.newestID {
		pub.newestID = 0
	}
	if m.refusal.Reason == mqtt.OverQuota && !slices.Contains(pub.refusedTopics, m.topic) {
		pub.refusedTopics = append(pub.refusedTopics[max(0, len(pub.refusedTopics)+1-maxRefusedTopics):], m.topic)
	}
	pub.refusesAt = cmp.Or(pub.refusesAt, pub.now+refusalDelay)
}

// complete sends a PUBACK or a PUBCOMP, or holds it back.
func (pub *publisher) complete(ack mqtt.Type, id uint16, refusal *mqtt.Error) {
	pub.overlaps = pub.overlaps || id != pub.newestID && pub.newestID != 0
	sameTopic := len(pub.refusedTopics) > 0 && (pub.newestTopic == 0 || slices.Contains(pub.refusedTopics, pub.newestTopic))
	if id == pub.newestID && !pub.barred && (sameTopic || pub.overlaps && pub.refusesAt != 0) {
		pub.heldBack = pub.writer.Ack(nil, ack, id, refusal)
		return
	}
	if id == pub.newestID {
		pub.newestID = 0
	}
	pub.out.Write = pub.writer.Ack(pub.out.Write, ack, id, refusal)
}

// closesToRefuse reports whether the time has come to close the connection for a message that is left unanswered.
func (pub *publisher) closesToRefuse() bool {
	return pub.refusesAt != 0 && (pub.newestID == 0 || pub.barred) && pub.wakeAt(pub.refusesAt)
}
