package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These are schedules that are too long or too exact for the random faults.

// A checkpoint can show an entry to be committed by a view that the disk never
// saved. After a restart, that knowledge must not count in an earlier view,
// whose primary has another entry there.
func TestCommitPointOfALaterViewCommitsNothingInAnEarlierOne(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes, p.VSR.ChunkBytes = 1, vsr.HeaderSize
	script(t, p, func(w *World, cast []*machine) {
		first, second, victim, source := cast[0], cast[1], cast[2], cast[4]
		w.until("the log was at rest", func() bool {
			return source.node.Status().Commit == first.node.Status().Head
		})
		// One entry is on two replicas. The next primary puts its own at that op, and tells nobody.
		w.isolate(first.index, source.index)
		first.node.Commit(broker.AppendEndSession(nil, "nobody", 0), 1, func(wire.Commit, error) {})
		op := first.node.Status().Head
		var rival []envelope
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if _, ok := m.(*vsr.Prepare); ok && from == second.index && to == victim.index {
				rival = append(rival, envelope{from, to, m})
			}
			return from == second.index && m.Channel() != vsr.ChannelControl
		}
		w.until("the second view opened", func() bool { return len(rival) > 0 })
		second.paused = true
		before := victim.fs.Clone(1)
		// A third view commits the first entry. The source learns so, and saves a checkpoint but not the view.
		w.isolate(second.index, source.index)
		w.until("the third view opened", func() bool { return first.leads() && first.node.Status().Commit > op })
		source.stalledTil = w.now + time.Minute
		w.isolate(second.index)
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			fetched, ok := m.(*vsr.Fetched)
			return to == source.index && m.Channel() != vsr.ChannelControl && (!ok || fetched.From != op)
		}
		w.until("the checkpoint was written", func() bool { return source.node.Status().Checkpoint == op })
		// The source and the victim restart into the second view. The rival entry overtakes the source's answer.
		var answers []envelope
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if _, ok := m.(*vsr.Fetched); ok && from == source.index && to == victim.index {
				answers = append(answers, envelope{from, to, m})
			}
			return m.Channel() != vsr.ChannelControl
		}
		source.crash(true)
		victim.crash(true)
		w.isolate(second.index, victim.index, source.index)
		w.runFor(20 * ms)
		source.start()
		victim.restartOn(func(m *machine) { m.fs = before })
		second.resume()
		w.runFor(2 * time.Second)
		s := source.node.Status()
		w.expect(s.View == second.node.Status().View && s.Commit == op, "the source was in the second view, with the entry committed")
		w.redeliver(rival[:1])
		w.redeliver(answers)
		w.expect(victim.node.Status().Head == op && victim.node.Status().Commit < op, "the rival entry was held and not committed")
	})
}

// A route that drops large packets lets beats and votes through, and no entry.
func TestPrimaryWhoseEntriesReachNobodyGivesWay(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.network.choked[cast[0].index] = true
		w.put()
		w.expect(!cast[0].leads(), "another replica led")
	})
}

func TestPrimaryStaysWhileItsBackupsOnlyWaitForTheirDisks(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		for _, m := range cast[1:] {
			m.stalledTil = w.now + 10*time.Second
		}
		w.put()
		w.expect(cast[0].node.Status().View == view, "the view stayed")
	})
}

// A replica forgives silence during its own pause. That must not extend into the future.
func TestPrimaryElectedAsItWakesStillGivesWay(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		heir, view := cast[1], cast[1].node.Status().View
		var beats, votes []envelope
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			switch m := m.(type) {
			case *vsr.Vote:
				votes = append(votes, envelope{from, to, m})
				return true
			case *vsr.Beat:
				if to == heir.index && m.View == view {
					beats = append(beats, envelope{from, to, m})
				}
				return to == heir.index
			}
			return false
		}
		w.runFor(50 * ms)
		w.expect(cast[0].node.Handover(heir.index) == nil, "the handover began")
		w.until("all had voted", func() bool { return len(votes) >= 4 })
		w.network.intercept = nil
		for i := range cast {
			w.network.cut[i][heir.index] = true
		}
		w.runFor(2 * ms)
		// Its last look at the clock was an hour ago when it reads its sockets.
		heir.skew += time.Hour
		w.redeliver(beats)
		w.redeliver(votes)
		w.expect(heir.node.Status().Primary == heir.index, "the heir opened its view")
		w.put()
	})
}

// A source that is rebuilt may come back with another file for the same op.
func TestCheckpointThatChangesDuringItsTransferIsFetchedAgain(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.ChunkBytes = 128
	script(t, p, func(w *World, cast []*machine) {
		for cast[0].node.Status().Checkpoint == 0 || cast[1].node.Status().Checkpoint == 0 {
			w.put()
		}
		changed := false
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			chunk, ok := m.(*vsr.FetchedChunk)
			if !ok || chunk.Offset == 0 || changed {
				return false
			}
			other := *chunk
			other.Size, changed = other.Size+1, true
			w.self.after(0, func() { w.redeliver([]envelope{{from, to, &other}}) })
			return true
		}
		cast[4].restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		run := cast[4].process
		w.settle()
		w.expect(changed && cast[4].process == run, "the replica began again without stopping")
	})
}

// The primary and the two backups that it sends to are what a commit waits for.
func TestRebuildComesFromOutsideTheQuorumAndFromANewCheckpoint(t *testing.T) {
	t.Parallel()
	for wiped, spare := range map[int]int{1: 4, 4: 3} {
		p := calmPlan()
		p.VSR.CheckpointBytes = 1 << 16
		script(t, p, func(w *World, cast []*machine) {
			source := cast[spare]
			for source.node.Status().Checkpoint == 0 {
				w.put()
			}
			for old := source.node.Status().Head; source.node.Status().Head < 3*old; {
				w.put()
			}
			w.runFor(2 * time.Second)
			w.expect(source.node.Status().Checkpoints == 1, "the checkpoint had become stale")
			reached := source.node.Status().Applied
			w.network.intercept = func(from, _ int, m vsr.Message) bool {
				switch m := m.(type) {
				case *vsr.FetchedChunk:
					w.expect(from == source.index, "the checkpoint came from the spare backup")
					w.expect(m.Op >= reached, "the checkpoint was new")
				case *vsr.Fetched:
					w.expect(!m.Repair || from == source.index, "the history came from the spare backup")
				}
				return false
			}
			cast[wiped].restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
			w.settle()
			status := cast[wiped].node.Status()
			w.expect(status.Transfers == 1 && status.Repairs > 0, "it fetched a checkpoint and the history")
			w.expect(status.DamageRepairs == 0, "the history was not taken for damage")
			w.network.intercept = nil
		})
	}
}

// Under steady writes a checkpoint is soon stale. A replica that has given up on
// one peer and goes round them all must not find each wanting to write another.
func TestRebuildThatGoesRoundItsPeersEndsUnderLoad(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes = 1 << 16
	script(t, p, func(w *World, cast []*machine) {
		writeFor := func(d time.Duration) {
			for end := w.now + d; w.now < end; w.runFor(20 * ms) {
				w.put()
			}
		}
		writeFor(2 * time.Second)
		w.network.intercept = func(_, _ int, m vsr.Message) bool {
			_, lost := m.(*vsr.FetchedChunk)
			return lost
		}
		cast[1].restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		writeFor(6 * time.Second)
		w.expect(cast[1].node.Status().Applied == 0, "it was still waiting for a checkpoint")
		w.network.intercept = nil
		writeFor(10 * time.Second)
		w.expect(cast[1].node.Status().Transfers == 1, "it got a checkpoint while writes went on")
	})
}

// A replaced machine that still runs must not acknowledge for its successor.
func TestSupersededRunHasNoAcknowledgement(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		primary, replaced := cast[0], cast[2]
		var ghost vsr.Ack
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			if ack, ok := m.(*vsr.Ack); ok && from == replaced.index {
				ghost = *ack
			}
			return false
		}
		w.put()
		w.settle()
		w.network.intercept = nil
		replaced.restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		w.settle()
		w.isolate(primary.index, cast[1].index)
		primary.node.Commit(broker.AppendEndSession(nil, "nobody", 0), 1, func(wire.Commit, error) {})
		w.runFor(50 * ms)
		ghost.Op = primary.node.Status().Head
		primary.node.Step(replaced.index, &ghost)
		w.expect(ghost.Boot != 0 && primary.node.Status().Commit < ghost.Op, "the old run's word committed nothing")
	})
}

func TestPrimaryDeposedDuringAReadServesOnlyWhatIsCommitted(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.TailBytes, p.SegmentSize = 1, 1<<16
	script(t, p, func(w *World, cast []*machine) {
		primary, asker := cast[0], cast[4]
		w.isolate(primary.index)
		primary.node.Commit(broker.AppendEndSession(nil, "nobody", 0), 1, func(wire.Commit, error) {})
		w.runFor(20 * ms)
		s := primary.node.Status()
		primary.slowTil, primary.stalledTil = w.now+time.Second, w.now+2*time.Second
		primary.node.Step(asker.index, &vsr.Fetch{From: s.Commit})
		w.until("another view opened", func() bool { return slices.ContainsFunc(cast[1:], (*machine).leads) })
		w.isolate()
		var answer *vsr.Fetched
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if fetched, ok := m.(*vsr.Fetched); ok && from == primary.index && to == asker.index {
				answer = fetched
			}
			return false
		}
		w.until("the read ended", func() bool { return answer != nil })
		w.expect(s.Synced > s.Commit && answer.View > s.View && len(answer.Entries) == 1, "only the committed entry was served")
	})
}

// It would acknowledge that checkpoint's op to a primary that has another entry there.
func TestCheckpointOfALaterViewIsNotInstalled(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		heir, behind := cast[1], cast[4]
		putUntilCheckpointsPass := func(op vsr.Op) {
			for slices.ContainsFunc(cast[:4], func(m *machine) bool { return m.node.Status().Checkpoint <= op }) {
				w.put()
			}
		}
		putUntilCheckpointsPass(0)
		asked := false
		w.network.intercept = func(_, _ int, m vsr.Message) bool {
			_, ok := m.(*vsr.FetchChunk)
			asked = asked || ok
			return ok
		}
		behind.restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		w.until("the transfer began", func() bool { return asked })
		w.network.cut[heir.index][behind.index] = true
		w.expect(cast[0].node.Handover(heir.index) == nil, "the handover began")
		w.until("the heir led", heir.leads)
		putUntilCheckpointsPass(heir.node.Status().Head)
		w.network.intercept = nil
		w.runFor(3 * time.Second)
		w.expect(behind.node.Status().Transfers == 0, "the replica waited to hear of the view")
	})
}

// The source would write many checkpoints in the time that one takes to fetch.
func TestSlowTransferOfACheckpointEndsUnderLoad(t *testing.T) { fetchSlowlyUnderLoad(t, 1024) }

// Each checkpoint is due before the last is on disk, so no chunk is asked for between the two.
func TestSlowTransferEndsThoughCheckpointsComeWithoutAPause(t *testing.T) { fetchSlowlyUnderLoad(t, 1) }

func fetchSlowlyUnderLoad(t *testing.T, checkpointBytes int64) {
	p := calmPlan()
	p.VSR.CheckpointBytes, p.VSR.ChunkBytes = checkpointBytes, 16
	script(t, p, func(w *World, cast []*machine) {
		for cast[0].node.Status().Checkpoint == 0 {
			w.put()
		}
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			_, chunk := m.(*vsr.FetchedChunk)
			if chunk {
				w.self.after(40*ms, func() { w.redeliver([]envelope{{from, to, m}}) })
			}
			return chunk
		}
		cast[4].restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		for end := w.now + 20*time.Second; cast[4].node.Status().Transfers == 0; w.put() {
			w.expect(w.now < end, "the transfer ended")
		}
		w.network.intercept = nil
	})
}
