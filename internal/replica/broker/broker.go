// Package broker is the replicated state machine: the client table, topics,
// named positions, retention and revocations, as a function of the log alone.
//
// The log is also the message store. It holds duplicates and refused writes
// beside the records, so the broker's verdicts on each entry are put into a
// later entry, and package logread pairs the two.
//
// A Broker belongs to the goroutine that applies, except where a method says
// otherwise. No bytes in an entry's body can make it panic.
package broker

import (
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/dates"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/fates"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/lineage"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
	"corvale.example/harrowgate/internal/replica/retained"
	"corvale.example/harrowgate/internal/replica/revocations"
	"corvale.example/harrowgate/internal/replica/tags"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// Broker is the state machine. Make one with New or Load.
type Broker struct {
	state
	err error

	leaseWaits leaseWaits

	decided [wire.MaxWindow]session.Answer
	answers answer.Writer
	verdict verdictWriter
	ahead   lookahead

	decoded  decoded
	scouting scouting

	mu      sync.Mutex // guards what follows, which other goroutines read
	visible visible
	pending pending
}

// state is all that a checkpoint restores, but for the pending verdicts.
type state struct {
	entry       *apply.Entry
	mismatches  uint64 // verdict commands voided
	limits      *limits.Table
	table       *session.Table
	topicLog    *topiclog.State
	revocations *revocations.Table
	bindings    bindings
	directory   directory.Directory
	tags        *tags.Table
	dates       *dates.Clock
	mqtt        mqttsessions.Table
	lastValues  retained.Table // MQTT's retained messages
	trail       auditTrail
	writers     writers
	lineage     *lineage.Table
	lineups     lineup.State
	splits      lineup.Splits
	pruning     pruning
	anchors     anchors
	fates       fates.Table
	archive     archived.List
	fleetSteps  int // recipients that the running entry has stored, handed over or confirmed; 0 between entries
}

// visible is the state after the last whole entry, as other goroutines see it.
type visible struct {
	view  logread.View // but for the fields that Decoder.View adds
	dates dates.Calendar
}

// empty returns a broker whose tables are joined to each other, and have nothing in them.
func empty() *Broker {
	b := new(Broker)
	b.entry = new(apply.Entry)
	b.limits = limits.NewTable(b.entry)
	b.lineage = lineage.NewTable(b.entry)
	b.revocations = revocations.NewTable(b.entry)
	b.dates = dates.NewClock(b.entry, b.lineage)
	b.tags = tags.NewTable(b.entry, b.limits, b.dates)
	b.topicLog = topiclog.New(b.entry, b.limits, b.lineage, topicsHost{b}, &b.scouting.latch)
	return b
}

// New returns the state before the first entry.
func New() *Broker {
	b := empty()
	b.entry.Format = wire.Format1
	table, err := session.New(b.limits.Current().ClientTable())
	if err != nil {
		panic(err)
	}
	b.table = table
	tablehook.Of(table).UseFirstRules()
	return b
}

// A Part is a run of an entry's commands whose sender wants answers.
type Part struct {
	// Size is its length in bytes. Parts cover the body from its start.
	Size int
	// Answers is appended to: for each command, a whole frame or the mark of
	// wire.AppendNoAnswer. The primary's own commands add nothing.
	Answers []byte
	// Err is set if one of the primary's own commands changed nothing, to why.
	Err error
	// Summoned is set in the first part, to the MQTT connections that the entry has summoned: see wire.Summons.
	Summoned []wire.SessionID
}

// Apply runs the next committed entry, of any kind. Parts receive the answers
// and have no effect on the state; a backup passes none. Check Err afterwards.
// It passes over the entries that a lineup has logged after its fork.
func (b *Broker) Apply(e vsr.Entry, parts []Part) {
	if b.err != nil || !b.admit(e.View) {
		return
	}
	decoded := b.decoded.take(&e) // while the latch is open
	b.beginScouted()
	defer b.scouting.latch.Open()
	b.lineage.Follow(&e)
	if e.Op != b.entry.Op+1 || e.First() != b.entry.Commit+1 {
		panic(fmt.Sprintf("broker: apply op %d from number %d, after op %d and number %d", e.Op, e.First(), b.entry.Op, b.entry.Commit))
	}
	elapsed := max(0, e.Time-b.entry.Time)
	b.entry.Op, b.entry.Time, b.entry.Elapsed = e.Op, b.entry.Time+elapsed, elapsed
	b.table.Advance(b.entry.Time)
	b.entry.Clock = time.UnixMilli(int64(e.Clock))
	b.enterFormat(wire.Format(e.Format))
	b.verdict.reset(b.entry.Commit)

	all, partStart := parts, 0
	for b.ahead.start(&e, decoded); b.next(); {
		for len(parts) > 0 && int(b.ahead.summary.offset) >= partStart+parts[0].Size {
			partStart, parts = partStart+parts[0].Size, parts[1:]
		}
		var part *Part
		if len(parts) > 0 {
			part = &parts[0]
		}
		if v := b.ahead.summary; v.plain && v.pass(b, part) {
			continue
		}
		b.ahead.turnToStep()
		if b.command(part); b.err != nil {
			return
		}
	}

	b.entry.Commit = e.Last
	b.entry.Bytes += uint64(e.Size())
	empty := len(e.Body()) == 0
	b.topicLog.ContinueDeletions(empty)
	b.finishMQTT(all, elapsed)
	b.finishSplit()
	b.reviewFates(elapsed, empty)
	b.topicLog.Retain(e.Size(), empty)
	b.followFloor()
	b.tags.EndEntry()
	b.entry.Fold(uint64(b.entry.Commit+wire.Commit(b.entry.Time)), uint64(b.Floor()))

	b.mu.Lock()
	if b.verdict.needed {
		b.pending.add(e.Op, b.verdict.bytes)
	}
	b.publish()
	b.mu.Unlock()
}

// command runs the command that b.entry.Step is at.
func (b *Broker) command(part *Part) {
	w := b.entry.Step
	var out *[]byte
	if part != nil {
		out = &part.Answers
	}
	switch kind := w.Command.Kind; {
	case b.disowned():
		b.verdict.needed = true
		apply.NoAnswer(out)
	case kind >= wire.KindSubmit && kind <= wire.KindPosition && b.revocations.SenderMayBeRevoked():
		b.putOff(out)
	case kind == wire.KindSubmit && w.WellFormed:
		b.writers.sample(b.entry, b)
		b.anchors.note(b.entry)
		b.submit(out)
	case kind == wire.KindClose:
		b.close(out)
	case kind == wire.KindBarrier && b.entry.Format.Has(rule.Barriers):
		b.barrier(out)
	case kind == wire.KindMQTTExpired && b.entry.Format.Has(rule.MQTTSessionExpiry):
		b.mqttExpired(out)
	case kind == wire.KindMQTTPositions && b.entry.Format.Has(rule.MQTTPositionListing):
		b.topicLog.ListMQTTPositions(out)
	case kind == wire.KindMQTTLease && b.entry.Format.Has(rule.MQTTWills):
		b.renewMQTTLease(out)
	case kind == wire.KindMQTTRetained && b.entry.Format.Has(rule.MQTTRetained):
		b.listRetained(out)
	case kind == wire.KindPosition:
		b.topicLog.RunPosition(out)
	case kind == wire.KindFleet && b.entry.Format.Has(rule.FleetCommands):
		b.fleetRequest(out)
	case kind == wire.KindHandOver && b.entry.Format.Has(rule.FleetCommands):
		b.handOver(out)
	case kind == wire.KindKafka && b.entry.Format.Has(rule.Kafka):
		b.topicLog.RunKafka(out)
	case kind >= wire.KindBroker:
		if err := b.control(); err != nil {
			b.trail.refusedAt = w.At
			if part != nil {
				part.Err = err
			}
		}
	case kind == wire.KindSubmit:
		b.entry.SkipMalformed(out)
	default:
		b.stopAtUnknown()
	}
}

// publish shows the present state to other goroutines. The caller holds b.mu.
func (b *Broker) publish() {
	v := &b.visible.view
	*v, b.visible.dates = b.topicLog.View(), b.dates.Calendar()
	v.Op, v.Commit, v.Ownership = b.entry.Op, b.entry.Commit, b.splits.Ownership
	v.Skips, v.Views, v.Trail = b.lineage.Skips(), b.lineage.Views(), b.trail.Trail
	v.Local = b.archive.Local()
}

// Applied returns the last entry applied and the highest commit number used.
// Any goroutine may call it.
func (b *Broker) Applied() (op vsr.Op, commit wire.Commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.visible.view.Op, b.visible.view.Commit
}

// Digest returns, in constant time, a running hash of every decision so far.
// Replicas that agree have the same digest after the same entry.
func (b *Broker) Digest() uint64 { return flat.Mix(b.entry.Digest, b.table.Digest()) }
