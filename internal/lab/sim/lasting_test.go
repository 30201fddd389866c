package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These stories are of brief faults whose effects must not last.

// restartAll cuts the power of every replica, and brings them back with the edge as their first caller.
func (w *World) restartAll() {
	for _, m := range w.machines {
		m.crash(true)
	}
	w.runFor(100 * ms)
	for _, m := range w.machines {
		m.start()
		w.edges[0].dial(m.index)
	}
	w.settle()
	w.put()
}

// Gateways keep their readings of the clock, so each of their deadlines would gain the time that it loses.
func TestClockLosesNoTimeThroughAnEdgeThatWasFrozen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restarts bool
		frozen   time.Duration
	}{"briefly": {false, 70 * ms}, "as it starts": {true, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			script(t, calmPlan(), func(w *World, cast []*machine) {
				edge := w.edges[0]
				w.runFor(time.Second)
				if c.restarts {
					edge.crash()
					edge.start()
					for _, m := range cast {
						edge.dial(m.index)
					}
				}
				edge.proc.paused = true
				w.runFor(25 * ms) // so that the last word of the replicas waits for it
				for _, m := range cast {
					m.paused = true
				}
				w.runFor(c.frozen)
				edge.proc.resume()
				w.setClocks(-10*time.Second, cast...) // so that the date cannot make up for the edge's count
				w.restartAll()
				lost := epoch + w.now - w.primary().node.Clock().Told().Clock
				w.expect(lost < 5*ms, "the clock had lost no more than a few messages' delays, and not "+lost.String())
			})
		})
	}
}

// The replies to one datagram may be only three times its size, and a long wait takes many.
func TestGatewayThatWaitsLongForASlotHearsOfItAtOnce(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.ClockRate, p.Limits.Sessions = 2, 1, 1
	script(t, p, func(w *World, _ []*machine) {
		holder, waiter := w.devices[0], w.devices[1]
		w.air.calm = true
		w.runFor(time.Second)
		held := holder.write(topics[0])
		w.until("the slot was taken", func() bool { return held.commit != 0 })
		holder.proc.paused = true
		w.runFor(time.Second)
		waiter.core.Register()
		waiter.drive()
		registered := w.oracle.reference.Stats().Table.Counts.Registered
		for range 2 {
			before := waiter.core.Stats().Refusals
			w.runFor(comebackLimit)
			w.expect(waiter.core.Stats().Refusals > before, "the gateway was told that it still waited")
		}
		w.until("the slot had changed hands", func() bool { return w.oracle.reference.Stats().Table.Counts.Registered > registered })
		w.runFor(50 * ms)
		w.expect(waiter.core.LastSession() != 0, "the gateway had its answer")
		holder.proc.resume()
	})
}

func TestStalledBatchDoesNotLengthenLaterWaits(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		edge := w.edges[0]
		wr := w.devices[0].write(topics[0])
		w.until("the edge had sent the write on", func() bool { return edge.core.Uplink.PendingBytes() > 0 })
		edge.proc.skew += 10 * time.Minute // as if its machine had been frozen
		w.until("the write was acknowledged", func() bool { return wr.told })
		w.expect(edge.core.Uplink.Takes(edge.core.Uplink.Grant()) < 200*ms, "the edge did not expect the next batch to stall too")
	})
}

// writeStrays writes a few records that nobody reads. All records are large from now
// on, so that they fill the log densely and leave the keeper's survey in no doubt.
func (w *World) writeStrays() {
	w.plan.Pieced = 1
	for range 4 {
		w.devices[1].write("b/1")
	}
	w.runFor(time.Second)
}

// fillReserve fills the disk, and goes on with a priority credential until that is refused too.
func (w *World) fillReserve() {
	for range 8 {
		for _, d := range w.devices {
			d.write("a/0")
		}
	}
	for range 20 {
		w.devices[0].write("a/0")
	}
	w.until("priority writes were refused", func() bool { return w.primary().node.Status().PriorityRefused })
	w.runFor(time.Second)
}

// The oldest records have no reader, and could be kept. Those behind them could not, and their
// reader's position is refused, since it does not hold the oldest.
func TestReaderFreesAFullDiskBehindRecordsThatNobodyReads(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize = 8, 1, 1, 96<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		reader := w.consumers[0].proc
		w.writeStrays()
		w.put()
		w.runFor(time.Second)
		reader.paused = true
		w.runFor(3 * time.Second)
		w.fillReserve()
		reader.resume()
	})
}

// It can read nothing until its CONNECT has been logged.
func TestMQTTSubscriberFreesAFullDiskBehindRecordsThatNobodyReads(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.DiskBudget, p.SegmentSize = 8, 96<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		w.addMQTTClient()
		c := w.addMQTTClient()
		c.identity.Follow, c.got = []string{"a/"}, map[wire.Commit]bool{}
		c.link = w.dialMQTT(c)
		w.writeStrays()
		w.put()
		w.runFor(3 * time.Second)
		c.closed()
		w.fillReserve()
		w.heal()
		w.self.every(100*ms, c.tick)
	})
}

// If it came to lead, its records would be dated earlier than those before them.
func TestReplicaThatIsFrozenAsItStartsKnowsTheDate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		m := cast[1]
		m.crash(true)
		m.start()
		m.paused = true
		for _, peer := range cast[2:] {
			pulse := peer.pulse()
			m.run(func() { m.hear(peer.index, pulse) })
		}
		w.runFor(time.Second)
		m.resume()
		w.runFor(time.Second)
		w.expect(w.wall().Sub(m.node.Date()).Abs() < 10*ms, "it had the true date")
	})
}

// The edge drops the repeat, since it holds the write. A reply to the first datagram would be under the old keys.
func TestHeldWriteIsAnsweredUnderTheNewTicket(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.ClockRate = 1
	script(t, p, func(w *World, cast []*machine) {
		w.air.calm = true
		d := w.devices[0]
		w.runFor(15 * time.Second)
		w.put()
		for _, m := range cast {
			m.stalledTil = w.now + 300*ms
		}
		wr, tickets := d.write(topics[0]), w.edges[0].desk.Tickets
		w.runFor(100 * ms)
		d.core.DoubtTicket(d.now())
		d.drive()
		w.until("the write had run", func() bool { return wr.commit != 0 })
		w.expect(w.edges[0].desk.Tickets > tickets, "the gateway had a new ticket")
		w.runFor(20 * ms)
		w.expect(wr.told, "it had the answer")
	})
}

// A gateway waits for only its latest datagrams, and a large window soon has more repeats than that.
func TestWindowThatWasHeldForLongIsAnsweredAtOnce(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.ClockRate = 1
	script(t, p, func(w *World, cast []*machine) {
		w.air.calm = true
		w.runFor(15 * time.Second)
		w.put()
		for _, m := range cast {
			m.stalledTil = w.now + 25*time.Second
		}
		w.plan.Pieced = 1
		var window []*write
		for range 4 {
			window = append(window, w.devices[0].write(topics[0]))
		}
		w.runFor(24 * time.Second)
		w.until("the window had run", func() bool { return window[3].commit != 0 })
		w.runFor(20 * ms)
		w.expect(window[3].told, "the gateway had the answers")
	})
}

// It was one of the quorum for its last entries, and cannot tell that they are committed.
func TestLaggardKeepsItsLastEntriesWhenItTakesACheckpoint(t *testing.T) {
	t.Parallel()
	p := busyPlan()
	p.VSR.CheckpointBytes = 32 << 10
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		w.feed(4)
		w.until("it held an entry that was not yet committed", func() bool { s := behind.node.Status(); return s.Synced > s.Commit })
		w.isolate(behind.index)
		w.runFor(2 * time.Second)
		w.expect(cast[0].node.Handover(cast[3].index) == nil, "the handover began")
		w.runFor(time.Second)
		w.isolate(cast[1].index, cast[2].index)
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			_, fetched := m.(*vsr.Fetched)
			return fetched && to == behind.index
		}
		w.runFor(300 * ms)
		w.network.intercept = nil
		w.until("it had taken a checkpoint", func() bool { return behind.node.Status().Transfers > 0 })
	})
}

func TestHandoverThatFailsAfterAFreezeHoldsUpNoWriteForLong(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		primary := cast[0]
		wr := w.devices[0].write(topics[0])
		w.until("an entry was on its way", func() bool { s := primary.node.Status(); return s.Head > s.Commit })
		primary.skew += 10 * time.Minute
		w.until("the write was acknowledged", func() bool { return wr.told })
		w.network.intercept = func(_, _ int, m vsr.Message) bool {
			_, lost := m.(*vsr.TakeOver)
			return lost
		}
		w.until("the handover began", func() bool { return primary.node.Handover(cast[1].index) == nil })
		began := w.now
		w.put()
		w.expect(w.now-began < time.Second, "the next write waited under a second")
	})
}

// The peers have released the first of the entries that it cannot tell to be committed, and not the last.
func TestLaggardKeepsItsLastEntriesWhenEarlierOnesAreReleased(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers = 1
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		known := behind.node.Status().Commit
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if to != behind.index {
				return false
			}
			if prepare, ok := m.(*vsr.Prepare); ok {
				behind.deliver(from, &vsr.Prepare{View: prepare.View, Commit: known, Entries: prepare.Entries})
			}
			return true
		}
		for cast[0].node.Status().Keep < known+100 {
			w.put()
		}
		w.consumers[0].proc.paused = true
		for range 50 {
			w.put()
		}
		w.isolate(behind.index)
		w.network.intercept = nil
		for range 100 {
			w.put()
		}
		w.expect(cast[0].node.Handover(cast[1].index) == nil, "the handover began")
		w.runFor(time.Second)
		s := behind.node.Status()
		w.expect(s.Commit < cast[1].node.Status().Keep && s.Head > cast[1].node.Status().Keep, "its last entries were on both sides of the oldest that is retained")
		w.isolate()
		w.settle()
		w.consumers[0].proc.resume()
	})
}
