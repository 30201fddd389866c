package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
)

// This file tells an MQTT connection what has become of its session, also when the log has no room for the question.

// mqttCheck answers a check, and returns the connection's session if it still has one. A session that
// would not outlast its connection is not needed for reading, so one that has only been forgotten passes.
func (b *Broker) mqttCheck() (wire.Result, flat.Ref) {
	w, m := b.walk, &b.mqtt
	if ref := m.find(&w.command.Key, w.submit.Session); ref != 0 {
		return wire.OK, ref
	}
	if successor, _, _, _ := b.mqttSeats(m.command.Client); successor != 0 || m.command.Persistent {
		return wire.SessionEnded, 0
	}
	return wire.OK, 0
}

// peekMQTT answers a check on a full disk, since the reading that waits for it may be what frees space.
func (b *Broker) peekMQTT(dst []byte) []byte {
	s := &b.walk.submit
	if !b.table.Frozen() || s.Session > wire.SessionID(b.commit) || b.mqtt.command.Decode(s) != nil || !b.mqtt.command.Checks {
		return answer.Later(dst, &b.walk.command.Key, s, b.commit)
	}
	a := wire.Answer{Session: s.Session, Commit: b.commit}
	a.Result, _ = b.mqttCheck()
	return a.Append(dst)
}

// mqttRefuseOusted answers the command of a connection that has lost its session. If that command
// ran before, the answer has a reply for each write.
func (b *Broker) mqttRefuseOusted(a *wire.Answer) wire.Result {
	w, m := b.walk, &b.mqtt
	for seat := range wire.MaxMQTTSeats {
		if ref := m.table.Find(seatKey(&w.command.Key, seat)); ref != 0 && m.table.At(ref).ousted == (mqttOusted{w.submit.Session, m.command.Number}) {
			a.Replies = slices.Repeat([]wire.Reply{{Result: wire.Replayed}}, len(w.submit.Writes))
		}
	}
	return wire.SessionEnded
}

// lacksSessionPosition reports whether an operation would make the position of a gateway's MQTT session
// on a full disk. Its edge is told so, and reads from the gateway's shared position meanwhile.
func (b *Broker) lacksSessionPosition(p *wire.Position) bool {
	name := positionName(&b.walk.command, p)
	return b.format >= wire.Format4 && b.table.Frozen() && p.Op == wire.PositionOpen && name.ofSession() && b.consumers.byName[name] == 0
}
