package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// epoch is the true time since 1970 at which a run begins.
const epoch = 61 * 365 * 24 * time.Hour

func (w *World) wall() time.Time { return time.Unix(0, int64(epoch+w.now)) }

func (m *machine) wall() time.Time { return m.w.wall().Add(m.wallError) }

// missetClock gives one replica of five a wall clock that is wrong by up to a day.
func (w *World) missetClock() {
	if w.plan.Replicas == 5 {
		w.machines[1].wallError = w.upTo(48*time.Hour) - 24*time.Hour
		w.noteWalls()
	}
}

// drawMarks gives a write a tag and a deadline, as often as the plan says.
func (d *device) drawMarks(wr *write) (within time.Duration) {
	w := d.w
	if w.chance(w.plan.Marks) {
		wr.Tag = uint64(wr.index + 1)
	}
	if w.chance(w.plan.Marks) {
		within = ms + w.upTo(pick(w.rand, 50*ms, 500*ms, 5*time.Second))
	}
	return within
}

// checkDeadline judges a write's first reply, by the log's time and by the true one.
func (o *oracle) checkDeadline(e vsr.Entry, wr *write, logged *wire.Write, reply wire.Reply) {
	w, late := o.w, logged.Deadline != 0 && e.Clock > logged.Deadline
	if reply.Result == wire.Refused {
		o.checkRefusal(e, wr, logged.Deadline, reply.Offset)
		return
	}
	if wr.due == 0 {
		return
	}
	w.count("write: in time", 1)
	slack := o.mayRunLate(wr)
	if logged.Deadline == 0 || late {
		w.failf("write %d took effect at time %d, past its deadline %d, which was set for %v", wr.index, e.Clock, logged.Deadline, wr.due)
	}
	made := o.made[e.Sum]
	if made == nil {
		return
	}
	if made.at > wr.due+slack {
		w.failf("write %d was due at %v, and took effect in an entry made at %v", wr.index, wr.due, made.at)
	}
	o.checkCommitTime(made, wr, slack)
}

// checkRefusal requires each reason that concerns a deadline to have its cause.
func (o *oracle) checkRefusal(e vsr.Entry, wr *write, deadline, reason uint64) {
	var caused bool
	switch reason {
	case wire.RefusedLate:
		caused = deadline != 0 && deadline < e.Clock && (deadline <= wire.Overdue || wire.Milliseconds(deadline) >= o.jumpedTo)
		o.w.count("write: refused as late", 1)
	case wire.RefusedTimeUnknown:
		caused = deadline != 0 && o.lostCounts > 0
		o.w.count("write: refused, since the time is unknown", 1)
	case wire.RefusedTooSlow:
		caused = deadline >= e.Clock && o.reference.Timing().Margin > 0
		o.w.count("write: refused, since commits are slow", 1)
	default:
		return
	}
	if !caused {
		o.w.failf("write %d was refused for reason %d at %d, and its deadline is %d", wr.index, reason, e.Clock, deadline)
	}
}

// checkCalledLate requires that a write which its client calls late is late. After a reboot the client
// knows its deadline only by a reading of the cluster's clock, which may be low by gateway.MostDoubt.
func (o *oracle) checkCalledLate(wr *write) {
	if left := wr.due - o.w.now; left > gateway.MostDoubt+o.mayRunLate(wr) {
		o.w.failf("write %d was called late, and has %v left", wr.index, left)
	}
}

// mayRunLate returns how long after its true deadline a write may be given its time.
func (o *oracle) mayRunLate(wr *write) time.Duration {
	// A peer's clock is read a message's delay late. A monotonic clock that
	// jumps adds as much to a count, and so to the deadlines that are set by it.
	return o.w.plan.Peers.Delay + 2*ms + o.w.jumped + wr.device.jumped
}

// askTag has a device that has lost its outbox ask where its predecessors got to.
func (d *device) askTag() {
	d.asksAfter = []*device{}
	for _, old := range d.w.devices {
		if old.cred == d.cred && old.gone {
			d.asksAfter = append(d.asksAfter, old)
		}
	}
	d.core.AskTag()
}

// checkTag requires the answer to askTag to be true, and to stay so.
func (d *device) checkTag() {
	told, done := d.core.LastTag()
	if d.asksAfter == nil || !done {
		return
	}
	w, earlier := d.w, d.asksAfter
	d.asksAfter = nil
	if told == nil || told.Forgotten {
		w.failf("%s cannot learn its last tag", d.cred.name)
		return
	}
	w.count("client: learned its last tag", 1)
	for _, old := range earlier {
		old.fenced = true
	}
	found := *told == wire.LastTag{}
	for _, wr := range w.oracle.ownerOf(d.cred.name).records {
		if wr.device.cred == d.cred && wr.loggedTag != 0 {
			found = found || *told == wire.LastTag{Tag: wr.loggedTag, Commit: wr.commit}
			if wr.commit > told.Commit && slices.Contains(earlier, wr.device) {
				w.failf("%s was told of tag %d, and tag %d had taken effect later", d.cred.name, told.Tag, wr.loggedTag)
			}
		}
	}
	if !found {
		w.failf("%s was told of tag %d at commit %d, which no record of its has", d.cred.name, told.Tag, told.Commit)
	}
}
