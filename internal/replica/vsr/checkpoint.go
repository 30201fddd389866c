package vsr

import (
	"io"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A checkpoint is stale once CheckpointBytes/staleShare of log follow it, but
// not within freshTimeouts of its writing.
const (
	staleShare    = 8
	freshTimeouts = 10
)

// logPerCheckpoint is how many times its own size of log should follow a checkpoint,
// so that a large state does not take much of the disk's time.
const logPerCheckpoint = 8

// A restart replays the log since the last checkpoint. So a very large one is followed by only replayBytes, or two thirds of
// its size, provided that the replica has since rested for restFactor times as long as it took to write that one.
const replayBytes, restFactor = 1 << 30, 2

// A fleet command's recipient, or its confirmation, takes a few bytes of log, and about as long to apply as numberBytes of writes.
// So a long stretch of log counts as at least that much for each commit number.
const numberBytes = 128

// Applying is slower while a checkpoint is written. So one of costlyBytes or more is followed by
// at least replayBytes, unless the replica has since rested for easeFactor times as long as it took.
const costlyBytes, easeFactor = 16 << 20, 32

// A saver takes checkpoints.
type saver struct {
	current, previous Op
	damaged           Op            // the latest checkpoint that no longer reads well
	owed              int64         // bytes applied since the last snapshot
	numbers           int64         // the commit numbers in those
	postponed         bool          // the next one has been
	size              int64         // of the last that it wrote
	written, took     time.Duration // when that was on disk, and how long it took
	floor             wire.Commit   // the last snapshot has at least this one
	urgent            bool
	urgentThrough     Op            // what had been applied when that was asked
	wanted            bool          // a peer waits for a new one
	promised          bool          // one was written for a peer, which has yet to ask again
	freshUntil        time.Duration // a peer gets the current one, whatever has been applied since
	// A peer counts as fetching the current one, or the one before it, until these times. The next would delete the latter.
	currentLent, olderLent time.Duration

	busy  bool // from the snapshot until it is on disk
	at    Header
	state io.WriterTo // a snapshot that waits for its entry to be synced
}

// Unsaved is what a restart would have to do to recover the present state.
type Unsaved struct {
	CheckpointBytes   int64 // to load
	LogBytes, Numbers int64 // to verify and apply again, and the commit numbers in that log
}

// countAnew notes that a checkpoint has, or will have, all that has been applied.
func (s *saver) countAnew() { s.owed, s.numbers, s.postponed = 0, 0, false }

// spacing returns how much log should follow the last checkpoint that was written.
func (s *saver) spacing(now time.Duration) int64 {
	limit, rested := logPerCheckpoint*s.size, now-s.written
	if rested >= restFactor*s.took {
		limit = min(limit, max(replayBytes, s.size*2/3))
	}
	if s.size >= costlyBytes && rested < easeFactor*s.took {
		limit = max(limit, replayBytes)
	}
	return limit
}

// isDue reports whether so much log follows the last snapshot, or would take as long to replay.
func (s *saver) isDue(limit int64) bool {
	return s.owed >= limit || s.numbers*numberBytes >= max(limit, replayBytes)
}

// measured notes the size of a snapshot as it is written.
type measured struct {
	state io.WriterTo
	size  int64
}

func (m *measured) WriteTo(w io.Writer) (_ int64, err error) {
	m.size, err = m.state.WriteTo(w)
	return m.size, err
}

// Checkpoint asks for a checkpoint soon, and for the log to be trimmed right up to it.
// One of an older state, which may be on its way to the disk, does not answer this.
func (r *Replica) Checkpoint() { r.saver.urgent, r.saver.urgentThrough = true, r.applier.finished }

// Reclaim asks for the log to be trimmed right up to a floor. That takes a new checkpoint only if the current one is older.
func (r *Replica) Reclaim(floor wire.Commit) {
	s := &r.saver
	if op := r.disk.Locate(floor + 1); op == 0 || op > s.current || s.damaged == s.current {
		r.Checkpoint()
		return
	}
	s.previous, r.retention.due = s.current, 0
}

// refreshing reports whether a peer should wait for a new checkpoint, and asks
// for that. The peer would have to fetch and apply all the log after an old one
// before its state was current. It waits only once, however late it comes back.
// One that has no room needs the newest floor, however little log has raised it, and can store little log after it.
func (r *Replica) refreshing(peer int) bool {
	s := &r.saver
	stale := r.applier.floor > s.floor || s.owed > s.size || s.current <= r.peers[peer].Commit
	s.wanted = s.wanted || !s.promised && r.peers[peer].Roomless && stale && r.applier.started > s.current
	if s.promised {
		s.promised, s.freshUntil = false, r.now+freshTimeouts*r.timeout()
	}
	if s.size >= replayBytes/4 && s.owed < s.size {
		return s.wanted // so large a one takes longer to write than the log since then takes to fetch
	}
	s.wanted = s.wanted || r.now >= s.freshUntil && (s.busy || s.owed >= r.cfg.CheckpointBytes/staleShare)
	return s.wanted
}

// needsNewCheckpoint reports whether a restart would meet damage that peers cannot mend: in the
// checkpoint, or in the released entries after it, which a restart applies again.
func (r *Replica) needsNewCheckpoint() bool { return r.spoiltFrom(r.saver.current) }

// spoiltFrom is needsNewCheckpoint for a restart that may have to fall back on the checkpoint at an op.
func (r *Replica) spoiltFrom(checkpoint Op) bool {
	if r.saver.damaged >= max(checkpoint, 1) {
		return true
	}
	mendedFrom := min(r.keep(), r.unapplied(), r.writer.synced+1)
	if mendedFrom <= checkpoint+1 {
		return false
	}
	_, _, found := r.disk.Hole(checkpoint+1, mendedFrom-1)
	return found
}

// postponeCheckpoint reports whether one that the amount of log has made due should wait.
func (r *Replica) postponeCheckpoint() bool {
	s, waits := &r.saver, r.cfg.CheckpointWaits
	if waits == nil || s.owed >= r.cfg.MostCheckpointBytes || !waits(Unsaved{s.size, s.owed, s.numbers}) {
		return false
	}
	if !s.postponed {
		s.postponed = true
		r.counts.Postponed++
	}
	return true
}

// saveCheckpoint spaces each replica's checkpoints a little differently, so that equal logs do not make them due together.
func (r *Replica) saveCheckpoint() {
	s, a := &r.saver, &r.applier
	limit := max(r.cfg.CheckpointBytes, min(s.spacing(r.now), r.cfg.MostCheckpointBytes))
	limit += limit * int64(r.cfg.Index) / 16
	if s.current == 0 {
		limit /= staleShare // an empty peer asks for a checkpoint only if there is one
	}
	switch {
	case r.succession.keepsLog:
		s.wanted, s.freshUntil = false, r.now+r.timeout()
		if state := s.state; state != nil { // it would hold up a transfer, and only writing it releases it
			s.state = nil
			r.run(LaneBulk, "drop a snapshot", func() error {
				_, err := state.WriteTo(io.Discard)
				return err
			}, func() { s.busy = false }, nil)
		}
	case s.state != nil && s.at.Op <= r.writer.synced:
		at, state, began := s.at, &measured{state: s.state}, r.now
		s.state = nil
		r.copyLent()
		r.run(LaneBulk, "write a checkpoint", func() error { return r.disk.WriteCheckpoint(at, state) }, func() {
			s.previous, s.current, s.size, s.busy = s.current, at.Op, state.size, false
			s.olderLent, s.currentLent = s.currentLent, 0
			s.written, s.took = r.now, r.now-began
			r.retention.due = 0 // a small disk can fill between two timed releases
			s.promised, s.wanted, s.freshUntil = s.promised || s.wanted, false, r.now+freshTimeouts*r.timeout()
			if s.urgent {
				s.previous, s.urgent = at.Op, at.Op < s.urgentThrough
			}
			r.counts.Checkpoints++
		}, nil)
	case s.busy || a.loading || r.transfer.active || r.transfer.busy:
	case a.started == s.current:
		s.wanted = false
		if s.urgent {
			s.previous, s.urgent = s.current, false
		}
	case s.urgent || s.wanted || r.spoiltFrom(s.previous) || s.isDue(limit) && !r.postponeCheckpoint() && r.now >= s.olderLent:
		s.busy, s.at, s.floor = true, a.last, a.floor
		s.countAnew()
		var state io.WriterTo
		r.run(LaneApply, "take a snapshot", func() error {
			state = r.machine.Snapshot()
			return nil
		}, func() { s.state = state }, nil)
	}
}
