package observe

import (
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAWitnessWaitsWhileItsReplicaCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const catchingUp = 90 // seconds
		o := &Observer{end: catchingUp}
		o.status.begin(admin.Status{}, wire.Group{}, 3)
		go func() {
			// Commits after the run's end are no progress.
			for commit := range uint64(10 * catchingUp) {
				o.status.add(1, admin.Status{Status: admin.Recovering, Commit: commit}, 0)
				time.Sleep(time.Second)
			}
		}()
		began := time.Now()
		awaitStandstill(t.Context(), leastGrace, o.newFollower(1).reach)
		if waited := time.Since(began); waited < catchingUp*time.Second || waited > catchingUp*time.Second+2*leastGrace {
			t.Errorf("it waited for %v", waited)
		}
		time.Sleep(time.Hour)
	})
}
