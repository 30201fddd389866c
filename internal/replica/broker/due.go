package broker

import (
	"math"
	"slices"
	"sort"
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
	d := Due{In: math.MaxInt64}
	if b.limits.Current().MaxAge > 0 && b.Floor() < b.entry.Commit {
		d.Pending, d.In = true, b.untilAged()
	}
	if in, holds := b.untilOldEnough(); holds {
		d.Pending, d.In = true, min(d.In, in)
	}
	d.Ages, d.AgesIn = d.Pending, d.In
	if !b.Expiring() {
		return d
	}
	for _, owner := range b.mqttConsumers() {
		if in, found := b.mqtt.UntilExpiry(mqttHost{b}, owner); found {
			d.Pending, d.In = true, min(d.In, in)
			d.Absent = append(d.Absent, AbsentConsumer{owner, b.holdsLog(owner)})
		}
	}
	return d
}

// mqttConsumers returns the consumers that have the position of an MQTT subscription, in no fixed order. They are few, and gateways' sessions are many.
func (b *Broker) mqttConsumers() (owners []string) {
	for name, position := range b.consumers.shared.first {
		if owner := b.consumers.at(position).owner; wire.IsMQTTPosition(name) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

const kindShutOut = wire.KindBroker + 37 // from format 6 on; empty

// AppendShutOut appends the command that keeps its entry's time from counting against consumers' MQTT sessions, since a full disk has refused some.
func AppendShutOut(dst []byte) []byte { return (&wire.Command{Kind: kindShutOut}).Append(dst) }

func (b *Broker) shutOut() {
	for _, owner := range b.mqttConsumers() {
		b.mqtt.Excuse(mqttHost{b}, owner, b.entry.Elapsed)
	}
}

// untilAged returns the log time until the age limit passes the next mark, or until an entry would leave one.
func (b *Broker) untilAged() time.Duration {
	r := &b.retention
	if next := sort.Search(len(r.marks), func(i int) bool { return r.marks[i].commit > b.release.cut.commit }); next < len(r.marks) {
		return b.limits.Current().MaxAge - (b.entry.Time - r.marks[next].time)
	}
	return max(minMarkTime, (b.entry.Time-r.floor.time)/marksPerLog)
}
