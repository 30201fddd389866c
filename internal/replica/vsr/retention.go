package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// retention follows the state machine's floor, and trims the log behind it.
//
// Only this replica's own state decides what it deletes. An op names no entry: a peer may be
// of a history that a restore has abandoned, and one that is merely ahead has released
// entries which the state on this disk still needs.
type retention struct {
	// floor is the state's after op at. It counts once that entry is synced.
	floor wire.Commit
	at    Op

	released Op   // the state needs nothing before this
	checked  bool // Meta.Keep was worked out by this run
	due      time.Duration
	trimmed  Op
	trimming bool
}

// keep returns the oldest op that this replica must hold.
func (r *Replica) keep() Op { return max(r.meta.Keep, r.retention.released) }

// release follows the retention floor. The log stays back to the checkpoint
// before the current one, so that a backup that lags a little needs no transfer.
func (r *Replica) release() {
	t := &r.retention
	r.locateFloor()
	if r.now >= t.due || r.roomless() {
		t.due = r.now + 4*r.cfg.Suspect // each change costs a sync
		r.meta.Keep = r.keep()
	}
	if before := min(t.released, r.writer.saved.Keep, r.saver.previous+1); before > t.trimmed && !t.trimming {
		t.trimming = true
		r.run(LaneBulk, "trim the log", func() error { return r.disk.Trim(before) },
			func() { t.trimming, t.trimmed = false, before }, nil)
	}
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
