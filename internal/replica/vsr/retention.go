package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// retention follows the state machine's floor, and trims the log behind it.
//
// Only this replica's own state decides what it deletes. An op names no entry: a peer may be
// of a history that a restore has abandoned, and one that is merely ahead has released
// entries which the state on this disk still needs. The one exception is trimForReceived.
type retention struct {
	// floor is the state's after op at. It counts once that entry is synced.
	floor wire.Commit
	at    Op

	released Op   // the state needs nothing before this
	checked  bool // Meta.Keep was worked out by this run
	due      time.Duration
	trimmed  Op
	trimming bool
	stub     stub
	loans    [2 * MaxReplicas]loan // to the peers, and then to new machines

	lentCopies [MaxReplicas]lentCopy
}

// keep returns the oldest op that this replica must hold.
func (r *Replica) keep() Op { return max(r.meta.Keep, r.retention.released) }

// release follows the retention floor. The log stays back to the checkpoint
// before the current one, so that a backup that lags a little needs no transfer.
func (r *Replica) release() {
	t := &r.retention
	r.locateFloor()
	if r.succession.keepsLog {
		clear(t.loans[MaxReplicas:]) // the new machines have come to the fork
	}
	t.followLoans(r.peers[:r.cfg.Replicas], r.saver.current, r.now, r.timeout())
	if r.now >= t.due || r.roomless() {
		t.due = r.now + 4*r.cfg.Suspect // each change costs a sync
		r.meta.Keep = r.keep()
	}
	if r.disk.Provisional() {
		return // it would trim nothing
	}
	r.examineStub()
	unneeded := max(min(t.released, r.writer.saved.Keep), t.stub.releasedBefore)
	if before := min(unneeded, r.saver.previous+1, t.lentFrom(r.room.Spare, r.now)); before > t.trimmed && !t.trimming {
		t.trimming = true
		r.run(LaneBulk, "trim the log", func() error { return r.disk.Trim(before) },
			func() { t.trimming, t.trimmed = false, before }, nil)
	}
}

// A stub is the end of the log that a replica had before it received a checkpoint. If the floor lies in the hole after
// it, no held entry shows which op that is, so keep stays within the stub. But its last entry shows that it is released.
type stub struct {
	end            Header // if it has been read
	reading        bool
	releasedBefore Op
}

// examineStub reads the last entry of a stub, which may take the very room that the entries after it need.
func (r *Replica) examineStub() {
	t := &r.retention
	if !r.roomless() && !r.historyWaitsForRoom() || t.stub.reading || t.released == 0 || r.transfer.installing {
		return
	}
	hole, _, found := r.disk.Hole(t.released, r.saver.current)
	if !found || hole == t.released || hole == t.stub.end.Op+1 {
		return
	}
	t.stub.reading = true
	var entries []Entry
	r.run(LaneRead, "read the end of the old log", func() (err error) {
		entries, err = readThrough(r.disk, hole-1, hole-1, 1)
		return err
	}, func() { t.stub.end, t.stub.reading = entries[0].Header, false }, func() { t.stub.reading = false })
}

// locateFloor turns the floor into an op.
//
// The stored Meta.Keep may be a peer's, which release 0.3.0 saved as its own. It stands until
// all that the disk held has been applied again, since the last entries may be what raised it.
func (r *Replica) locateFloor() {
	t, a := &r.retention, &r.applier
	if r.transfer.installing || t.at > r.writer.synced {
		return
	}
	if a.finished <= r.writer.synced {
		t.floor, t.at = a.floor, a.finished
	}
	if t.floor > 0 {
		t.released = max(t.released, min(r.disk.Locate(t.floor+1), t.at))
		if s := &t.stub; s.end.Op > 0 && s.end.Last < t.floor {
			s.releasedBefore = s.end.Op + 1
		}
	}
	if !t.checked && r.Serving() && t.at >= r.since.Op {
		t.checked, r.meta.Keep = true, t.released
	}
	t.floor, t.at = a.floor, a.finished
}

// excused returns the op before which this replica fetches nothing, because a member of its view
// has released it. A replica that lacks those entries cannot tell which op its own floor is at.
func (r *Replica) excused() Op { return r.releasedBy(r.peerIsMember) }

// releasedBy returns the op before which some such peer of this view has released the log.
func (r *Replica) releasedBy(counts func(peer int) bool) (op Op) {
	if r.mode != leading && !r.linked() {
		return 0
	}
	for i := range r.cfg.Replicas {
		if p := &r.peers[i]; p.View == r.meta.View && counts(i) {
			op = max(op, p.Keep)
		}
	}
	return op
}

// releasedByPeer reports whether a live peer no longer retains an op.
func (r *Replica) releasedByPeer(op Op) bool {
	for i := range r.cfg.Replicas {
		if r.live(i) && op < r.peers[i].Keep {
			return true
		}
	}
	return false
}
