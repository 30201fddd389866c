package mqttconn

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// This file keeps the client from being sent more unfinished messages than it takes.

// assumedMaximum is how many messages at QoS 2 a client takes that gives no Receive Maximum.
// A Mosquitto bridge in MQTT 3.1.1 acknowledges any further ones, and drops them.
const assumedMaximum = 20

// sendRoom returns how many more messages at QoS 1 the client will take.
func (sub *subscriber) sendRoom() int { return sub.sendWindow - len(sub.inFlight) }

// hasRoomAtQoS2 reports whether a client that has sendRoom will take a message at QoS 2.
func (sub *subscriber) hasRoomAtQoS2() bool {
	if sub.config.Gateway {
		return !slices.ContainsFunc(sub.outgoing, (*outgoing).isUnderWay)
	}
	return sub.receiveMaximum != 0 || len(sub.inFlight)+min(len(sub.withheld.ids), assumedMaximum/2) < assumedMaximum
}

// windowAtQoS2 returns how many deliveries may be under way. A gateway gets one at a time, because a
// program that exits or restarts loses every message for which its library has sent a PUBREC and had no PUBREL.
func (sub *subscriber) windowAtQoS2() int {
	if sub.config.Gateway {
		return 1
	}
	return cmp.Or(sub.receiveMaximum, assumedMaximum)
}

func (sub *subscriber) takeWindow(id uint16) {
	if sub.inFlight == nil {
		sub.inFlight = map[uint16]struct{}{}
	}
	sub.inFlight[id] = struct{}{}
}

// refund makes up for so many more messages that the client may hold beside those in its window. Mosquitto counts them against its
// maximum, and then fails or drops the next PUBLISH. Each PUBCOMP that it sends gives it a place back, even one for an id that has no message.
//
// Most clients that give no Receive Maximum count nothing. So their window shrinks by up to half before they are sent such PUBRELs.
func (sub *subscriber) refund(held int) {
	count := min(sub.sendWindow, sub.sendWindow+held-sub.receiveMaximum)
	if sub.receiveMaximum == 0 {
		count = min(held, min(len(sub.withheld.ids), assumedMaximum)-assumedMaximum/2)
	}
	for ; count > 0 && !sub.isInUse(emptyID); count-- {
		sub.releaseNothing()
	}
}

// releaseNothing sends a PUBREL for no message.
func (sub *subscriber) releaseNothing() {
	sub.out.Write = sub.writer.Ack(sub.out.Write, mqtt.PubRel, emptyID, nil)
	sub.emptyReleases++
}

// refundInherited follows the CONNACK. Mosquitto's library keeps a copy for each repeat, and those are not counted.
func (sub *subscriber) refundInherited() {
	held := len(sub.withheld.ids)
	if sub.repeated || len(sub.outgoing) > 0 {
		held += defaultSendWindow
	}
	sub.refund(held)
}

// refundEarlierSessions follows a SUBSCRIBE at QoS 2. Mosquitto's library keeps its copies through a clean start, so a new session's client may
// hold some if its credential has been sent any. This does not follow the CONNACK, since a client that only publishes might close
// its socket with the PUBRELs unread, and the reset could lose its last messages.
func (sub *subscriber) refundEarlierSessions() {
	if !sub.mayHoldOld {
		return
	}
	sub.mayHoldOld, sub.repeated = false, true
	sub.refundInherited()
	// A bridge in MQTT 3.1.1 counts them too. Other clients in that version are spared, since some libraries fail at such a PUBREL.
	for sub.conn.bridge && sub.receiveMaximum == 0 && sub.emptyReleases < assumedMaximum {
		sub.releaseNothing()
	}
}

// maxCleanWithheld is how many PUBRELs closeIfWindowFills lets one connection withhold. What two connections leave
// then fits into assumedMaximum, beside a message at QoS 1.
const maxCleanWithheld = assumedMaximum/2 - 1

// closeIfWindowFills follows a withheld PUBREL. A Mosquitto bridge with a clean session also counts the messages that its last
// connection left unreleased, though none from before that. If its CONNECT does not show a bridge, refundEarlierSessions
// cannot give it those places back, and it would acknowledge a command and drop it. So no connection may leave many.
func (sub *subscriber) closeIfWindowFills() {
	if !sub.conn.persistent && !sub.conn.bridge && sub.receiveMaximum == 0 && len(sub.withheld.ids) >= maxCleanWithheld {
		sub.owner.dismiss(mqtt.Errorf(mqtt.Unavailable, "the client may hold %d commands that ended before their PUBREL, and connecting again gives it room", len(sub.withheld.ids)))
	}
}
