package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const smallBudget = 64 << 10

// shrink restarts replicas with a small budget, one at a time.
func (w *World) shrink(machines ...*machine) {
	for _, m := range machines {
		m.crash(false)
		m.budget = smallBudget
		m.start()
		w.settle()
	}
}

// holdLog writes more unread records than a replica with this budget could keep apart from the log. Otherwise
// the primary would copy them, and release the log after them to make room on that replica.
func (w *World) holdLog(budget int64) {
	pieced := w.plan.Pieced
	w.plan.Pieced = 1
	for left := replica.KeptLimit(budget); left > 0; {
		left -= int64(len(w.devices[0].write(topics[0]).Payload))
	}
	w.plan.Pieced = pieced
	w.put()
}

func (w *World) releaseAll() {
	w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 4096}, broker.FieldMaxBytes))
}

// releaseAndHold releases the log so far, and then holds the floor with unread records.
func (w *World) releaseAndHold(budget int64) {
	w.releaseAll()
	w.churn(200)
	w.command(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxBytes))
	w.holdLog(budget)
}

func TestABackupStopsAtItsBudgetAndCatchesUpAfterARelease(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes = 1 << 20 // so no peer has one with the release unless it is asked
	script(t, p, func(w *World, cast []*machine) {
		small := cast[4]
		w.shrink(small)
		w.holdLog(smallBudget)
		w.churn(1000)
		s := small.node.Status()
		w.expect(s.DiskUsed <= smallBudget && s.Head < cast[0].node.Status().Head/2, "it stopped within its budget")
		w.expect(cast[0].node.Status().Health.Verdicts[small.index].NoRoom, "the primary knew why")
		w.releaseAll()
		w.put()
		w.settle()
		w.runFor(replica.TickInterval) // in which its status is renewed
		w.expect(small.node.Status().DiskUsed < smallBudget/2, "it had trimmed its log")
	})
}

func TestABackupWithoutRoomSoonAsksAgainForACheckpointThatDidNotCome(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		small := cast[4]
		w.shrink(small)
		w.holdLog(smallBudget)
		w.churn(1000)
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			_, chunk := m.(*vsr.FetchedChunk)
			return chunk && to == small.index
		}
		w.releaseAndHold(smallBudget)
		w.runFor(15 * time.Second)
		w.network.intercept = nil
		began := w.now
		w.settle()
		w.expect(w.now-began < 8*time.Second, "it caught up soon after checkpoints came through")
	})
}

func TestReadRecordsGiveWayToASmallBackup(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Limits.KeepBytes = 16 * smallBudget
	script(t, p, func(w *World, cast []*machine) {
		w.shrink(cast[4])
		w.command(w.oracle.newDeletion(topics[0], true))
		w.churn(1000)
		w.settle()
		s := cast[0].node.Status()
		w.expect(s.Health.Margin == 2 && !s.Refusing, "all five held the log")
	})
}

func TestAFullBackupThatIsLevelIsNotInTheMargin(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		small := cast[4]
		w.shrink(small)
		w.holdLog(smallBudget)
		for !small.node.Status().DiskFull {
			w.churn(1)
		}
		w.runFor(time.Second)
		s := cast[0].node.Status()
		w.expect(small.node.Status().Head == s.Head, "it was level")
		w.expect(s.Health.Margin == 1 && s.Health.Verdicts[small.index].Full, "it did not count")
		w.releaseAll()
	})
}

func TestABackupWithoutRoomGoesOnWhenCommitsNeedIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *World, m *machine){
		"a crash":        func(_ *World, m *machine) { m.crash(true) },
		"a stalled disk": func(w *World, m *machine) { m.stalledTil = w.now + 30*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, calmPlan(), func(w *World, cast []*machine) {
				w.shrink(cast[3], cast[4])
				w.holdLog(smallBudget)
				w.churn(1000)
				fault(w, cast[2])
				w.releaseAll()
				w.until("the release was committed", func() bool { return cast[0].node.Status().Keep > 500 })
				w.put()
			})
		})
	}
}

// Its peers write checkpoints so seldom that none has one which the small backup lacks.
func TestANeededBackupWithoutRoomSkipsWhatWasCommittedWithoutIt(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes = 0
	script(t, p, func(w *World, cast []*machine) {
		small := cast[4]
		logBytes := func() int64 { s := small.node.Status(); return s.DiskUsed - s.Room.Checkpoints }
		w.shrink(small)
		w.holdLog(smallBudget)
		for range 2 {
			w.churn(1000)
			before, head := logBytes(), w.primary().node.Status().Head
			w.isolate(cast[2].index, cast[3].index)
			w.churn(1)
			w.until("it had helped to commit", func() bool { return small.node.Status().Commit > head })
			w.runFor(time.Second)
			if grown := logBytes() - before; grown > smallBudget/8 {
				t.Errorf("its log grew by %d bytes, under a budget of %d", grown, smallBudget)
			}
			w.isolate()
		}
		w.releaseAll()
	})
}

func TestASmallBackupStaysWithinItsBudgetWhileTwoOthersPause(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, calmPlan(), func(w *World, cast []*machine) {
		small := cast[4]
		w.shrink(small)
		w.holdLog(smallBudget)
		w.churn(1000)
		w.expect(small.node.Status().DiskUsed <= smallBudget, "it had stopped within its budget")
		for _, m := range cast[2:4] {
			m.stalledTil = w.now + 3*time.Second
		}
		w.churn(1)
		w.runFor(3 * time.Second)
		if used := small.node.Status().DiskUsed; used > smallBudget {
			shown = fmt.Errorf("it took %d bytes of %d", used, smallBudget)
		}
		w.releaseAll()
	})
	knownbug.Expect(t, shown)
}

func TestABackupThatCommitsNeedTrimsBeforeItPassesItsBudget(t *testing.T) {
	t.Parallel()
	const budget = 4 * smallBudget
	script(t, calmPlan(), func(w *World, cast []*machine) {
		small := cast[4]
		small.crash(false)
		small.budget = budget
		small.start()
		w.settle()
		w.releaseAll()
		cast[2].crash(false)
		cast[3].crash(false)
		large := bytes.Repeat(broker.AppendEndSession(nil, strings.Repeat("n", 200), 0), 64)
		for i := range 200 {
			if i%50 == 0 {
				small.slowTil = w.now + 300*ms // its checkpoints and trimming wait
			}
			answered, primary := false, w.primary()
			primary.run(func() { primary.node.Commit(large, 64, func(wire.Commit, error) { answered = true }) })
			w.until("the commands were answered", func() bool { return answered })
			w.expect(small.node.Status().DiskUsed <= budget, "it kept within its budget")
		}
		w.expect(small.node.Status().Head > 100, "it stored several times its budget")
	})
}

// A write that finds no space fails the story. On a real disk it would wait, and all trimming behind it.
func TestAReturningBackupNeverFillsItsFileSystem(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	const budget = 4 * smallBudget
	for name, turnsOver := range map[string]bool{"with new entries": false, "with old entries, after a checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			p := calmPlan()
			p.VSR.ChunkBytes = 16 << 10
			script(t, p, func(w *World, cast []*machine) {
				back := cast[4]
				back.crash(false)
				back.budget, back.capacity = budget, budget
				back.start()
				w.holdLog(budget)
				w.churn(1000)
				back.crash(false)
				if turnsOver {
					w.releaseAndHold(budget)
				}
				w.churn(2000)
				// Its peers do not seem able to commit without it.
				for _, m := range cast[2:4] {
					m.stalledTil = w.now + 5*time.Second
				}
				back.start()
				w.runFor(6 * time.Second)
				w.expect(!back.node.Status().Member, "the log did not fit")
				w.releaseAll()
				w.put()
				w.settle()
			})
		})
	}
}

func TestOldEntriesAreFetchedWhenNobodyHasRoom(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Pieced, p.DiskBudget = 1, 320<<10 // large records, and too little room to keep them apart from the log
	script(t, p, func(w *World, cast []*machine) {
		small := cast[4]
		w.shrink(small)
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to == small.index && m.Channel() != vsr.ChannelControl }
		for range 80 {
			w.put()
		}
		// It takes a checkpoint to end the wait, and has no room for the entries before that.
		cast[2].crash(true)
		cast[3].crash(true)
		w.runFor(200 * ms)
		w.network.intercept = nil
		w.churn(10)
		w.runFor(5 * time.Second)
		w.expect(small.node.Status().Member && !small.node.Status().Whole, "it voted, and lacked old entries")
		for _, m := range cast[:2] {
			m.crash(true)
		}
		for _, m := range cast[:4] {
			m.budget = smallBudget
			m.start()
		}
		w.until("it had fetched them", func() bool { return small.node.Status().Whole })
		w.releaseAll()
	})
}

func TestWritesGoOnAfterARemedyThoughAnotherProgramKeepsAllTheSpace(t *testing.T) {
	t.Parallel()
	for name, crowded := range map[string][]int{"every replica": {0, 1, 2, 3, 4}, "most backups": {2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			p := calmPlan()
			p.DiskBudget, p.SegmentSize, p.Pieced = 1<<20, 32<<10, 1
			script(t, p, func(w *World, cast []*machine) {
				for range 200 {
					w.put()
				}
				w.runFor(time.Second)
				for _, i := range crowded {
					cast[i].crowd()
				}
				var refused *write
				for refused == nil || refused.told {
					refused = w.devices[0].write(topics[0])
					w.runFor(200 * ms)
				}
				for _, m := range cast {
					m.crash(true)
				}
				for _, m := range cast {
					m.start()
				}
				w.runFor(5 * time.Second)
				w.expect(!refused.told, "writes had stopped")
				w.awaitLimit(16 << 10)
				w.until("the write was acknowledged", func() bool { return refused.told })
				w.settle()
			})
		})
	}
}

func TestOneUnreadRecordDoesNotKeepASmallBackupBehind(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.churn(1000)
		w.shrink(cast[4])
		w.put()
		w.until("it had room", func() bool { return cast[4].lacking() == "" && !cast[4].node.Status().DiskFull })
	})
}
