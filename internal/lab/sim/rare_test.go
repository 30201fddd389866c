package sim

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// Random faults reach each of these about once in 300,000 seeds.

// A member is invited, and before it has saved the view it installs the checkpoint
// of a source that has just started cold. That ends its membership.
func TestVoteOwedByAReplicaThatMustRejoinIsWithheld(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers = 1
	script(t, p, func(w *World, cast []*machine) {
		heir, behind := cast[1], cast[4]
		w.isolate(behind.index)
		for slices.ContainsFunc(cast[:4], func(m *machine) bool { return m.node.Status().Keep < 150 }) {
			w.put()
		}
		w.runFor(2 * time.Second)
		var last []envelope
		voted := false
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			_, vote := m.(*vsr.Vote)
			voted = voted || vote && from == behind.index
			chunk, ok := m.(*vsr.FetchedChunk)
			if !ok {
				return false
			}
			cold := *chunk
			cold.Roster = vsr.Roster{}
			if e := (envelope{from, to, &cold}); chunk.Size > 0 && chunk.Offset+int64(len(chunk.Data)) == chunk.Size {
				last = append(last, e)
			} else {
				w.self.after(0, func() { w.redeliver([]envelope{e}) })
			}
			return true
		}
		w.isolate()
		w.until("the last chunk was sent", func() bool { return len(last) > 0 })
		w.runFor(30 * ms)
		view := behind.node.Status().View
		behind.stalledTil, w.network.choked[heir.index] = w.now+200*ms, true
		heir.node.Step(cast[0].index, &vsr.TakeOver{View: view})
		w.until("it was invited", func() bool { return behind.node.Status().View > view })
		w.expect(behind.node.Status().Member, "it was a member when it was invited")
		for i := range cast {
			w.network.cut[i][behind.index] = true
		}
		w.redeliver(last)
		w.runFor(400 * ms)
		s := behind.node.Status()
		w.expect(s.Transfers == 1 && !s.Member && !voted, "it installed the checkpoint, and sent no vote")
	})
}

// configure changes one of the table's limits as an operator would.
func (w *World) configure(field broker.Fields, limits broker.Limits) {
	command := broker.AppendConfigure(nil, limits, field)
	w.oracle.changes = append(w.oracle.changes, limitChange{command, limits, field})
	w.primary().node.Commit(command, 1, func(wire.Commit, error) {})
}

// idleSessions gives two devices a session each, and then silences them.
func (w *World) idleSessions() {
	for _, d := range w.devices[:2] {
		wr := d.write(topics[0])
		w.until("a write was acknowledged", func() bool { return wr.told })
		d.proc.paused = true
		w.self.after(5*time.Second, d.proc.resume)
	}
}

// A table that is over a lowered limit evicts at any entry, even one without commands.
func TestRosterMayEvict(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Limits.Lease = time.Second
	script(t, p, func(w *World, cast []*machine) {
		w.idleSessions()
		w.configure(broker.FieldSessions, broker.Limits{Sessions: 1})
		primary, returning := cast[0], cast[4]
		var request []envelope
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			_, ok := m.(*vsr.Rejoin)
			if ok {
				request = append(request, envelope{from, to, m})
			}
			return ok
		}
		returning.crash(false)
		returning.start()
		w.until("it asked to rejoin", func() bool { return len(request) > 0 })
		w.network.intercept = nil
		w.expect(w.Paths["table: eviction"] == 0, "no lease had run out yet")
		primary.skew += time.Second
		before := primary.node.Status().Head
		w.redeliver(request[:1])
		w.until("the roster was applied", func() bool { return len(w.oracle.log) > int(before) })
		w.expect(w.Paths["table: eviction"] > 0, "the roster evicted a session")
	})
}

// The lease that evicts may be one that holds for only part of an entry.
func TestLimitThatIsSetAndReplacedInOneEntryMayEvict(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.PipelineEntries = 1
	script(t, p, func(w *World, cast []*machine) {
		w.idleSessions()
		w.runFor(time.Second)
		// While one entry waits for the backups' disks, the next one gathers all that follows.
		for _, m := range cast[1:] {
			m.stalledTil = w.now + 100*ms
		}
		w.configure(broker.FieldSessions, broker.Limits{Sessions: 2})
		w.configure(broker.FieldLease, broker.Limits{Lease: 200 * ms})
		w.devices[2].write(topics[0])
		w.runFor(50 * ms)
		w.configure(broker.FieldLease, p.Limits)
		w.runFor(200 * ms)
		w.expect(w.Paths["table: eviction"] == 1, "the short lease evicted a session")
	})
}

// Two replicas of five are told that there are three, and are cut off from the rest.
func TestWrongSizeMakesNoQuorum(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){
		"own disks":   func(*machine) {},
		"empty disks": func(m *machine) { m.bad, m.fs = true, vfs.NewMem(1) },
	} {
		t.Run(name, func(t *testing.T) {
			w := script(t, calmPlan(), func(w *World, _ []*machine) {
				for _, m := range w.machines[:2] {
					m.reconfigure(true)
					harm(m)
					w.runFor(time.Second)
				}
				w.isolate(0, 1)
				w.put()
			})
			if n := w.Paths["wrong size refused"]; n != 2 {
				t.Errorf("%d replicas refused to run", n)
			}
		})
	}
}

// A deposed primary learns of the entries that replace its own, while its disk is too slow to drop those.
func TestReplacedEntriesAreNotReadFromASlowDisk(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		old := cast[0]
		view := old.node.Status().View
		w.isolate(old.index)
		for _, d := range w.devices {
			d.write(topics[1])
			w.runFor(5 * ms)
		}
		w.put()
		shared := old.node.Status().Applied
		w.isolate()
		w.until("it had saved the new view", func() bool { return old.savedView > view })
		old.stalledTil = w.now + 3*time.Second
		r := &reader{w: w, machine: old}
		for range 50 {
			r.read("", cursor.Reader{}, func(*wire.Delivery) {})
			w.runFor(40 * ms)
		}
		s := old.node.Status()
		w.expect(s.Truncations > 0 && s.Commit > shared+1, "it had entries to drop, and knew that others were committed in their place")
		w.expect(s.Applied == shared, "it applied none of those while its disk held its own")
	})
}

// A protected receipt holds off its own credential, whose registrations are then
// refused outside the log. So the primary must move log time by itself.
func TestProtectionRunsOutInAnIdleClusterWithoutSessions(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.Leasing, p.Limits.Sessions, p.Limits.Lease = 2, 0, 1, 90*time.Second
	script(t, p, func(w *World, _ []*machine) {
		table := func() session.Stats { return w.oracle.reference.Stats().Table }
		displaced := w.devices[1].write(topics[0])
		w.until("a gateway that yields was served", func() bool { return displaced.told })
		w.devices[1].vanish()
		w.put()
		for _, d := range w.devices {
			w.command(broker.AppendEndSession(nil, d.cred.name, 0))
		}
		w.runFor(time.Second)
		w.runFor(80 * time.Second)
		w.expect(table().Sessions == 0 && table().Protected > 0, "only a protected receipt was left")
		w.until("its protection ran out", func() bool { return table().Protected == 0 })
	})
}

// The last release of kept records starts a round of tidying, whose first read fails.
func TestReleasedKeptRecordsAreFreedAfterAFailedRead(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize = 1, 2, 48<<10, 1024
	script(t, p, func(w *World, cast []*machine) {
		kept := func() int64 { return w.oracle.reference.Stats().KeptRecords }
		away := w.consumers[1]
		w.healed = true // or the consumers would come and go at random
		away.busyUntil = w.now + time.Hour
		w.devices[1].write("b/1")
		stray := w.devices[1].write("b/0")
		w.until("the stray records were written", func() bool { return stray.told })
		for w.oracle.reference.Floor() < stray.commit {
			w.put()
		}
		w.runFor(2 * time.Second)
		w.expect(kept() == 2, "both are kept")
		away.busyUntil = 0
		w.until("one was read", func() bool { return away.position >= stray.commit })
		fs := cast[0].fs
		names, _ := fs.List()
		for _, name := range names {
			f, err := fs.Open(name, 0)
			w.expect(err == nil, "a listed file opens")
			data, _ := io.ReadAll(io.NewSectionReader(f, 0, p.DiskBudget))
			_ = f.Close()
			if at := bytes.LastIndex(data, stray.Payload); at >= 0 {
				fs.FlipBit(name, 8*int64(at))
			}
		}
		w.until("its room was freed", func() bool { return kept() == 1 })
	})
}
