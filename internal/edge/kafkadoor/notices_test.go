package kafkadoor

import (
	"testing"
	"testing/synctest"
	"time"
)

// A periodic job ends at the error, and passes the loss only in its next run.
func TestANoticeOfALossDoesNotLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ns notices
		job := addressee{id: 1}
		ns.give(job, notice{after: 5, accepted: 9})
		time.Sleep(400 * 24 * time.Hour)
		ns.give(addressee{id: 2}, notice{after: 5, accepted: 20})
		if got := ns.accepted(job, 5); got != 9 {
			t.Errorf("a year later the job has accepted the losses through %d, want 9", got)
		}
	})
}
