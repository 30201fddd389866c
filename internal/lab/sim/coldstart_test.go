package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A backup installs a checkpoint and crashes before it has the entries up to it. The next
// primary holds the last of them under a lower commit point, and needs that backup to commit.
func TestColdStartCompletesWithABackupThatHasOnlyACheckpoint(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Replicas, p.Consumers, p.VSR.CheckpointBytes = 3, 1, 512
	script(t, p, func(w *World, cast []*machine) {
		source, holder, behind := cast[0], cast[1], cast[2]
		behind.crash(true)
		for source.node.Status().Keep < 150 {
			w.put()
		}
		w.runFor(2 * time.Second)
		w.until("the source had a checkpoint of its last entry", func() bool {
			w.put()
			w.runFor(30 * ms)
			s := source.node.Status()
			return s.Checkpoint == s.Head && holder.node.Status().Checkpoint < s.Head
		})
		last := holder.node.Status().Head
		w.network.cut[holder.index][behind.index] = true
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			switch m := m.(type) {
			case *vsr.Prepare:
				return len(m.Entries) > 0 && m.Entries[0].Op > last
			case *vsr.Fetched:
				return len(m.Entries) > 0 && (to == behind.index || m.Entries[len(m.Entries)-1].Op > last)
			}
			return false
		}
		behind.start()
		w.until("the checkpoint was installed", func() bool { return behind.node.Status().Transfers > 0 })
		w.expect(behind.node.Status().Checkpoint == last, "it covered the holder's last entry")

		holder.crash(true)
		behind.crash(true)
		source.restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		w.network = network{}
		behind.slowTil = w.now + 200*ms // it is still loading its checkpoint when the view opens
		holder.start()
		behind.start()
		w.until("the holder opened a view", func() bool { return holder.node.Status().ColdStarts > 0 })
		w.expect(holder.node.Status().Commit < last, "its commit point was lower")
		source.restartOn(func(*machine) {})
		w.put()
	})
}

func TestClusterStartsWithoutTwoReplicasOnlyWithAnOperatorsLeave(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.isolate(cast[3].index, cast[4].index)
		w.put()
		var gone [vsr.MaxReplicas]bool
		for i, m := range cast {
			m.crash(true)
			m.bad, gone[m.index] = i < 2, i < 2
		}
		w.isolate()
		for _, m := range cast[2:] {
			m.start()
		}
		w.runFor(3 * time.Second)
		w.expect(w.primary() == nil, "three replicas waited")
		w.expect(w.giveLeave(gone) == nil, "the start was accepted")
		w.put()
	})
}

// Only the replica that kept running has seen the restarts, and it has the newest log.
func TestAColdStartDoesNotWaitBecauseAReplicaHasRestartedOften(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		for range 4 {
			cast[1].restartOn(func(m *machine) { m.bad = false })
			w.settle()
		}
		cast[1].crash(true)
		cast[2].crash(true)
		w.command(broker.AppendEndSession(nil, "nobody at all", 0))
		w.runFor(time.Second)
		each(cast[1:], (*machine).start)()
		w.expect(w.commitsWithin(2*time.Second), "the group started at once")
	})
}

// A primary that was cut off, and has yet to resign, hears of a newer log that excuses it.
func TestAnOutdatedPrimaryCallsNoColdStartOnAnotherLogsExcuses(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.FenceAfter = 400 * ms
	script(t, p, func(w *World, cast []*machine) {
		site, rest := cast[:2], cast[2:]
		w.churn(50)
		back := w.lose(true, site...)
		w.commitsWithin(ms)
		each(rest, func(m *machine) { site[0].node.PeerDown(m.index) })()
		for _, m := range site { // a late tick makes it patient for seconds
			m.paused = true
			w.self.after(240*ms, m.resume)
		}
		w.until("the site was excused", func() bool { return w.excuses(site) })
		w.runFor(100 * ms)
		w.expect(site[0].leads(), "the old primary had yet to resign")
		each(rest, func(m *machine) { m.crash(true) })()
		back()
		each(rest, func(m *machine) {
			m.slowTil = w.now + 300*ms // they load their checkpoints slowly, so none of them stands first
			m.start()
		})()
		w.put()
	})
}
