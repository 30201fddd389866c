package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/moving"
)

func TestAChildsLateReplicaDoesNotBringItsParentsWrongClock(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, old []*machine) {
		s := w.startSplit(3)
		late, others := s.machines[0], s.machines[1:]
		w.awaitProposal(s.cast, func() {
			late.crash(true)
			for _, m := range others {
				m.paused = true
			}
		})
		w.until("the fork was committed", s.forked)
		w.setClocks(365*24*time.Hour, old...)
		for _, m := range old {
			m.crash(true)
		}
		for _, m := range old {
			m.start()
		}
		w.until("the parent's clock had jumped", func() bool { return old[0].node != nil && old[0].node.Clock().Told().Skipped > 0 })
		late.start()
		w.until("the late replica had reached the fork", func() bool { return late.node != nil && late.node.Lineups().Current.Number == s.plan.Number })
		w.runFor(100 * ms)
		for _, m := range others {
			m.resume()
		}
		w.until("the late replica knew the clock", late.node.Clock().IsTold)
		w.runFor(time.Second)
		s.mover().put()
		w.expect(late.node.Clock().Told().Skipped == 0, "the child's clock has not jumped")
	})
}

// The fork may be among the entries that such a backup has yet to apply.
func TestAParentsBackupTellsAChildOfNoJumpThatItHasYetToApply(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, old []*machine) {
		s, backup := w.startSplit(3), old[1]
		told := func() clock.Count { return moving.StateFor(backup.node, s.plan.Number).Clock }
		w.until("the backup had applied the plan, and told the time", func() bool { return backup.node.Lineups().Next.Splits && told().Clock != 0 })
		backup.node.Clock().Hear(clock.Count{Clock: told().Clock + wire.ClockJump, Skipped: wire.ClockJump})
		w.expect(told() == clock.Count{}, "the backup gives the child no count")
		backup.crash(false) // before its peers hear of the jump
		backup.start()
	})
}
