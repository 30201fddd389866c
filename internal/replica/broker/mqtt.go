package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
)

// This file joins the MQTT sessions to the rest of the state.

// mqttHost implements mqttsessions.Host.
type mqttHost struct{ *Broker }

func (b mqttHost) Now() mqttsessions.Moment {
	now := mqttsessions.Moment{
		Format: b.format, Commit: b.commit, Time: b.time, LeaseClock: b.table.Clock(), DiskFull: b.table.Frozen(), Receipts: b.limits.Receipts,
	}
	if l := &b.lineage; l.History.Began != 0 && b.format >= wire.Format6 {
		now.Restored = wire.SessionID(l.History.Began + 1)
		if !l.Unfinished {
			now.SinceRestore = b.time - l.finished
		}
	}
	return now
}

func (b mqttHost) Write(at wire.Commit, connection wire.SessionID, i int) (value uint64, refused bool) {
	if b.walk.submit.Writes[i].Headers.IsMQTTRetained() && b.format >= wire.Format5 {
		return b.writeRetained(at, connection, i)
	}
	return b.write(at, connection, i)
}

func (b mqttHost) DropPosition(owner string, gateway bool, name string) bool {
	key := consumerName{name: name}
	if gateway {
		key.gateway = owner
	}
	ref := b.consumers.find(key)
	found := ref != 0 && b.consumers.at(ref).owner == owner
	if found {
		b.dropConsumer(ref)
	}
	return found
}

func (b mqttHost) HasUnread(name string) bool {
	ref := b.consumers.find(consumerName{name: name})
	return ref != 0 && b.holdsRecord(b.consumers.at(ref))
}

// Disowns leaves a consumer's sessions in the first group.
func (b mqttHost) Disowns(owner string, gateway bool) bool {
	if s := &b.splits; s.Map != nil && gateway {
		return wire.Owner(s.Map, owner) != s.Group
	}
	return b.splits.Group != 0
}

func (b mqttHost) Fold(x, y uint64) { b.fold(x, y) }

// mqttSubmit runs a submit that has an MQTT part.
func (b *Broker) mqttSubmit(out *[]byte) {
	var a wire.Answer
	w := b.walk
	request := mqttsessions.Request{Command: &w.command, Submit: &w.submit, At: w.at, FirstWrite: w.firstWrite(), End: w.end()}
	if !b.mqtt.Apply(mqttHost{b}, request, &a) {
		b.skip(out)
	} else if out != nil {
		*out = a.Append(*out)
	}
}

// settleMQTT is mqttsessions.Table.Peek for such a submit.
func (b *Broker) settleMQTT() (_ wire.Result, news []byte, settled bool) {
	return b.mqtt.Peek(mqttHost{b}, mqttsessions.Request{Command: &b.walk.command, Submit: &b.walk.submit})
}

// peekMQTT answers such a submit without the log.
func (b *Broker) peekMQTT(dst []byte) []byte {
	w := b.walk
	if result, news, _ := b.settleMQTT(); result != 0 {
		return (&wire.Answer{Result: result, Session: w.submit.Session, Nonce: w.submit.Nonce, Commit: b.commit, MQTT: news}).Append(dst)
	}
	return answer.Later(dst, &w.command.Key, &w.submit, b.commit)
}

// mqttExpired runs a wire.KindMQTTExpired.
func (b *Broker) mqttExpired(out *[]byte) {
	b.mqtt.Swept(mqttHost{b}, mqttsessions.Request{Command: &b.walk.command, At: b.walk.at})
	if out != nil {
		*out = (&wire.Answer{Result: wire.OK, Commit: b.walk.at, MQTT: b.mqtt.AnyExpired()}).Append(*out)
	}
}

// finishMQTT follows an entry's commands. It ends the sessions whose time is up, and gives the first part the entry's summonses.
func (b *Broker) finishMQTT(parts []Part, elapsed time.Duration) {
	if b.mqtt.Presence.NeedsAdvance() {
		b.mqtt.Watch(mqttHost{b}, elapsed)
	}
	b.lastValues.Sweep(mqttHost{b})
	if b.mqtt.IsDue(b.time) {
		b.walk = &step{at: b.commit} // positions are deleted at the entry's last number
		b.mqtt.Expire(mqttHost{b})
	}
	if summoned := b.mqtt.TakeSummons(); len(parts) > 0 {
		parts[0].Summoned = summoned
	}
}

func (b *Broker) disownMQTT() { b.mqtt.Disown(b.format, b.walk.at) }

// Expiring reports whether some MQTT session, lease or delay of a will may run out, which it does only as entries move log time on.
func (b *Broker) Expiring() bool { return b.mqtt.Expiring() || !b.mqtt.Presence.Idle() }

// HasExpiredMQTT reports whether some expired MQTT session has positions in another group,
// which edges should delete. They delete none on the word of a log that may be old.
func (b *Broker) HasExpiredMQTT() bool { return b.mqtt.HasExpired() && !b.lineage.Frozen() }

// Wills is presence.Table.Wills.
func (b *Broker) Wills(yield func(credential string, will wire.MQTTWill) bool) {
	b.mqtt.Presence.Wills(yield)
}

// ForgetfulClients is mqttsessions.Table.ForgetfulClients.
func (b *Broker) ForgetfulClients(most int) (count int, fullest []mqttsessions.ForgetfulClient) {
	return b.mqtt.ForgetfulClients(most)
}

// lacksSubscription reports whether a position is that of a consumer's subscription which no session
// of the running command's credential has. Nothing would ever advance or delete it.
// A restore makes one all the same, for the client to find when it subscribes again.
func (b *Broker) lacksSubscription(position string) bool {
	cmd := &b.walk.command
	return b.format >= wire.Format3 && !cmd.Gateway && cmd.Kind != kindRemakeMQTT && wire.IsMQTTPosition(position) && !b.mqtt.HasPosition(&cmd.Key, position)
}

// lacksSessionPosition reports whether an operation would make the position of a gateway's MQTT session
// on a full disk. Its edge is told so, and reads from the gateway's shared position meanwhile.
func (b *Broker) lacksSessionPosition(p *wire.Position) bool {
	name := positionName(&b.walk.command, p)
	return b.format >= wire.Format4 && b.table.Frozen() && p.Op == wire.PositionOpen && name.ofSession() && b.consumers.find(name) == 0
}

var mqttSection = section{
	name: "mqtt", since: wire.Format3, share: 6,
	capture: func(b *Broker) image {
		write, release := b.mqtt.Capture(b.format)
		return image{write: write, release: release}
	},
	load: func(b *Broker, d *flat.Decoder) { b.mqtt.Load(d, b.format) },
}

// seatHasLeft is hasLeft for an MQTT session. Its key differs from its credential's in the first byte, and the anchors have only the latter.
func (b *Broker) seatHasLeft(seat *wire.Key, used uint64) bool {
	for i := range byte(wire.MaxMQTTSeats) {
		credential := *seat
		if credential[0] ^= i; b.anchors.keys.Find(&credential) != 0 {
			return b.hasLeft(&credential, used)
		}
	}
	return b.hasLeft(seat, used)
}
