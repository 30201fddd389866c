package broker

import (
	"fmt"

	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Format returns the format of the last entry applied.
func (b *Broker) Format() wire.Format { return b.entry.Format }

// Err returns why the broker has stopped, or nil. It stops at a command that it
// does not know, since passing over one could make it differ from its peers.
// Its state is then partly applied, and must be neither served nor saved.
func (b *Broker) Err() error { return b.err }

// enterFormat takes the state through each format up to that of the entry being applied.
func (b *Broker) enterFormat(format wire.Format) {
	old := b.entry.Format
	if old.Has(rule.ReleaseByTopic) && !old.Has(rule.UnsureRegisterKeepsRecords) && format.Has(rule.AwaitedRegister) {
		b.topicLog.Register().Await()
	}
	stopped := !old.Has(rule.CountedClockJumps) && format.Has(rule.FarDeadlines) ||
		!old.Has(rule.FarDeadlines) && format.Has(rule.StopFromFormat5) ||
		!old.Has(rule.StopFromFormat5) && format.Has(rule.StopFromFormat6)
	if stopped && old.Has(rule.Deadlines) {
		b.dates.AllowForUpgradeStop()
	}
	for b.entry.Format < min(format, wire.LatestFormat) {
		b.entry.Format++
		b.convertState()
		b.topicLog.EnterFormat()
		b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
	}
}

// convertState carries the state over to the entry's format from the one before. It runs once
// for each format, before the commands of the first entry that has it.
func (b *Broker) convertState() {
	switch clients := tablehook.Of(b.table); b.entry.Format {
	case wire.Format2:
		b.tags.BeginKeeping()
		b.revocations.SettleOldDates()
		b.limits.RaiseOldTopicDefault()
		clients.Upgrade()
	case wire.Format4:
		clients.Revise()
	case wire.Format5:
		clients.CompactSnapshots()
		b.revocations.LetBareTicketsRunOut()
		b.dates.DoubtUncountedJumps()
		b.tags.BeginDating()
		b.anchors.since = b.entry.Commit
	case wire.Format6:
		clients.KeepStranded()
	case wire.Format7:
		clients.BeLean()
	case wire.Format8:
		clients.BeExact()
	default:
	}
}

// stopAtUnknown stops at the command that b.entry.Step is at.
func (b *Broker) stopAtUnknown() {
	b.err = fmt.Errorf("op %d holds a command of kind %d, which this build does not know in format %d: upgrade this replica",
		b.entry.Op, b.entry.Command.Kind, b.entry.Format)
}
