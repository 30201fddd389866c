package broker

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Due is what the passing of log time would do for a full disk.
type Due struct {
	// Pending says that an age limit, or the end of an MQTT session, is to release records after In.
	Pending bool
	In      time.Duration
	// Ages and AgesIn say the same of an age limit alone.
	Ages   bool
	AgesIn time.Duration
	// Absent are the consumers of those sessions. Time must not count against one that could not come back.
	Absent []AbsentConsumer
}

// An AbsentConsumer has left an MQTT session that has unread records, and that will expire.
type AbsentConsumer struct {
	Name     string
	HoldsLog bool // it has yet to read the oldest record that holds the log
}

// Due returns the zero Due unless the disk is full.
func (b *Broker) Due() Due {
	if !b.table.Frozen() {
		return Due{}
	}
	var d Due
	d.In, d.Pending = b.topicLog.UntilAgeReleases()
	d.Ages, d.AgesIn = d.Pending, d.In
	if !b.Expiring() {
		return d
	}
	for _, owner := range b.topicLog.MQTTConsumers() {
		if in, found := b.mqtt.UntilExpiry(mqttHost{b}, owner); found {
			d.Pending, d.In = true, min(d.In, in)
			d.Absent = append(d.Absent, AbsentConsumer{owner, b.topicLog.HoldsLog(owner)})
		}
	}
	return d
}

const kindShutOut = wire.KindBroker + 37 // from format 6 on; empty

// AppendShutOut appends the command that keeps its entry's time from counting against consumers' MQTT sessions, since a full disk has refused some.
func AppendShutOut(dst []byte) []byte { return (&wire.Command{Kind: kindShutOut}).Append(dst) }

func (b *Broker) shutOut() {
	for _, owner := range b.topicLog.MQTTConsumers() {
		b.mqtt.Excuse(mqttHost{b}, owner, b.entry.Elapsed)
	}
}
