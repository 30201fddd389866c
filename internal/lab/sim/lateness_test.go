package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// The replicas that a resize has replaced may still hold an election, while the group already has its new size.
func TestWitnessesAreCountedAgainstTheirOwnLineup(t *testing.T) {
	t.Parallel()
	for size, twoAreProof := range map[int]bool{3: true, 5: false} {
		w := newWorld(storyRandom(), planOf(otherSize(size)), nil)
		m, voter := &machine{w: w, cast: new(cast), process: new(process)}, new(process)
		m.cast.plan.Size = size
		acknowledged, kept := vsr.Header{View: 1, Op: 1}, vsr.Header{View: 1, Op: 2}
		w.oracle.vouched[m.process], w.oracle.vouched[voter] = acknowledged.Stamp(), acknowledged.Stamp()
		w.oracle.ballots[2] = []ballot{{from: 1, run: voter}}
		w.guard(func() { m.checkInheritance(2, &origin{Header: kept, timed: true}) })
		if (w.Err != nil) != twoAreProof {
			t.Errorf("with two witnesses among %d replicas, the oracle says: %v", size, w.Err)
		}
	}
}

// See journal/bugs/simulator-overlooked-a-slow-commit.md.
func TestASlowCommitCountsThoughItsEntryWasOnlyFetched(t *testing.T) {
	t.Parallel()
	if err := Run(760059732, nil).Err; err != nil {
		t.Error(err)
	}
}

// A replica that a cold start left out takes a new boot id, and is no witness until it has rejoined, even as the candidate.
// See journal/bugs/oracle-counted-a-replica-that-was-left-out.md.
func TestACandidateThatHasNotRejoinedIsNoWitness(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		members, outsiders := cast[:3], cast[3:]
		w.isolate(outsiders[0].index, outsiders[1].index)
		for _, m := range members {
			m.crash(true)
		}
		for _, m := range members {
			m.start()
		}
		w.leaveOut(outsiders...)
		w.put()
		primary := w.primary()

		// Each outsider's first request to rejoin brings only the entry that goes ahead of its admission.
		var asked vsr.Set
		w.network.intercept = func(from, _ int, message vsr.Message) bool {
			_, asks := message.(*vsr.Rejoin)
			again := asks && asked.Has(from)
			if asks {
				asked |= 1 << from
			}
			return again
		}
		w.isolate()
		w.until("both had asked", func() bool { return asked.Len() == len(outsiders) })
		w.put()
		w.order(time.Minute, func() { w.isolate(primary.index) })

		// Only the outsiders get entries now, so those that admit them are not committed.
		w.network.intercept = func(_, to int, message vsr.Message) bool {
			return message.Channel() != vsr.ChannelControl && slices.Contains(members, w.machines[to])
		}
		timed := primary.node.Status().Head
		w.isolate()
		w.until("the outsiders held it", func() bool {
			return !slices.ContainsFunc(outsiders, func(m *machine) bool { return m.node.Status().Member || m.node.Status().Head < timed })
		})
		w.runFor(100 * ms)
		primary.restartOn(func(*machine) {})
		w.network.intercept = func(from, _ int, message vsr.Message) bool {
			_, invites := message.(*vsr.Invite)
			return invites && from == primary.index
		}
		w.until("a view opened", func() bool { return w.primary() != nil })
		w.expect(slices.Contains(outsiders, w.primary()) && w.primary().node.Status().Dropped == 0, "an outsider led, and kept the entry")
		w.network.intercept = nil
	})
}
