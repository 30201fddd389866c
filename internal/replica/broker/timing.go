package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// From format 5 on.
const (
	kindSkipped wire.Kind = 61 // | Timing.Skipped in milliseconds 8 |
	kindMargin  wire.Kind = 62 // | Timing.Margin in milliseconds 8 |
)

// Timing is what the log says of the time, beside the clock in each entry's header.
type Timing struct {
	Lead    time.Duration // of the clock over the date
	Skipped time.Duration // the sum of the clock's jumps: see wire.ClockJump
	// Margin is the time that a write must have left until its deadline. It is 0 unless commits take longer than wire.MaxGrace.
	Margin time.Duration
}

// timing is the part of Timing that format 5 added, in milliseconds.
type timing struct {
	skipped, margin uint64
	countedFrom     uint64 // the clock at its last jump
	byUpgrade       uint64 // the part of skipped that is due to the stop for an upgrade; from format 6 on
}

// AppendTiming appends the commands that change the log's timing, and returns how many those are.
func AppendTiming(dst []byte, from, to Timing) (_ []byte, commands int) {
	add := func(kind wire.Kind, from, to time.Duration) {
		if from != to {
			dst = (&wire.Command{Kind: kind, Body: le.AppendUint64(nil, uint64(to.Milliseconds()))}).Append(dst)
			commands++
		}
	}
	add(kindLead, from.Lead, to.Lead)
	add(kindSkipped, from.Skipped, to.Skipped)
	add(kindMargin, from.Margin, to.Margin)
	return dst, commands
}

// Timing returns it as of the last command.
func (b *Broker) Timing() Timing {
	return Timing{b.Lead(), time.Duration(b.dates.timing.skipped) * time.Millisecond, time.Duration(b.dates.timing.margin) * time.Millisecond}
}

// ExpiryClock returns the time by which expiries are judged, in milliseconds, as of the entry being applied.
func (b *Broker) ExpiryClock() uint64 {
	clock := uint64(b.entry.Clock.UnixMilli())
	return clock - min(clock, b.dates.timing.skipped)
}

func (b *Broker) setTiming(kind wire.Kind, millis uint64) {
	if t := &b.dates.timing; kind == kindMargin {
		t.margin = millis
	} else {
		t.skipped, t.countedFrom = millis, uint64(b.entry.Clock.UnixMilli())
	}
	b.entry.Fold(millis, uint64(kind))
}

// doubtUncountedJumps keeps a deadline that a jump in format 4 may have ended from being called late.
func (b *Broker) doubtUncountedJumps() {
	b.dates.timing.countedFrom = uint64(max(0, b.entry.Clock.Add(wire.MaxDeadline+wire.MaxGrace-wire.ClockJump).UnixMilli()))
}

// allowForUpgradeStop runs when a log goes to format 6 without serving in format 5. Every node has stopped for that, so the clock jumps once.
func (b *Broker) allowForUpgradeStop() {
	b.dates.timing.byUpgrade = uint64(wire.ClockJump.Milliseconds())
}

// judgeDeadline returns why a write is refused for its deadline, or 0.
func (b *Broker) judgeDeadline(deadline uint64) (refusal uint64) {
	if deadline == 0 {
		return 0
	}
	now, t := uint64(b.entry.Clock.UnixMilli()), &b.dates.timing
	if b.entry.Format >= wire.Format5 && deadline > wire.Overdue {
		if deadline < t.countedFrom || deadline > b.furthestDeadline(now) || now >= wire.LastJump {
			return wire.RefusedTimeUnknown
		}
	}
	switch {
	case deadline < now:
		return wire.RefusedLate
	case deadline < now+t.margin:
		return wire.RefusedTooSlow
	}
	return 0
}

// furthestDeadline returns the last that is taken. One beyond wire.MaxDeadline may have outlasted a jump, or been set in a lost history
// whose clock had jumped more often. A log that has neither jumped nor gone back can judge it, as outboxes of version 0.4.0 or earlier need.
// The jump that the upgrade from those versions brings does not count here, like the jumps before it.
func (b *Broker) furthestDeadline(now uint64) uint64 {
	if t := &b.dates.timing; b.entry.Format >= wire.Format6 && t.skipped <= t.byUpgrade && b.lineage.Began() == 0 && b.lineage.Summary().Confirmed == 0 {
		return wire.LastJump
	}
	return now + uint64((wire.MaxDeadline + wire.MaxGrace).Milliseconds())
}

// timingSection is the timing of format 5, unless all of it is 0.
//
//	| skipped | counted from | margin |
var timingSection = section{
	Name: "timing", Since: wire.Format5,
	Capture: func(b *Broker) checkpoint.Image {
		t := b.dates.timing
		if t == (timing{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uints(t.skipped, t.countedFrom, t.margin) }}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		b.dates.timing = timing{skipped: d.Uint(), countedFrom: d.Uint(), margin: d.Uint()}
	},
}

// upgradeJumpSection follows timingSection, unless its number is 0.
//
//	| skipped by the upgrade |
var upgradeJumpSection = section{
	Name: "upgrade jump", Since: wire.Format6,
	Capture: func(b *Broker) checkpoint.Image {
		skipped := b.dates.timing.byUpgrade
		if skipped == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uint(skipped) }}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.dates.timing.byUpgrade = d.Uint() },
}
