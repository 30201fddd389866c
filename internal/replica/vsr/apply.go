package vsr

import (
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxApplyJobs bounds the chunks of entries that wait for the state machine.
const maxApplyJobs = 8

// savedUpShare is the part of a chunk that is always worth a job.
const savedUpShare = 4

// decodedShare is the part of a chunk that is worth waking another goroutine to decode.
const decodedShare = 256

// An applier feeds committed entries to the state machine.
type applier struct {
	loading        bool // the state is being replaced by a checkpoint's
	started        Op   // handed to the lane
	last           Header
	finished       Op
	floor          wire.Commit // from Machine.Summary
	bytes, numbers int64       // totals of what has been applied
	jobs           int
	decoding       int  // jobs on LaneDecode
	rested         bool // it has started no job since the last tick

	busy, busyAsOf time.Duration // for how long it had had jobs, at that time

	reading bool
	retry   time.Duration // after a read met a hole
}

func (a *applier) busyTime(now time.Duration) time.Duration {
	if a.jobs == 0 {
		return a.busy
	}
	return a.busy + now - a.busyAsOf
}

func (a *applier) countJobs(change int, now time.Duration) {
	a.busy, a.busyAsOf = a.busyTime(now), now
	a.jobs += change
}

func (r *Replica) loadCheckpoint(at Header) {
	if at.Op == 0 {
		return
	}
	r.applier.loading = true
	if r.cfg.Preloaded != nil {
		r.saver.size = r.cfg.PreloadedBytes
		r.replaceState(at, r.cfg.Preloaded)
		return
	}
	var loaded Loaded
	r.run(LaneBulk, "load the checkpoint", func() error {
		return r.disk.ReadCheckpoint(func(state io.Reader) (err error) {
			loaded, err = r.machine.Load(state)
			return err
		})
	}, func() { r.replaceState(at, loaded.Install) }, nil)
}

func (r *Replica) replaceState(at Header, install func()) {
	a := &r.applier
	a.started, a.last = at.Op, at
	var floor wire.Commit
	r.run(LaneApply, "install a checkpoint", func() error {
		install()
		_, floor = r.machine.Summary()
		return nil
	}, func() { a.loading, a.finished, a.floor = false, at.Op, floor }, nil)
}

// apply takes entries from memory, or from the disk when it is far behind.
func (r *Replica) apply() {
	a := &r.applier
	for !a.loading && a.started < r.applicable() && a.jobs < maxApplyJobs && r.err == nil {
		next := a.started + 1
		if !r.log.holds(next) {
			r.replay(next)
			return
		}
		// No write waits for a backup's applying, so a busy one saves up for a tick.
		if r.mode == following && !a.rested && r.log.bytesAfter(a.started) < int64(r.cfg.ChunkBytes)/savedUpShare {
			return
		}
		entries := r.log.entries(next, r.applicable(), int64(r.cfg.ChunkBytes))
		tags := make([]any, len(entries))
		for i := range tags {
			s := r.log.at(next + Op(i))
			tags[i], s.tag = s.tag, nil
		}
		r.applyEntries(entries, tags)
	}
}

func (r *Replica) replay(from Op) {
	a := &r.applier
	if a.reading || r.now < a.retry {
		return
	}
	a.reading = true
	var entries []Entry
	// It reads on into what memory holds. If it stopped short of that, the log would have moved
	// on during the read, and the replica would stay a whole tail behind.
	through := min(r.applicable(), r.writer.synced)
	r.run(LaneRead, "replay the log", func() (err error) {
		entries, err = readThrough(r.disk, from, through, r.cfg.ChunkBytes)
		return err
	}, func() {
		a.reading = false
		if !a.loading && from == a.started+1 {
			r.applyEntries(entries, make([]any, len(entries)))
		}
	}, func() { a.reading, a.retry = false, r.now+r.cfg.Heartbeat })
}

func (r *Replica) applyEntries(entries []Entry, tags []any) {
	a := &r.applier
	for i := range entries {
		e := &entries[i]
		if e.Op != a.last.Op+1 || e.Parent != a.last.Sum {
			r.stop(fmt.Errorf("op %d in the log does not follow applied op %d", e.Op, a.last.Op))
			return
		}
		a.started, a.last = e.Op, e.Header
		r.saver.owed += int64(e.Size())
		r.saver.numbers += int64(e.Numbers)
	}
	r.decodeWaiting(entries)
	a.countJobs(1, r.now)
	a.rested = false
	var marks []mark
	var floor wire.Commit
	r.run(LaneApply, "apply", func() error {
		for i, e := range entries {
			r.machine.Apply(e, tags[i])
			var digest uint64
			digest, floor = r.machine.Summary()
			if e.Op%r.cfg.DigestEvery == 0 {
				marks = append(marks, mark{e.Op, digest})
			}
		}
		return nil
	}, func() {
		a.countJobs(-1, r.now)
		for i := range entries {
			a.bytes, a.numbers = a.bytes+int64(entries[i].Size()), a.numbers+int64(entries[i].Numbers)
		}
		a.finished, a.floor = entries[len(entries)-1].Op, floor
		r.primary.open = r.mode == leading && a.finished >= r.primary.opening
		r.digests.record(marks, r.cfg.DigestEvery)
	}, nil)
}

// decodeProposed uses the time in which a proposal is replicated. One that is far from being applied is left to decodeWaiting.
func (r *Replica) decodeProposed(e Entry) {
	finished := r.applier.finished
	if e.Size() >= r.cfg.DecodeProposedBytes && r.log.holds(finished+1) && r.log.bytesAfter(finished) <= maxApplyJobs*int64(r.cfg.ChunkBytes)/2 {
		r.log.at(e.Op).decoded = r.decodeAhead([]Entry{e})
	}
}

// decodeWaiting uses the time for which entries will wait for the ones before them.
// An entry that can be applied at once never waits for another goroutine to wake.
func (r *Replica) decodeWaiting(entries []Entry) {
	if r.applier.jobs == 0 && len(entries) > 0 {
		entries = entries[1:]
	}
	for len(entries) > 0 && r.log.holds(entries[0].Op) && r.log.at(entries[0].Op).decoded {
		entries = entries[1:]
	}
	r.decodeAhead(entries)
}

// decodeAhead reports whether the entries are worth a job, and have got one.
func (r *Replica) decodeAhead(entries []Entry) bool {
	a, size := &r.applier, 0
	for i := range entries {
		size += entries[i].Size()
	}
	if size <= r.cfg.ChunkBytes/decodedShare || a.decoding == maxApplyJobs {
		return false
	}
	a.decoding++
	r.run(LaneDecode, "decode", func() error {
		for i := range entries {
			r.machine.DecodeAhead(&entries[i])
		}
		return nil
	}, func() { a.decoding-- }, nil)
	return true
}
