package vsr_test

import (
	"testing"
	"time"
)

// A full disk asks only once for each rise of the floor, so a lost request would leave it full.
func TestACheckpointOnItsWayDoesNotAnswerALaterRequest(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose first; wait 50ms")
	stalled := c.members[4]
	stalled.slowBulk = true
	c.do("checkpoint r4; wait 50ms; propose second; wait 50ms; checkpoint r4")
	stalled.slowBulk = false
	for _, job := range stalled.bulk {
		stalled.later(job)
	}
	c.do("wait 1s")
	if s := stalled.replica.Status(); len(stalled.bulk) == 0 || s.Checkpoint != s.Applied {
		t.Errorf("after %d stalled jobs, the checkpoint is at %d of %d", len(stalled.bulk), s.Checkpoint, s.Applied)
	}
}

// A consumer that is far behind raises the floor again and again, below the last checkpoint.
func TestReclaimingTakesACheckpointOnlyIfTheFloorHasPassedTheLast(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose first; propose second; wait 50ms; checkpoint r4; wait 50ms")
	c.load(200<<10, 1, 100*time.Millisecond)
	r := c.members[4].replica
	before := r.Status().Checkpoint
	r.Reclaim(1)
	if c.do("wait 1s"); r.Status().Checkpoint != before {
		t.Error("it wrote a checkpoint that could free nothing")
	}
	r.Reclaim(20)
	if c.do("wait 1s"); r.Status().Checkpoint == before {
		t.Error("it wrote none for a floor beyond the last")
	}
}
