package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// To put every disk back to an old copy loses acknowledged writes, so the oracle's history
// cannot go on through it. A run that has taken such copies restores them last of all, while its
// gateways stay up: see putback.go and goback.go. Then no lost commit number may be used again or accepted from a
// client, and every gateway must finish a write.

// backUpAll copies every disk at one instant.
func (w *World) backUpAll() {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.bad }) {
		return
	}
	w.backup = nil
	w.cluster.archive.hold(w.index)
	for _, m := range w.machines {
		w.backup = append(w.backup, m.fs.Clone(w.rand.Uint64()))
	}
}

// inspect opens a copy of one of the machine's disks.
func (m *machine) inspect(fs *vfs.Mem) (*store.Store, vsr.Recovered) {
	fs = fs.Clone(1)
	fs.SetCapacity(roomyDisk)
	disk, found, err := store.Open(fs, m.identity(), store.Options{SegmentSize: m.w.plan.SegmentSize, Random: func() uint64 { return 1 }})
	if err != nil {
		m.w.failf("a copy of disk %d cannot be opened: %v", m.index, err)
	}
	return disk, found
}

// newestEntry returns the head of the newest log among the copies, but for one machine's.
func (w *World) newestEntry(except *machine) (newest vsr.Header) {
	for i, m := range w.machines {
		if _, found := m.inspect(w.backup[i]); m != except && newest.Stamp().Before(found.Head.Stamp()) {
			newest = found.Head
		}
	}
	return newest
}

// newestCheckpoint returns the last op that a restored disk has in its checkpoint. Such ops were committed,
// though the newest entry may have been made before they were, and their replica never applies them again.
func (w *World) newestCheckpoint(back *goingBack, absent *machine) (newest vsr.Op) {
	for i, m := range w.machines {
		if m == absent || back != nil && m != back.holder {
			continue
		}
		_, found := m.inspect(w.backup[i])
		if found.Checkpoint.Op > 0 && !w.oracle.committed(found.Checkpoint) {
			w.failf("P1: a copy of disk %d has a checkpoint at op %d, whose entry was not committed", i, found.Checkpoint.Op)
		}
		newest = max(newest, found.Checkpoint.Op)
	}
	return newest
}

// restoreAll follows finish.
func (w *World) restoreAll() {
	salvage := restoring{salvage: true, cancel: w.chance(0.5)}
	how := pick(w.rand, salvage, salvage, restoring{}, restoring{staggered: true},
		restoring{absent: true, retention: w.chance(0.5), again: w.chance(0.5), powerCut: w.chance(0.5)})
	how.copied = w.chance(0.5)
	how.sidelong = !how.salvage && !how.staggered && !how.copied && w.chance(0.5)
	w.restore(how)
}

func (w *World) restore(how restoring) {
	if w.backup == nil || w.plan.DiskBudget < 1<<20 {
		return // no consumer will be left to make room on a small disk
	}
	w.runFor(6 * time.Second) // by when every fault has been undone, and revoked gateways replaced
	var absent *machine
	if how.absent {
		absent = pick(w.rand, w.machines...)
	}
	head, old := w.newestEntry(absent), w.oracle
	var back *goingBack
	if how.salvage {
		if back = w.planSalvage(cmp.Or(how.survivor, pick(w.rand, w.machines...))); back == nil {
			return
		}
		head = back.head
	}
	if head.Commit == 0 || int(head.Op) >= len(old.log) ||
		old.log[len(old.log)-1].last <= head.Last || how.absent && !absent.wouldNotice(head) {
		return
	}
	// Copies whose last entries were never committed hold numbers that both histories use.
	common := head.Op
	if old.log[common-1].sum != head.Sum {
		common = max(head.Commit, w.newestCheckpoint(back, absent))
	}
	sure := old.log[head.Commit-1].last
	w.logf("every disk goes back to commit %d", head.Last)
	w.count("restored every disk", 1)
	w.self.dead = true // with the prober
	w.self = &process{w: w}
	for _, f := range w.consumers {
		for ; f != nil; f = f.twin {
			f.proc.dead = true
		}
	}
	if back != nil && how.copied { // the operator puts all the copies back first, and is told to salvage them
		w.putBack(how, nil)
		w.requireStopOnCopies()
	}
	w.oracle = newOracle(w)
	w.oracle.log, w.oracle.lost = slices.Clone(old.log[:common]), old.log[common:]
	for common < head.Op && len(w.oracle.lost) > 0 && w.oracle.lost[0].first <= head.Last {
		w.oracle.lost = w.oracle.lost[1:]
	}
	w.oracle.credentials, w.oracle.writes, w.oracle.salvaged = old.credentials, old.writes, how.salvage
	w.oracle.revokedSinceRestore = map[string]uint64{}
	var heard wire.Commit
	for i, e := range w.edges {
		e.strandedWith = nil
		e.proc.resume()
		if how.sidelong && (how.absent || i > 0) {
			e.crash()
		}
		if e.proc.dead {
			e.start()
		}
		e.onlyBackups = how.sidelong && !how.absent && i == 0
		heard = max(heard, e.core.Uplink.Heard())
	}
	if back != nil {
		back.common = old.log[common-1].last
		back.install()
	} else {
		w.putBack(how, absent)
		w.startOnOldDisks(how, absent, heard)
	}
	w.writeAfterRestore()
	if how.absent {
		w.bringBack(absent, how)
	} else {
		w.askAfterRestore(sure, old.log[common-1].last)
		w.bringLostPlaces(old, sure)
	}
	if back != nil {
		back.finish(how.cancel)
	}
	w.runFor(2 * time.Second)
	for _, m := range w.machines {
		m.checkRetained()
	}
}

func (w *World) requireStopOnCopies() {
	w.runFor(3 * time.Second)
	w.requireNoStartOnCopies()
	w.count("stopped on copies", 1)
}

// startOnOldDisks requires that the cluster stops, and then has an operator confirm its disks.
func (w *World) startOnOldDisks(how restoring, absent *machine, heard wire.Commit) {
	if how.copied {
		w.requireStopOnCopies()
	}
	w.confirmUntil(func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.onCopy && !m.abandoned })
	})
	if how.absent {
		w.startAround(absent)
	}
	if !how.copied { // or else a late confirmation of the copies may cover the edge's number too
		w.requireStop(heard, absent == nil)
	}
	if how.sidelong && how.absent {
		w.requireStopBy(absent)
	}
	for _, e := range w.edges {
		e.onlyBackups = false
	}
	w.confirmUntil(func() bool { return false })
}

// writeAfterRestore requires a write to finish at each device, or at its successor if it turns out to be revoked.
func (w *World) writeAfterRestore() {
	var writes []*write
	asked := 0
	w.await(healLimit, func() string {
		for ; asked < len(w.devices); asked++ {
			if d := w.devices[asked]; !d.gone {
				d.asksAfter = nil // its last tag may be among what was lost
				d.proc.resume()
				writes = append(writes, d.queue(w.oracle.newWrite(d, topics[0]), 0))
			}
		}
		if i := slices.IndexFunc(writes, func(wr *write) bool { return !wr.told && !wr.device.gone }); i >= 0 {
			return "after a restore, " + writes[i].device.lacking()
		}
		return ""
	})
}

var latecomer = edge.Identity{Name: "latecomer", Role: edge.Consumer, Speaks: wire.LatestFormat}

// askAfterRestore brings a lost number to each edge, as a position and as a since.
// The histories part after shared. The newest entry of the copies shows that they were committed through sure,
// and a replica may know of more.
func (w *World) askAfterRestore(sure, shared wire.Commit) {
	if len(w.oracle.lost) == 0 {
		return
	}
	lost := pick(w.rand, w.oracle.lost...).last
	if lost == shared {
		return
	}
	writer := edge.Identity{Name: w.gatewayName("latecomer"), Role: edge.Gateway, Speaks: wire.LatestFormat}
	for _, e := range w.edges {
		var d wire.Delivery
		w.insist(e, latecomer, &wire.Fetch{ID: 1, After: lost}, func(f wire.Frame) bool {
			return f.Type() == wire.TypeDelivery && d.Decode(f.Body()) == nil && d.Result != wire.RetryLater && !d.More()
		})
		// A lost number is above all the new ones only if a wrong clock has made it so.
		if ahead := d.CaughtUp && d.Head < lost; !ahead && d.Result != wire.Truncated && (!d.Foreign || d.Floor < sure || d.Floor > shared) {
			w.failf("position %d, which was lost with all after %d, was answered %+v", lost, shared, d)
		}
		var a wire.Answer
		w.insist(e, writer, &wire.Submit{Nonce: wire.Nonce{1}, Since: lost, Window: 1, Tenure: wire.Yield}, func(f wire.Frame) bool {
			return f.Type() == wire.TypeAnswer && a.Decode(f.Body()) == nil && a.Result != wire.RetryLater
		})
		if a.Result != wire.Invalid && (a.Result != wire.Stale || a.Known) {
			w.failf("P7: since %d, which was lost with all after %d, was answered %+v", lost, shared, a)
		}
		if warns := slices.ContainsFunc(w.machines, warnsOfOldDisks); warns && w.oracle.lost[len(w.oracle.lost)-1].last < w.primaryLineage().History.Began {
			w.failf("a replica warns of old disks, though a salvage has passed all the numbers that were lost")
		}
	}
}

// insist sends a request to an edge, on one connection after another, until a frame settles it.
func (w *World) insist(e *edgeHost, id edge.Identity, request wire.Message, settles func(wire.Frame) bool) {
	settled, again := false, w.now
	w.await(healLimit, func() string {
		if settled {
			return ""
		}
		if w.now >= again {
			again = w.now + 3*time.Second
			var conn *connection
			conn = w.connectTo(e, w.self, id, func(f wire.Frame) {
				if f.Type() == wire.TypeGreeting {
					conn.send(request.Append(nil))
				} else if !settled {
					settled = settles(f)
				}
			}, func() {})
		}
		return fmt.Sprintf("after a restore, an edge does not settle %+v", request)
	})
}

// extendRestored is extend, for the history that follows a restore.
func (o *oracle) extendRestored(e vsr.Entry, digest uint64) {
	for _, lost := range o.lost {
		if e.Numbers > 0 && e.First() <= lost.last && lost.first <= min(e.Last, lost.last) {
			o.w.failf("op %d uses commit number %d, which the history that was lost had used", e.Op, max(e.First(), lost.first))
		}
	}
	o.log = append(o.log, committed{sum: e.Sum, digest: digest, first: e.First(), last: e.Last})
	o.learnRestoredRevocations(e)
}

func warnsOfOldDisks(m *machine) bool { return !m.dead && m.node.History().Lost().Seen != 0 }
