package vsr

import (
	"cmp"
	"math"
	"time"
)

// A writer brings the disk up to the state in memory, one job at a time, so
// that whatever arrives during a sync shares the next.
type writer struct {
	saved   Meta
	written Op // the disk will agree with memory through here, after cut and the running job
	synced  Op // it agrees through here now

	resave  bool    // save the meta record, though it has not changed
	aside   []Entry // save these outside the log
	cut     *Header // then truncate the disk to this entry
	install bool    // then make the received checkpoint the head

	cutting bool // the running job truncates
	busy    bool
	started time.Duration
	time    recentWrite
	portion portion
	hitches hitches
}

// flush saves the view before any entry of that view, and the retention point
// before anything is trimmed to it.
func (r *Replica) flush() {
	w, head := &r.writer, r.log.head().Op
	if w.busy || w.saved == r.meta && !w.resave && w.written == head && w.cut == nil && !w.install {
		return
	}
	if r.keepsUnreadable() {
		return
	}
	meta, stale, aside, cut, install := r.meta, w.saved != r.meta || w.resave, w.aside, w.cut, w.install
	entries := r.log.entries(w.written+1, head, w.portion.limit(&r.cfg))
	w.written, w.resave = w.written+Op(len(entries)), false
	w.aside, w.cut, w.install, w.cutting, w.busy, w.started = nil, nil, false, cut != nil, true, r.now
	r.run(LaneLog, "write the log", func() (err error) {
		if stale {
			err = r.disk.SaveMeta(meta)
		}
		if err == nil && len(aside) > 0 {
			err = r.disk.SetAside(aside)
		}
		if err == nil && cut != nil {
			err = r.disk.Truncate(*cut)
		}
		if err == nil && install {
			err = r.disk.InstallCheckpoint()
		}
		if err == nil && len(entries) > 0 {
			err = r.disk.Append(entries)
		}
		return err
	}, func() {
		w.saved, w.cutting, w.busy = meta, false, false
		w.time.add(r.now-w.started, r.now)
		if len(entries) > 0 || install {
			r.work.stored = r.now
		}
		if !stale && cut == nil && !install {
			w.portion.learn(&r.cfg, entries, r.now-w.started)
			w.hitches.add(r.now, r.now-w.started, entries)
		}
		r.counts.SetAside += uint64(len(aside))
		if !w.install {
			w.synced = w.written
		}
		if install {
			r.installed()
		}
	}, nil)
}

// A portion bounds a job by time, so that a slow disk shows its progress. With the whole backlog, each job would take longer than the last.
type portion struct {
	bytes int64         // or 0 until a job has been timed
	sync  time.Duration // what the last of the smallest jobs took
}

// portionGrowth is the most by which a portion grows after a job that was slow for its sync.
const portionGrowth = 8

// leastPortion is 32 KiB by default.
func (c *Config) leastPortion() int64 { return int64(max(c.ChunkBytes/64, 2*HeaderSize)) }

func (p *portion) limit(cfg *Config) int64 { return cmp.Or(p.bytes, portionGrowth*cfg.leastPortion()) }

// learn gives a job's bytes half of the time after which a write is overdue. That is beside the time of its sync, which a smaller job would not shorten.
func (p *portion) learn(cfg *Config, entries []Entry, took time.Duration) {
	size, least := int64(0), cfg.leastPortion()
	for i := range entries {
		size += int64(entries[i].Size())
	}
	if size <= 2*least {
		p.sync = took
	}
	aim := max(latelyTimeouts*cfg.Suspect/2, p.sync/2)
	forBytes := max(took-p.sync, min(took, aim/portionGrowth), 1)
	bytes := int64(min(float64(size)*float64(aim)/float64(forBytes), float64(cfg.PipelineBytes)))
	if cfg.unusual(took) == 0 { // a quick job shows only what the disk can do at least
		bytes = max(bytes, p.limit(cfg))
	}
	p.bytes = max(bytes, least)
}

// truncate removes the entries after op, which are not committed.
func (r *Replica) truncate(op Op) {
	if w := &r.writer; op < w.written {
		if primary := r.primaryBeat(); primary == nil || r.behindColdStart(primary) {
			w.aside = append(r.log.entries(op+1, w.written, math.MaxInt64), w.aside...)
		}
	}
	r.cut(op)
}

// cut is truncate that saves nothing aside.
func (r *Replica) cut(op Op) {
	if w := &r.writer; op < w.written {
		head := *r.log.header(op)
		w.cut, w.written, w.synced = &head, op, min(w.synced, op)
		if r.cfg.Truncating != nil {
			r.cfg.Truncating()
		}
	}
	r.log.cut(op)
}

// applicable returns how far the log may be applied. Consumers read applied
// entries from the disk, so it must not still hold other entries at their ops.
func (r *Replica) applicable() Op {
	if w := &r.writer; w.cut != nil || w.cutting {
		return min(r.commit, w.synced)
	}
	return r.commit
}

// diskStalled reports whether a write has run for several timeouts longer than a quorum would need.
func (r *Replica) diskStalled() bool {
	return r.writer.busy && r.now-r.writer.started > latelyTimeouts*r.timeout()+r.tempo().viewTime()
}
