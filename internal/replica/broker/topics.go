package broker

import (
	"iter"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// This file joins package topiclog to the rest of the state.

// topicsHost implements topiclog.Host.
type topicsHost struct{ b *Broker }

func (h topicsHost) DiskFull() bool              { return h.b.table.Frozen() }
func (h topicsHost) MinAge() time.Duration       { return h.b.Shared().MinAge() }
func (h topicsHost) Archives() bool              { return h.b.Archiving().Store != "" }
func (h topicsHost) LocalFloor() wire.Commit     { return h.b.LocalFloor() }
func (h topicsHost) Ownership() wire.Ownership   { return h.b.splits.Ownership }
func (h topicsHost) KeepsLogForSplit() bool      { return h.b.lineups.Branched() }
func (h topicsHost) Credentials() int            { return max(h.b.table.Remembered(), h.b.table.Len()) }
func (h topicsHost) TopicsExplainedAtSplit() int { return h.b.pruning.explained }
func (h topicsHost) SenderMayBeRevoked() bool    { return h.b.revocations.SenderMayBeRevoked() }

func (h topicsHost) Discarded(prefix string, through wire.Commit) {
	h.b.fates.StartReview()
	h.b.lastValues.Discard(prefix, through)
}

func (h topicsHost) EndsHold(gateway string, issued uint64) bool {
	return h.b.revocations.EndsHold(gateway, issued)
}

// LacksSubscription reports whether a position is that of a consumer's subscription which no session
// of the running command's credential has. Nothing would ever advance or delete it.
// A restore makes one all the same, for the client to find when it subscribes again.
func (h topicsHost) LacksSubscription(position string) bool {
	b, cmd := h.b, &h.b.entry.Command
	return b.entry.Format.Has(rule.MQTTSessions) && !cmd.Gateway && cmd.Kind != kindRemakeMQTT && wire.IsMQTTPosition(position) && !b.mqtt.HasPosition(&cmd.Key, position)
}

// Floor is topiclog.State.Floor.
func (b *Broker) Floor() wire.Commit { return b.topicLog.Floor() }

// Topics is topiclog.State.Topics.
func (b *Broker) Topics(prefix string) iter.Seq[Topic] { return b.topicLog.Topics(prefix) }

// ConsumersIn is topiclog.State.ConsumersIn.
func (b *Broker) ConsumersIn(page ConsumerPage) func() []Consumer {
	return b.topicLog.ConsumersIn(page)
}

// Names is topiclog.State.Names.
func (b *Broker) Names() (names []MadeName, changed wire.Commit) { return b.topicLog.Names() }

// ChangedAfter is topiclog.State.ChangedAfter.
func (b *Broker) ChangedAfter(name string, commit wire.Commit) bool {
	return b.topicLog.ChangedAfter(name, commit)
}

// Keeping is topiclog.State.Keeping.
func (b *Broker) Keeping() Keeping { return b.topicLog.Keeping() }

// Sweeping is topiclog.State.Sweeping.
func (b *Broker) Sweeping() bool { return b.topicLog.Sweeping() }

// Deleting is topiclog.State.Deleting.
func (b *Broker) Deleting() bool { return b.topicLog.Deleting() }

// Expired is topiclog.State.Expired.
func (b *Broker) Expired() bool { return b.topicLog.Expired() }

// PassBytes is topiclog.State.PassBytes.
func (b *Broker) PassBytes() int64 { return b.topicLog.PassBytes() }

// ReviewRestore is topiclog.State.ReviewRestore. A group that a split made has copies of earlier commands, which no gateway reads.
func (b *Broker) ReviewRestore(r *RestoreReview, from int) (next int) {
	if b.splits.Group != 0 {
		return 0
	}
	return b.topicLog.ReviewRestore(r, from)
}

// Consumers is ConsumersIn a page that has them all.
func (b *Broker) Consumers() func() []Consumer {
	return b.ConsumersIn(ConsumerPage{Limit: topiclog.MaxConsumers, Ended: true})
}

// Lags is topiclog.State.Lags at a date.
func (b *Broker) Lags(date time.Time) func() []Lag {
	if b.entry.Clock.Unix() <= 0 {
		return b.topicLog.Lags(0)
	}
	return b.topicLog.Lags(max(0, date.Sub(b.dates.Date())))
}
