package vsr

import (
	"fmt"
	"time"
)

// repair finds and fills holes in the committed log: damage, and the history
// before a received checkpoint.
type repair struct {
	request request
	from    Op
	misses  int // answers in a row without the entry
	busy    bool
	history bool // a checkpoint was received, and holes have remained ever since

	scrubAt   Op
	scrubDue  time.Duration
	scrubbing bool
}

// hole returns the first run of entries that the replica needs and lacks.
func (r *Replica) hole() (first, last Op, found bool) {
	from := max(1, min(max(r.meta.Keep, r.saver.released), max(r.applier.started, r.saver.current)+1))
	through := min(r.commit, r.writer.synced)
	if from > through {
		return 0, 0, false
	}
	return r.disk.Hole(from, through)
}

func (r *Replica) mendHistory() {
	m := &r.repair
	if m.busy || r.transfer.installing {
		return
	}
	first, last, found := r.hole()
	if first != m.from {
		if m.from == 0 {
			m.request.to = r.spare()
		}
		m.from, m.misses = first, 0
		m.request.answered()
	}
	if !found {
		m.history = false
		return
	}
	if first < r.saver.released && m.misses >= 2*r.cfg.Replicas && !r.transfer.active {
		r.stop(fmt.Errorf("op %d is damaged and the peers have released it: start this replica again, "+
			"and it will fetch a checkpoint: %w", first, ErrMissing))
		return
	}
	r.ask(&m.request, &Fetch{From: first, Through: last, Repair: true}, func(_ int, p *peer) bool {
		// The primary is asked only after a backup has failed.
		return p.Commit >= first && (!p.Leading || m.misses > 0 || !r.backupHas(first))
	})
}

func (r *Replica) backupHas(op Op) bool {
	for i := range r.cfg.Replicas {
		if r.live(i) && !r.peers[i].Leading && r.peers[i].Commit >= op {
			return true
		}
	}
	return false
}

func (r *Replica) onRepair(f *Fetched) {
	m := &r.repair
	if m.busy || f.From != m.from || r.transfer.installing {
		return
	}
	entries, through := f.Entries, min(f.Commit, r.commit, r.writer.synced)
	for len(entries) > 0 && entries[len(entries)-1].Op > through {
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		m.misses++
		r.askElsewhere(&m.request, r.cfg.Heartbeat)
		return
	}
	m.busy = true
	r.run(LaneBulk, "repair the log", func() error { return r.fill(entries) }, func() {
		m.busy = false
		r.counts.Repairs++
		if !m.history {
			r.counts.DamageRepairs++
		}
		r.mendHistory()
	}, nil)
}

// fill stores entries an eighth of a chunk at a time, on a lane. A sync of the
// log flushes the device's whole cache, so it pays for at most one such piece.
func (r *Replica) fill(entries []Entry) error {
	for len(entries) > 0 {
		n := 0
		for size := 0; n < len(entries) && size <= r.cfg.ChunkBytes/8; n++ {
			size += entries[n].Size()
		}
		if err := r.disk.Fill(entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// scrub reads the retained log round and round, slowly, so that damage is found
// while peers can still mend it.
func (r *Replica) scrub() {
	m := &r.repair
	if m.scrubbing || r.now < m.scrubDue {
		return
	}
	from, through := max(m.scrubAt, r.meta.Keep, 1), min(r.commit, r.writer.synced)
	m.scrubAt, m.scrubDue = 0, r.now+r.cfg.Scrub
	if from > through {
		return
	}
	m.scrubbing = true
	var entries []Entry
	done := func() { m.scrubbing, m.scrubAt = false, from+Op(max(1, len(entries))) }
	r.run(LaneRead, "check the log", func() (err error) {
		entries, err = r.read(from, through)
		return err
	}, done, done)
}
