package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

func splitPlan() plan {
	p := planOf(3)
	p.Gateways = 6
	return p
}

// mover returns a device that the split gives to the child.
func (s *split) mover() *device {
	devices := s.from.cluster.first().devices
	return devices[slices.IndexFunc(devices, func(d *device) bool { return wire.Owner(s.planned, d.cred.name) == s.child.index })]
}

func (d *device) put() {
	wr := d.write(topics[0])
	d.w.until("a write was acknowledged", func() bool { return wr.told })
}

func TestSplitsUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("split")
	sum := Sweep(run, 1, 120, 1)
	for _, f := range sum.Failures {
		t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus split -replay %d", f.Err, f.Seed)
	}
	for _, path := range []string{"fork under faults", "of a child", "requests handed over", "request logged after its gateway had moved", "waited for its turn"} {
		if sum.Paths["split: "+path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestSplitsOfAllGatewaysUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("split", "commands")
	sum := Sweep(run, 1000, 30, 1)
	for _, f := range sum.Failures {
		t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus split,commands -replay %d", f.Err, f.Seed)
	}
	if sum.Paths["split: of all gateways"] == 0 {
		t.Error("no seed moved all gateways")
	}
}

// The oracle and the edges go by the log's map, so only the plan shows a flag that was lost on the way.
func TestASplitOfAllLeavesTheFirstGroupOnlyThoseThatStay(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		w.cluster.emptying = true
		s := w.startSplit(3)
		w.until("the split had happened", s.forked)
		for _, d := range w.devices {
			d.put()
			stays := wire.Owner(w.cluster.owners, d.cred.name) == 0
			w.expect(stays == (d.cred.name == "gw0"), "only the writer of commands stayed, unlike "+d.cred.name)
		}
	})
}

func TestMovedGatewaysWaitLittleWhicheverReplicaFailsAtASplit(t *testing.T) {
	t.Parallel()
	for kind, harm := range []func(*machine){func(*machine) {}, func(m *machine) { m.crash(false) }, func(m *machine) { m.paused = true }} {
		var longest time.Duration
		for victim := range 8 {
			script(t, splitPlan(), func(w *World, old []*machine) {
				s, began := w.startSplit(5), w.now
				d, harmed := s.mover(), slices.Concat(old, s.machines)[victim]
				d.put()
				dials := d.dials
				w.awaitProposal(s.cast, func() {
					began = w.now
					harm(harmed)
				})
				d.put()
				longest = max(longest, w.now-began)
				w.expect(w.now-began < 500*ms, fmt.Sprintf("a write waits under 500 ms, not %v, after harm %d to machine %d", w.now-began, kind, victim))
				stats := d.core.Stats()
				w.expect(s.forked() && d.dials == dials && stats.SessionsLost == 0, "the gateway keeps its connection and its session")
				w.expect(kind > 0 || stats.Retransmits == 0, "the edge sends the write on by itself")
				harmed.resume()
				harmed.start()
			})
		}
		t.Logf("harm %d: a moved gateway's write waited at most %v", kind, longest)
	}
}

func TestAnIdleConnectionFollowsItsGatewayThroughTwoSplits(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		for _, d := range w.devices {
			d.put()
		}
		var s *split
		for parent := range 2 {
			s = w.cluster.groups[parent].startSplit(3)
			w.until("the split was done", func() bool { return s.awaited() == "" })
		}
		d := s.mover()
		dials := d.dials
		d.put()
		w.expect(d.dials == dials && d.core.Stats().Retransmits == 0, "its first try on the old connection is answered")
	})
}

func TestAParentKeepsItsLogForAChildThatIsLate(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, old []*machine) {
		s := w.startSplit(3)
		w.awaitProposal(s.cast, func() {
			for _, m := range s.machines {
				m.crash(true)
			}
		})
		w.until("the fork was committed", s.forked)
		waiting := s.mover().write(topics[0])
		for range 200 { // far more than is kept in memory, or lies between two checkpoints
			w.put()
		}
		for _, m := range old {
			w.expect(m.node.Status().Checkpoint <= s.parent.forkedAt, "the parent has no checkpoint after the fork")
		}
		for _, m := range s.machines {
			m.start()
		}
		w.until("the moved gateway's write was acknowledged", func() bool { return waiting.told })
		w.until("the parent wrote a checkpoint again", func() bool { return old[0].node.Status().Checkpoint > s.parent.forkedAt })
	})
}

func TestAParentsBackupThatMissedTheEndOfASplitTakesACheckpoint(t *testing.T) {
	t.Parallel()
	p := splitPlan()
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes, p.Limits.MaxBytes = 1, 1, 2048 // so it begins a checkpoint at the fork itself
	script(t, p, func(w *World, old []*machine) {
		s := w.startSplit(3)
		w.until("the backup had applied the fork", func() bool { return old[1].node.Lineups().Branch.Op != 0 })
		w.isolate(old[1].index)
		w.until("the split was done", func() bool { return s.awaited() == "" })
		for range 300 {
			w.put()
			w.runFor(20 * ms)
		}
		w.isolate()
		w.settle()
		w.expect(old[1].node.Status().Transfers > 0, "it has needed a peer's checkpoint")
	})
}

func TestAChildsReplicaThatMissedTheForkJoinsLater(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		s := w.startSplit(3)
		w.awaitProposal(s.cast, func() { s.machines[1].crash(true) })
		w.until("the split was done", func() bool { return s.awaited() == "" })
		w.put()
		s.machines[1].start()
		s.child.settle()
	})
}

func TestAMovedGatewayIsGivenNoNumberThatItsGroupLacks(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		s := w.startSplit(3)
		w.until("the split was done", func() bool { return s.awaited() == "" })
		for range 50 {
			w.put()
		}
		for _, m := range s.machines {
			m.paused = true
		}
		w.edges[0].crash()
		w.edges[0].start() // it hears only the parent, which is far ahead
		s.mover().powerOff()
		s.mover().boot()
		wr := s.mover().write(topics[0])
		w.runFor(time.Second)
		for _, m := range s.machines {
			m.resume()
		}
		w.until("the write took effect", func() bool { return wr.commit != 0 })
	})
}

func TestEveryGroupComesToHaveTheWholeMap(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		for parent := range 2 {
			s := w.cluster.groups[parent].startSplit(3)
			w.until("the split was done", func() bool { return s.awaited() == "" })
		}
		w.until("the first group knew of its child's split", func() bool {
			known := w.oracle.reference.Splits()
			return known.Map.Version() == 2 && known.Turn == nil
		})
	})
}

func TestAHealedConnectionBringsAReadersChoiceOfGroupBeforeItsRequests(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		s := w.startSplit(3)
		w.until("the split was done", func() bool { return s.awaited() == "" })
		w.heal()
		k := w.addBilling(0).hire(w.cluster.billing.accounts[0])
		for range 20 {
			served, closed := false, false
			conn := k.dial(0, func(f wire.Frame) { served = served || f.Type() == wire.TypeDelivery }, func() { closed = true })
			w.until("the edge greeted it", func() bool { return conn.conn != nil })
			k.send(0, conn, (&wire.Choose{Count: 2}).Append(nil))
			k.send(0, conn, (&wire.Fetch{ID: 1, Prefix: []byte(crewPrefix)}).Append(nil))
			w.until("the edge answered", func() bool { return served || closed })
			w.expect(!closed, "the edge serves the fetch")
			conn.hangUp()
		}
	})
}

func TestADamagedDiskOfAParentIsSalvagedBeforeItsChildServes(t *testing.T) {
	t.Parallel()
	p := splitPlan()
	p.SegmentSize, p.VSR.CheckpointBytes = 1024, 1024
	script(t, p, func(w *World, old []*machine) {
		for range 60 {
			w.put()
		}
		s := w.startSplit(3)
		w.awaitProposal(s.cast, func() {
			for _, m := range s.machines {
				m.crash(true)
			}
		})
		w.until("the fork was committed", s.forked)
		w.put()
		w.runFor(time.Second)
		for draw := range uint64(16) { // some damage falls where nothing is stored
			w.salvageDamaged(old[0], old[0].fs.Clone(1), draw)
		}
		w.expect(w.Paths["salvage: over a hole"] > 0, "a salvage has crossed a hole in the log")
		for _, m := range s.machines {
			m.start()
		}
	})
}

func TestAChildIsSalvagedAtEachOfItsFirstEntries(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		s := w.startSplit(3)
		w.until("the fork was committed", s.forked)
		for m := s.machines[0]; s.awaited() != ""; w.runFor(ms / 2) {
			w.expect(s.child.salvage(m, m.fs.Clone(1), time.Minute) != nil, "the disk gives a successor")
		}
	})
}

func TestAMovedMQTTClientsMessageExpiresByItsOwnGroupsClock(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, old []*machine) {
		s := w.startSplit(3)
		c := w.addMQTTClient()
		for wire.Owner(s.planned, c.identity.Name) == 0 {
			c = w.addMQTTClient()
		}
		c.window, c.tags, w.expiries.lives = 4, true, map[*write]*life{}
		w.until("the split was done", func() bool { return s.awaited() == "" })
		w.put()
		w.settle()
		for _, m := range old {
			m.crash(false)
		}
		old[2].start()
		for _, e := range w.edges { // they hear of the child from a replica that cannot tell them the parent's time
			e.crash()
			e.start()
		}
		w.expiries.dice = w.rand
		w.self.every(30*ms, c.tick)
		w.until("a message with an expiry was stored", func() bool { return len(w.expiries.lives) > 0 })
		for wr := range w.expiries.lives {
			s.child.oracle.checkExtras(wr, &wire.Record{Extras: wr.Extras})
		}
		old[0].start()
		old[1].start()
	})
}

// uncommittedFork returns a split whose fork is proposed and not committed, and a copy of the primary's disk.
func (w *World) uncommittedFork() (*split, *machine, *vfs.Mem) {
	w.put()
	s, primary := w.startSplit(3), w.primary()
	w.awaitProposal(s.cast, func() { w.isolate(primary.index) })
	w.runFor(30 * ms)
	w.expect(!s.forked(), "the fork has not been committed")
	w.self.after(time.Second, func() { w.isolate() })
	return s, primary, primary.fs.Clone(1)
}

func TestADiskThatEndsWithAnUncommittedSplitIsSalvaged(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		s, m, disk := w.uncommittedFork()
		made := w.salvage(m, disk, time.Minute)
		known := made.state.Splits()
		w.expect(known.Map.Version() == 0 && known.Turn == nil, "the successor has not split, and waits for no split")
		made.visit(s.mover().cred)
	})
}

func TestASalvageDropsAForkThatALaterOneReplaced(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		s, m, disk := w.uncommittedFork()
		_, found := m.inspect(disk)
		before, other := w.cluster.owners, *s.planned.SplitOf(1)
		other.At = found.Head.Last + 5 // as if a later primary had dropped that entry, and forked again
		w.cluster.owners = before.With(other)
		got := w.salvage(m, disk, time.Minute).state.Splits().Map.SplitOf(1).At
		w.cluster.owners = before
		w.expect(got == other.At, fmt.Sprintf("the successor has the split at commit %d, as its child does, and not at %d", other.At, got))
	})
}

func TestAChildsSalvageNamesNoIntactRecordOfItsParentsAsLost(t *testing.T) {
	t.Parallel()
	p := splitPlan()
	p.SegmentSize, p.VSR.CheckpointBytes = 1024, 1024
	script(t, p, func(w *World, _ []*machine) {
		for range 60 { // by a gateway that stays in the parent
			w.put()
		}
		s := w.startSplit(3)
		w.until("the split was done", func() bool { return s.awaited() == "" })
		disk := s.machines[0].fs.Clone(1)
		names, _ := disk.List()
		names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasPrefix(name, "log-") })
		disk.FlipBit(names[len(names)/2], 8*700)
		_, report := s.child.transplant(s.machines[0], disk, 0, w.rand.Uint64)
		w.expect(report.Holes != nil && len(report.Holes.Lost) == 1, "the salvage names one loss")
		loss := report.Holes.Lost[0]
		w.expect(loss.FirstOffset != nil && loss.LastOffset-*loss.FirstOffset < loss.Through-loss.After, fmt.Sprintf("it names only the hole's offsets: %+v", loss))
	})
}
