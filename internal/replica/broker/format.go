package broker

import (
	"fmt"

	"corvale.example/harrowgate/internal/base/tablehook"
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
	if (b.entry.Format == wire.Format2 || b.entry.Format == wire.Format3) && format >= wire.Format6 {
		b.topicLog.AwaitRegister()
	}
	if b.entry.Format >= wire.Format2 && b.entry.Format < wire.Format5 && format >= wire.Format6 { // format 1 had no deadlines
		b.dates.AllowForUpgradeStop()
	}
	if b.entry.Format < wire.Format2 && format >= wire.Format2 {
		b.enterFormat2()
	}
	if b.entry.Format < wire.Format3 && format >= wire.Format3 {
		b.enterFormat3()
	}
	if b.entry.Format < wire.Format4 && format >= wire.Format4 {
		b.enterFormat4()
	}
	if b.entry.Format < wire.Format5 && format >= wire.Format5 {
		b.enterFormat5()
	}
	if b.entry.Format < wire.Format6 && format >= wire.Format6 {
		b.enterFormat6()
	}
	if b.entry.Format < wire.Format7 && format >= wire.Format7 {
		b.enterFormat7()
	}
}

// enterFormat2 runs once, before the commands of the first entry in format 2.
// It carries the state of format 1 over to the new rules.
func (b *Broker) enterFormat2() {
	b.entry.Format = wire.Format2
	b.tags.BeginKeeping()
	b.revocations.SettleOldDates()
	b.topicLog.EnterFormat()
	b.limits.RaiseOldTopicDefault()
	tablehook.Of(b.table).Upgrade()
	b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
}

// enterFormat3 runs once, before the commands of the first entry in format 3.
// It carries the state of format 2 over to the new rules.
func (b *Broker) enterFormat3() {
	b.entry.Format = wire.Format3
	b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
}

// enterFormat4 runs once, before the commands of the first entry in format 4.
// It carries the state of format 3 over to the new rules.
func (b *Broker) enterFormat4() {
	b.entry.Format = wire.Format4
	tablehook.Of(b.table).Revise()
	b.topicLog.EnterFormat()
	b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
}

// enterFormat5 runs once, before the commands of the first entry in format 5.
// It carries the state of format 4 over to the new rules.
func (b *Broker) enterFormat5() {
	b.entry.Format = wire.Format5
	tablehook.Of(b.table).CompactSnapshots()
	b.revocations.LetBareTicketsRunOut()
	b.dates.DoubtUncountedJumps()
	b.topicLog.EnterFormat()
	b.tags.BeginDating()
	b.anchors.since = b.entry.Commit
	b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
}

// enterFormat6 runs once, before the commands of the first entry in format 6.
// It carries the state of format 5 over to the new rules.
func (b *Broker) enterFormat6() {
	b.entry.Format = wire.Format6
	b.topicLog.EnterFormat()
	tablehook.Of(b.table).KeepStranded()
	b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
}

// enterFormat7 runs once, before the commands of the first entry in format 7.
// It carries the state of format 6 over to the new rules.
func (b *Broker) enterFormat7() {
	b.entry.Format = wire.Format7
	b.entry.Fold(uint64(b.entry.Format), uint64(b.entry.Commit))
}

// stopAtUnknown stops at the command that b.entry.Step is at.
func (b *Broker) stopAtUnknown() {
	b.err = fmt.Errorf("op %d holds a command of kind %d, which this build does not know in format %d: upgrade this replica",
		b.entry.Op, b.entry.Command.Kind, b.entry.Format)
}
