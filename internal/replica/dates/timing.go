package dates

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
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
	byUpgrade       uint64 // the part of skipped that is due to stops for upgrades; from format 6 on
}

// Timing returns it as of the last command.
func (c *Clock) Timing() Timing {
	return Timing{c.Lead(), time.Duration(c.timing.skipped) * time.Millisecond, time.Duration(c.timing.margin) * time.Millisecond}
}

// ExpiryClock returns the time by which expiries are judged, in milliseconds, as of the entry being applied.
func (c *Clock) ExpiryClock() uint64 {
	clock := uint64(c.entry.Clock.UnixMilli())
	return clock - min(clock, c.timing.skipped)
}

// SetMargin sets Timing.Margin.
func (c *Clock) SetMargin(millis uint64) { c.timing.margin = millis }

// SetSkipped sets Timing.Skipped, since the clock has just jumped.
func (c *Clock) SetSkipped(millis uint64) {
	c.timing.skipped, c.timing.countedFrom = millis, uint64(c.entry.Clock.UnixMilli())
}

// LastJump returns the date of the clock's last jump, by the present lead. If there was none, that is no later than 1970.
func (c *Clock) LastJump() time.Time {
	return time.UnixMilli(int64(c.timing.countedFrom)).Add(-c.Lead())
}

// DoubtUncountedJumps keeps a deadline that a jump in format 4 may have ended from being called late.
func (c *Clock) DoubtUncountedJumps() {
	c.timing.countedFrom = uint64(max(0, c.entry.Clock.Add(wire.MaxDeadline+wire.MaxGrace-wire.ClockJump).UnixMilli()))
}

// AllowForUpgradeStop runs when a log passes over a format without serving in it. Every node has stopped for that, so the clock jumps once.
func (c *Clock) AllowForUpgradeStop() {
	c.timing.byUpgrade += uint64(wire.ClockJump.Milliseconds())
}

// JudgeDeadline returns why a write is refused for its deadline, or 0.
func (c *Clock) JudgeDeadline(deadline uint64) (refusal uint64) {
	if deadline == 0 {
		return 0
	}
	now, t := uint64(c.entry.Clock.UnixMilli()), &c.timing
	if c.entry.Format.Has(rule.CountedClockJumps) && deadline > wire.Overdue {
		if deadline < t.countedFrom || deadline > c.furthestDeadline(now) || now >= wire.LastJump {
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
func (c *Clock) furthestDeadline(now uint64) uint64 {
	if t := &c.timing; c.entry.Format.Has(rule.FarDeadlines) && t.skipped <= t.byUpgrade && c.lineage.Began() == 0 && c.lineage.Summary().Confirmed == 0 {
		return wire.LastJump
	}
	return now + uint64((wire.MaxDeadline + wire.MaxGrace).Milliseconds())
}

// TimingSection is the timing of format 5, unless all of it is 0.
//
//	| skipped | counted from | margin |
var TimingSection = checkpoint.Section[*Clock]{
	Name: "timing", Since: rule.CountedClockJumps,
	Capture: func(c *Clock) checkpoint.Image {
		t := c.timing
		if t == (timing{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uints(t.skipped, t.countedFrom, t.margin) }}
	},
	Load: func(c *Clock, d *flat.Decoder) {
		c.timing = timing{skipped: d.Uint(), countedFrom: d.Uint(), margin: d.Uint()}
	},
}

// UpgradeJumpSection follows TimingSection, unless its number is 0.
//
//	| skipped by the upgrade |
var UpgradeJumpSection = checkpoint.Section[*Clock]{
	Name: "upgrade jump", Since: rule.FarDeadlines,
	Capture: func(c *Clock) checkpoint.Image {
		skipped := c.timing.byUpgrade
		if skipped == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uint(skipped) }}
	},
	Load: func(c *Clock, d *flat.Decoder) { c.timing.byUpgrade = d.Uint() },
}
