package admin

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/ops/telemetry"
)

const (
	// wrongClock is how far a replica's clock may be from the cluster's date without a warning.
	wrongClock = 2 * time.Second
	// stepWarning is how long a step of that date is warned of.
	stepWarning = 24 * time.Hour
)

// A Clock says how a replica's wall clock stands to the cluster's date.
type Clock struct {
	OffMS int64 `json:"off_ms"` // how far it is ahead
	// StepMS is the date's last jump that this replica knows of, which was StepAgeMS ago.
	StepMS    int64 `json:"step_ms,omitempty"`
	StepAgeMS int64 `json:"step_age_ms,omitempty"`
	// SeamAheadMS is how long the group waits for the date that its restore or salvage has given it.
	SeamAheadMS int64 `json:"restore_ahead_ms,omitempty"`
}

// Wrong reports whether the clock needs setting.
func (c Clock) Wrong() bool { return millis(c.OffMS).Abs() > wrongClock }

// Describe says how wrong it is.
func (c Clock) Describe() string {
	if c.OffMS < 0 {
		return fmt.Sprintf("%v behind the cluster's date", millis(-c.OffMS).Round(time.Second))
	}
	return fmt.Sprintf("%v ahead of the cluster's date", millis(c.OffMS).Round(time.Second))
}

// DescribeStep tells of a recent jump of the cluster's date, or returns nothing.
func (c Clock) DescribeStep() string {
	step, way := millis(c.StepMS), "ahead"
	if step.Abs() <= wrongClock || millis(c.StepAgeMS) > stepWarning {
		return ""
	}
	if step < 0 {
		way = "back"
	}
	return fmt.Sprintf("most replicas' clocks were set %v %s, %v ago; records have the dates that those clocks gave",
		step.Abs().Round(time.Second), way, millis(c.StepAgeMS).Round(time.Second))
}

// DescribeSeam says why a restored or salvaged group waits, or returns nothing.
func (c Clock) DescribeSeam() string {
	if c.SeamAheadMS == 0 {
		return ""
	}
	return fmt.Sprintf("the machine that restored or salvaged it was days ahead of the replicas' clocks, so waiting commands would expire up to %v early; "+
		"set the clocks that are wrong, and if that machine's was, run its command again on the old data", millis(c.SeamAheadMS).Round(time.Minute))
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func (c Clock) metrics() []telemetry.Metric {
	return []telemetry.Metric{
		telemetry.Gauge("clock_off_seconds", "How far this machine's clock is ahead of the cluster's date.", float64(c.OffMS)/1000),
		telemetry.Gauge("date_step_seconds", "The last jump of the cluster's date that this replica knows of.", float64(c.StepMS)/1000),
	}
}
