package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A connection's first read waits for a current replica, so each connection here has read before the share is taken.
// There are enough of them that every backup is asked.
func TestABackupThatMissedATakeoverDoesNotFenceTheNewWorker(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		c, side := w.addCrew(2), w.edges[0].reads
		old := c.hire(0)
		c.hire(1)
		w.until("the crew had read everything", func() bool { return c.lacking() == "" })
		w.runFor(time.Second)
		clients := make([]*reads.Client, 2*w.plan.Replicas)
		readers := make([]bareReader, len(clients))
		for i := range clients {
			readers[i].side = side
			clients[i] = side.newClient(&readers[i], false)
		}
		readAs := func(k *worker, id uint64) {
			for _, client := range clients {
				fetch := wire.Fetch{ID: id, After: w.oracle.lastRecord(), Prefix: []byte(crewPrefix), Claim: k.claim}
				fetch.Reader = wire.ReaderOf(wire.KeyOf(crewName))
				side.core.Ask(side.proc.Now(), client, &reads.Request{Fetch: fetch})
			}
			for i := range readers {
				last := &readers[i].last
				w.until("a read was answered", func() bool { return last.ID == id })
				w.expect(last.Result == wire.OK, fmt.Sprintf("the share's holder was served, not told %v", last.Result))
			}
		}
		readAs(old, 1)

		w.isolate(cast[4].index)
		old.stop()
		successor := c.hire(0)
		w.until("the share was taken over", func() bool { return w.oracle.crewHolders[0] == successor })
		readAs(successor, 2)
		w.isolate()
	})
}

// It lacks fewer bytes than a pipeline holds, so only the age of what it lacks says that it is far behind.
func TestABackupThatIsSecondsBehindIsNotSentNewEntries(t *testing.T) {
	t.Parallel()
	p := busyPlan()
	p.VSR.PipelineBytes = 1 << 20 // many seconds of the log
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		w.feed(4)
		w.network.narrow[behind.index] = linkRate * 5 / 4
		w.isolate(behind.index)
		w.runFor(3 * time.Second)
		w.isolate()
		w.runFor(time.Second)
		sent, had := 0, behind.node.Status().Head
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			if p, ok := m.(*vsr.Prepare); ok && to == behind.index {
				sent += len(p.Entries)
			}
			return false
		}
		w.runFor(time.Second)
		w.network.intercept = nil
		w.expect(w.standing(behind).Degraded && behind.node.Status().Head > had, "it was still fetching")
		w.expect(sent == 0, fmt.Sprintf("it was not also sent %d new entries", sent))
	})
}

// The two share a link that gives each half while both use it, as TCP does. It carries the log two and a half
// times over, so two that fetched at once would each gain a quarter of a second in a second, and one alone gains
// a second and a half.
func TestOneOfTwoLaggardsOnAFairLinkReturnsFirst(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		const away, rate = 4 * time.Second, 5 * feedRate / 2
		first, second := cast[3].index, cast[4].index
		w.feed(4)
		w.isolate(first, second)
		w.runFor(away)
		var free [vsr.MaxReplicas]time.Duration
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			answer, ok := m.(*vsr.Fetched)
			if !ok {
				return false
			}
			share := time.Duration(rate)
			if min(free[first], free[second]) > w.now {
				share /= 2
			}
			free[to] = max(free[to], w.now)
			for _, e := range answer.Entries {
				free[to] += time.Duration(e.Size()) * time.Second / share
			}
			w.self.after(free[to]-w.now, func() { w.machines[to].deliver(from, m) })
			return true
		}
		w.isolate()
		began := w.now
		w.until("one was in step", func() bool { return cast[0].node.Status().Health.Margin >= 1 })
		took := w.now - began
		w.expect(took < 2*away, fmt.Sprintf("one was in step within %v, not after %v", 2*away, took))
		w.until("both were", func() bool { return cast[0].node.Status().Health.Margin == 2 })
		w.network.intercept = nil
	})
}
