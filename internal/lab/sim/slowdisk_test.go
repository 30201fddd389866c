package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestADiskThatIsTooSlowToOpenDoesNotStopAColdStart(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		script(t, planOf(size), func(w *World, cast []*machine) {
			w.churn(20)
			each(cast, func(m *machine) { m.crash(true) })()
			end := cast[0].beginCrawl(false)
			cast[0].start()
			w.runFor(slowAfter)
			w.requireQuickStart()
			// The stand-in goes on, and so the group outlives a second power cut too.
			each(cast[1:], func(m *machine) { m.crash(true) })()
			w.requireQuickStart()
			end()
		})
	}
}

func TestAColdStartDoesNotWaitForTheSlowReplayOfTheNewestLog(t *testing.T) {
	t.Parallel()
	p := planOf(3)
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 1<<20, 1<<20
	script(t, p, func(w *World, cast []*machine) {
		w.churn(50)
		each(cast[1:], func(m *machine) { m.crash(true) })()
		head := cast[0].node.Status().Head
		w.devices[1].write(topics[0])
		w.until("the primary had stored another entry", func() bool { return cast[0].node.Status().Synced > head })
		cast[0].crash(true)
		end := cast[0].beginCrawl(true)
		w.requireQuickStart()
		end()
	})
}

// A replica rejoins before it has replayed its log. If it then has the newest, no other can win an ordinary election that needs its vote.
func TestAMemberThatIsStillReplayingSlowlyDoesNotHoldUpTheNextStart(t *testing.T) {
	t.Parallel()
	for _, restarted := range []int{2, 4} { // which leaves a quorum of members, or none
		p := calmPlan()
		p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 1<<20, 1<<20
		script(t, p, func(w *World, cast []*machine) {
			w.churn(50)
			slow := cast[4]
			slow.crash(true)
			end := slow.beginCrawl(true)
			slow.start()
			w.until("the slow replica had rejoined", func() bool { return slow.node.Status().Member })
			head := slow.node.Status().Head
			cast[0].stalledTil = w.now + time.Hour
			w.network.intercept = func(from, to int, _ vsr.Message) bool { return from == cast[0].index && to != slow.index }
			w.command(broker.AppendEndSession(nil, "nobody", 0))
			w.until("it alone had another entry", func() bool { return slow.node.Status().Synced > head })
			each(cast[:restarted], func(m *machine) { m.crash(true) })()
			w.network.intercept = nil
			each(cast, (*machine).start)()
			began := w.now
			w.put()
			w.expect(w.now-began < 2500*ms, fmt.Sprint("the next write took under 2.5 s, and not ", w.now-began))
			end()
		})
	}
}

// The last write is only on the slow disk and on one that is then lost.
func TestASlowDiskCountsAsADamagedOneInAColdStart(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		cast[2].crash(true)
		w.put()
		cast[0].crash(true)
		end := cast[0].beginCrawl(false)
		cast[1].restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		each(cast, (*machine).start)()
		w.runFor(3 * time.Second)
		w.expect(w.primary() == nil, "the cluster waited")
		reason := cast[2].node.Status().Reason
		w.expect(strings.Contains(reason, "very slow disks of replicas "+fmt.Sprint(cast[0].index)), "it named the slow disk, in: "+reason)
		end()
		w.crashAll()
	})
}

func TestAColdStartGoesWithoutASlowDiskAndADeadMachineIfTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		each(cast, func(m *machine) { m.crash(true) })()
		end := cast[0].beginCrawl(false)
		cast[1].bad = true
		cast[0].start()
		each(cast[2:], (*machine).start)()
		w.runFor(2 * slowAfter)
		var gone [vsr.MaxReplicas]bool
		gone[cast[0].index], gone[cast[1].index] = true, true
		w.giveLeave(gone)
		w.put()
		end()
	})
}

func TestAStatusDoesNotAdviseReplacingAMajorityOfDisks(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		each(cast[:3], func(m *machine) { m.crash(true) })()
		w.runFor(time.Second)
		reason := cast[3].node.Status().Reason
		w.expect(strings.Contains(reason, "At least 1 of them") && strings.Contains(reason, "salvage") && !strings.Contains(reason, "or replace"), "the advice was right, in: "+reason)
	})
}

// One whole read of the scrub takes such a disk a second.
func TestTheScrubLeavesASlowDiskToTheWrites(t *testing.T) {
	t.Parallel()
	p := planOf(3)
	p.VSR.ChunkBytes, p.SegmentSize = 256<<10, 512<<10
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 1<<30, 1<<30
	script(t, p, func(w *World, cast []*machine) {
		for range 200 {
			w.command(broker.AppendAudit(nil, "operator", 1, make([]byte, 2<<10)))
			w.runFor(5 * ms)
		}
		each(cast, func(m *machine) { m.readRate = p.VSR.ChunkBytes })()
		w.runFor(5 * time.Second)
		began, read, writes := w.now, cast[0].reads.bytes, 0
		for ; w.now-began < 20*time.Second; writes++ {
			w.put()
			w.runFor(50 * ms)
		}
		w.expect(writes > 250, fmt.Sprintf("writes went on at nearly their pace of 20 a second, and not %d in 20 s", writes))
		w.expect(cast[0].reads.bytes > read, "the scrub went on too")
		each(cast, func(m *machine) { m.readRate = 0 })()
	})
}
