package sim

import (
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// logTimeHistory describes the last entry that found the leases running.
type logTimeHistory struct{ runningAt, runningLogTime time.Duration }

// checkLogTime requires that an entry moves log time by a second at most (P5). A full disk freezes the
// leases and logs its time in one entry, but no more than has really passed since they froze.
func (o *oracle) checkLogTime(e vsr.Entry, before *broker.Stats) {
	step, most := e.Time-before.Time, time.Second
	if before.Table.Frozen {
		passed := o.w.now - o.runningAt + o.monotonicJump()
		most += max(0, passed-(before.Time-o.runningLogTime))
	} else if made := o.made[e.Sum]; made != nil {
		o.runningAt, o.runningLogTime = made.at, e.Time
	}
	if step < 0 || step > most {
		o.w.failf("P5: op %d moves log time by %v", e.Op, step)
	}
}
