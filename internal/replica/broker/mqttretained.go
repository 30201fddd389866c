package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// This file joins package retained to the rest of the state.

// expireWhenFull is how many retained messages are checked for their expiry when one is refused for lack of room.
const expireWhenFull = 256

// writeRetained is write for an MQTT message that was published with RETAIN.
func (b mqttHost) writeRetained(at wire.Commit, connection wire.SessionID, i int) (value uint64, refused bool) {
	name, w := b.entry.Command.Name, &b.entry.Submit.Writes[i]
	isWill := b.entry.Submit.First == wire.MQTTWillRequest
	hasRoom := isWill && b.entry.Format.Has(rule.MQTTWillsAlwaysStored) || b.lastValues.HasRoom(name, w, isWill) // see HasRoomFor
	if len(w.Topic)+len(w.Headers)+len(w.Payload) > wire.MaxMQTTRetained || !hasRoom {
		b.lastValues.Expire(b, expireWhenFull)
		return wire.RefusedMQTTRetained, true
	}
	if value, refused = b.write(at, connection, i); !refused {
		b.lastValues.Put(b, name, w, at, connection)
	}
	return value, refused
}

func (b mqttHost) HasRecord(topic string, commit wire.Commit) bool {
	return b.topicLog.Retains([]byte(topic), commit)
}

func (b mqttHost) Date() int64 {
	if !b.entry.Format.Has(rule.MQTTDatedRetained) {
		return 0
	}
	return b.dates.Date().UnixNano()
}

// listRetained answers a wire.KindMQTTRetained.
func (b *Broker) listRetained(out *[]byte) {
	var q wire.MQTTRetainedQuery
	if out == nil || q.Decode(b.entry.Command.Body) != nil {
		apply.NoAnswer(out)
		return
	}
	page := b.lastValues.Query(mqttHost{b}, &q)
	*out = (&wire.Answer{Result: wire.OK, Commit: b.entry.Commit, MQTT: page.Append(nil)}).Append(*out)
}

var retainedSection = section{
	Name: "retained", Since: rule.MQTTRetained,
	Capture: func(b *Broker) checkpoint.Image { return checkpoint.Image{Write: b.lastValues.Capture(b.entry.Format)} },
	Load:    func(b *Broker, d *flat.Decoder) { b.lastValues.Load(d, b.entry.Format) },
}
