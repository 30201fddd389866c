package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestABackupThatMissedATakeoverDoesNotFenceTheNewWorker(t *testing.T) {
	t.Parallel()
	for behind := 1; behind < 5; behind++ {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			c := w.addCrew(2)
			old := c.hire(0)
			c.hire(1)
			w.until("the crew had read everything", func() bool { return c.lacking() == "" })
			w.runFor(time.Second)
			read := w.readEverywhere()
			readAs := func(k *worker) {
				read(wire.Fetch{After: w.oracle.lastRecord(), Prefix: []byte(crewPrefix), Claim: k.claim, Reader: wire.ReaderOf(wire.KeyOf(crewName))})
			}
			readAs(old)

			w.isolate(cast[behind].index)
			old.stop()
			successor := c.hire(0)
			w.until("the share was taken over", func() bool { return w.oracle.crewHolders[0] == successor })
			readAs(successor)
			w.isolate()
		})
	}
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

// The edge's last barrier is older than the reader's cursor, and no other can pass.
func TestAReaderThatIsAheadOfAStrandedEdgeGoesOn(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges = 2
	script(t, p, func(w *World, cast []*machine) {
		f := newFollower(w, 2) // which has no name
		w.consumers, f.config.Replica, f.config.KeepAlive = append(w.consumers, f), 0, 500*ms
		resumeAt := func(e *edgeHost) {
			for f.dialled[0] = nil; f.dialled[0] != e; w.runFor(0) {
				f.restart()
			}
		}
		for _, e := range w.edges {
			resumeAt(e)
			w.runFor(time.Second)
			w.put()
			w.until("the reader had the record", func() bool { return f.lacking() == "" })
		}
		w.edges[0].strand(cast[4])
		resumeAt(w.edges[0])
		w.runFor(10 * time.Second)
	})
}

// readEverywhere returns a function that reads on enough connections for every backup to be asked. Each has read before,
// since a connection's first read waits for a current replica.
func (w *World) readEverywhere() func(wire.Fetch) {
	side, id := w.edges[0].reads, uint64(0)
	clients, readers := make([]*reads.Client, 2*w.plan.Replicas), make([]bareReader, 2*w.plan.Replicas)
	for i := range clients {
		readers[i].side = side
		clients[i] = side.newClient(&readers[i], false)
	}
	return func(fetch wire.Fetch) {
		id++
		fetch.ID = id
		for _, client := range clients {
			side.core.Ask(side.proc.Now(), client, &reads.Request{Fetch: fetch})
		}
		for i := range readers {
			last := &readers[i].last
			w.until("a read was answered", func() bool { return last.ID == id })
			w.expect(last.Result == wire.OK, fmt.Sprintf("the reader was served, not told %v", last.Result))
		}
	}
}

func TestABackupThatMissedAHandoverDoesNotCallTheNewViewLost(t *testing.T) {
	t.Parallel()
	for behind := 2; behind < 5; behind++ {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			w.runFor(time.Second)
			read := w.readEverywhere()
			readOn := func() {
				fetch := wire.Fetch{Prefix: []byte("a/")}
				fetch.SetPlace(w.oracle.reference.Views().Place(w.oracle.lastRecord()))
				read(fetch)
			}
			readOn()
			w.isolate(cast[behind].index)
			cast[0].run(func() { _ = cast[0].node.Handover(cast[1].index) }) // The next line shows whether it worked.
			w.until("another led", cast[1].leads)
			w.put()
			readOn()
			w.isolate()
		})
	}
}

// Such a backup takes no entries until space is freed, which may need this very reader.
func TestAReaderOfABackupThatStandsAsideGetsWhatItHasUnlessADiscardIsNewer(t *testing.T) {
	t.Parallel()
	for _, discards := range []bool{false, true} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			small := cast[4]
			w.shrink(small)
			w.devices[0].write(topics[1])
			w.holdLog(smallBudget)
			w.churn(1000)
			if discards {
				w.command(w.oracle.newDeletion(topics[1], true))
			}
			f := newFollower(w, 4) // which has no name
			f.config.Replica = uint8(1 + slices.Index(w.machines, small))
			f.restart()
			w.runFor(10 * time.Second)
			w.expect(f.position > 0 != discards, "it reads the backup's records unless it has missed a discard")
			f.proc.dead = true
			w.releaseAll()
		})
	}
}
