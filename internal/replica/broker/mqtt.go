package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
)

// This file joins the MQTT sessions to the rest of the state.

// mqttHost implements mqttsessions.Host.
type mqttHost struct{ *Broker }

func (b mqttHost) Now() mqttsessions.Moment {
	now := mqttsessions.Moment{
		Format: b.entry.Format, Commit: b.entry.Commit, Time: b.entry.Time, LeaseClock: b.table.Clock(), DiskFull: b.table.Frozen(), Receipts: b.limits.Current().Receipts,
	}
	if began := b.lineage.Began(); began != 0 && b.entry.Format.Has(rule.MQTTExpiryFromRestore) {
		now.Restored, now.SinceRestore = wire.SessionID(began+1), b.lineage.SinceRestore()
	}
	return now
}

func (b mqttHost) Write(at wire.Commit, connection wire.SessionID, i int) (value uint64, refused bool) {
	if b.entry.Submit.Writes[i].Headers.IsMQTTRetained() && b.entry.Format.Has(rule.MQTTRetained) {
		return b.writeRetained(at, connection, i)
	}
	return b.write(at, connection, i)
}

func (b mqttHost) DropPosition(owner string, gateway bool, name string) bool {
	return b.topicLog.DropOwnPosition(owner, gateway, name)
}

func (b mqttHost) HasUnread(name string) bool { return b.topicLog.HasUnread(name) }

func (b mqttHost) HasConsumer(name string) bool { return b.topicLog.HasConsumer(name) }

// Disowns leaves a consumer's sessions in the first group.
func (b mqttHost) Disowns(owner string, gateway bool) bool {
	if s := &b.splits; s.Map != nil && gateway {
		return wire.Owner(s.Map, owner) != s.Group
	}
	return b.splits.Group != 0
}

func (b mqttHost) Fold(x, y uint64) { b.entry.Fold(x, y) }

// mqttSubmit runs a submit that has an MQTT part.
func (b *Broker) mqttSubmit(out *[]byte) {
	var a wire.Answer
	w := b.entry.Step
	request := mqttsessions.Request{Command: &w.Command, Submit: &w.Submit, At: w.At, FirstWrite: w.FirstWrite(), End: w.End()}
	if !b.mqtt.Apply(mqttHost{b}, request, &a) {
		b.entry.SkipMalformed(out)
	} else if out != nil {
		*out = a.Append(*out)
	}
}

// settleMQTT is mqttsessions.Table.Peek for such a submit.
func (b *Broker) settleMQTT() (_ wire.Result, news []byte, settled bool) {
	return b.mqtt.Peek(mqttHost{b}, mqttsessions.Request{Command: &b.entry.Command, Submit: &b.entry.Submit})
}

// peekMQTT answers such a submit without the log.
func (b *Broker) peekMQTT(dst []byte) []byte {
	w := b.entry.Step
	if result, news, _ := b.settleMQTT(); result != 0 {
		return (&wire.Answer{Result: result, Session: w.Submit.Session, Nonce: w.Submit.Nonce, Commit: b.entry.Commit, MQTT: news}).Append(dst)
	}
	return answer.Later(dst, &w.Command.Key, &w.Submit, b.entry.Commit)
}

// mqttExpired runs a wire.KindMQTTExpired.
func (b *Broker) mqttExpired(out *[]byte) {
	b.mqtt.Swept(mqttHost{b}, mqttsessions.Request{Command: &b.entry.Command, At: b.entry.At})
	if out != nil {
		*out = (&wire.Answer{Result: wire.OK, Commit: b.entry.At, MQTT: b.mqtt.AnyExpired()}).Append(*out)
	}
}

// finishMQTT follows an entry's commands. It ends the sessions whose time is up, and gives the first part the entry's summonses.
func (b *Broker) finishMQTT(parts []Part, elapsed time.Duration) {
	if b.mqtt.Presence.NeedsAdvance() {
		b.mqtt.Watch(mqttHost{b}, elapsed)
	}
	b.lastValues.Sweep(mqttHost{b})
	if b.mqtt.IsDue(b.entry.Time) {
		b.entry.Step = &apply.Step{At: b.entry.Commit} // positions are deleted at the entry's last number
		b.mqtt.Expire(mqttHost{b})
	}
	if summoned := b.mqtt.TakeSummons(); len(parts) > 0 {
		parts[0].Summoned = summoned
	}
}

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

var mqttSection = section{
	Name: "mqtt", Since: rule.MQTTSessions, Share: 6,
	Capture: func(b *Broker) checkpoint.Image {
		write, release := b.mqtt.Capture(b.entry.Format)
		return checkpoint.Image{Write: write, Release: release}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.mqtt.Load(d, b.entry.Format) },
}
