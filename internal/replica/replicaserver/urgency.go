package replicaserver

import (
	"time"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A log lane that usually rests for less than leastLogRest has writers in a hurry, or a slow disk.
const leastLogRest = 2 * time.Millisecond

// urgency tells package procs what processor time does not show: that a lone processor would
// keep writes waiting, behind a long job or a call to the disk. The node's lock guards it.
type urgency struct {
	logged  time.Duration // when the log lane last finished a job
	logRest time.Duration // the usual time from then until the next
}

// watch is told of a lane's new job. It returns what is to run in place of the job's done.
func (u *urgency) watch(lane vsr.Lane, now func() time.Duration, done func()) func() {
	if lane == vsr.LaneBulk {
		procs.Raise()
	}
	if lane != vsr.LaneLog {
		return done
	}
	if u.logRest += (min(now()-u.logged, 4*leastLogRest) - u.logRest) / 8; u.logRest < leastLogRest {
		procs.Hurry()
	}
	return func() {
		u.logged = now()
		done()
	}
}
