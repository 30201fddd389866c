package vsr

import "fmt"

// repair finds and fills holes in the committed log: damage, and the history
// before a received checkpoint.
type repair struct {
	window                       window[Entry]
	from                         Op // the first that is missing
	filling                      Op // the lane is storing the entries before this one, if it is not 0
	fillingBytes, fillingEntries int64
	misses                       int  // answers in a row without the entry
	source                       int  // the peer that last sent any
	history                      bool // a checkpoint was received, and holes have remained ever since
	replaces                     bool // likewise, unreadable entries were deleted to make space
}

// hole returns the first run of entries that the replica needs, lacks and can hope to fetch.
func (r *Replica) hole() (first, last Op, found bool) { return r.holeFrom(max(r.keep(), r.excused())) }

// holeToMend returns the run of entries to fetch next. Those that a proved peer retains come first, though only a member's
// release excuses the rest: nobody may have the older ones, and with the later ones this replica can find its own floor.
func (r *Replica) holeToMend() (first, last Op, found bool) {
	if first, last, found = r.hole(); found {
		if later, end, ok := r.holeFrom(max(first, r.releasedBy(r.peerIsProved))); ok {
			return later, end, true
		}
	}
	return first, last, found
}

// holeFrom returns the first run of missing entries that are at or after keep, or have yet to be applied.
func (r *Replica) holeFrom(keep Op) (first, last Op, found bool) {
	from := max(1, min(keep, r.unapplied()))
	through := min(r.commit, r.writer.synced)
	if from > through {
		return 0, 0, false
	}
	return r.disk.Hole(from, through)
}

// unapplied returns the first op that the state machine still has to be given.
func (r *Replica) unapplied() Op { return max(r.applier.started, r.saver.current) + 1 }

func (r *Replica) mendHistory() {
	m := &r.repair
	if r.transfer.installing {
		return
	}
	first, last, found := r.holeToMend()
	if first != m.from {
		m.from, m.misses = first, 0
	}
	if !found {
		m.history, m.replaces, m.window = m.history && m.filling != 0, false, window[Entry]{}
		return
	}
	if first >= r.unapplied() && m.misses >= 2*r.cfg.Replicas && r.releasedByPeer(first) && !r.transfer.active {
		r.stop(fmt.Errorf("op %d is damaged and the peers have released it: start this replica again, "+
			"and it will fetch a checkpoint: %w", first, ErrMissing))
		return
	}
	if first < r.unapplied() && r.historyWaitsForRoom() {
		return
	}
	if m.filling == 0 {
		r.fillFrom(first)
	}
	// While commits wait for it to catch up, entries that it has no need to apply would only fill its link.
	if r.mode == following && r.backup.far && r.spares() < 0 && last <= r.applier.finished {
		return
	}
	m.window.pull(r, &want{
		span: opSpan(max(first, m.filling), last), unit: r.entrySize.bytes, room: stashChunks * int64(r.cfg.ChunkBytes), background: true,
		reach: func(i int, p *peer) uint64 { return uint64(r.repairLimit(i, p.View, p.Commit)) + 1 },
		request: func(piece span, bytes int) Message {
			return &Fetch{From: Op(piece.from), Through: Op(piece.end - 1), Repair: true, Bytes: int64(bytes)}
		},
	})
}

// repairLimit returns the last op at which a peer's entry is sure to be the one that this
// replica lacks, given the peer's view and commit point.
//
// After a cold start the primary may hold an entry without knowing that it is committed, and
// may be unable to commit until this replica has it. Once this log links to an entry of the
// primary's view, the hash chain proves that the two agree before it.
//
// A piece is proved only when the hole closes, and a member's readers see it before that.
// So a member fetches only from logs that have been proved. Those of members are not enough:
// the only good copy may be on a replica whose admission cannot commit until a backup has that entry.
func (r *Replica) repairLimit(peer int, view View, commit Op) Op {
	if r.member() && !r.peerIsProved(peer) {
		return 0
	}
	if view == r.meta.View && peer == r.cfg.primaryOf(view) && r.linked() {
		return max(commit, r.backup.match)
	}
	return commit
}

func (r *Replica) onRepair(from int, f *Fetched) {
	m := &r.repair
	if m.from == 0 || r.transfer.installing {
		return
	}
	entries, through := f.Entries, min(r.repairLimit(from, f.View, f.Commit), r.commit, r.writer.synced)
	for len(entries) > 0 && entries[len(entries)-1].Op > through {
		entries = entries[:len(entries)-1]
	}
	if m.window.answered(r, from, uint64(f.From), len(entries) > 0) && len(entries) == 0 && f.From == m.from {
		m.misses++
	}
	r.entrySize.fetched(entries)
	for _, e := range entries {
		// A late copy of what is already being stored could crowd out the next entry, which would be asked for without end.
		if e.Op >= max(m.from, m.filling) {
			m.window.add(item[Entry]{opSpan(e.Op, e.Op), e.Size(), e}, r.now)
			m.source = from
		}
	}
	m.window.shrink(2 * stashChunks * int64(r.cfg.ChunkBytes))
	r.mendHistory()
}

// fillFrom stores the stashed entries that begin a hole.
func (r *Replica) fillFrom(first Op) {
	m := &r.repair
	entries, _ := m.window.take(uint64(first), r.fillLimit())
	if len(entries) == 0 {
		return
	}
	// A sync of the log flushes the device's whole cache, so it pays for what was stored
	// since the last. That matters only once commits may wait for this replica.
	piece := r.cfg.ChunkBytes
	if r.member() {
		piece /= 8
	}
	for i, e := range entries {
		if i > 0 && !r.room.fitsOld(e.Size()) {
			entries = entries[:i] // the rest are fetched again
			break
		}
		m.filling, m.fillingBytes, m.fillingEntries = e.Op+1, m.fillingBytes+int64(e.Size()), m.fillingEntries+1
		r.room.take(int64(e.Size()), 1)
	}
	r.run(LaneBulk, "repair the log", func() error { return fill(r.disk, entries, piece) }, func() {
		r.counts.Repairs++
		r.work.stored = r.now
		m.filling, m.fillingBytes, m.fillingEntries = 0, 0, 0
		if !m.history {
			r.counts.DamageRepairs++
		}
		r.mendHistory()
	}, func() {
		// They are not the entries that this log follows from.
		m.filling, m.fillingBytes, m.fillingEntries, m.window = 0, 0, 0, window[Entry]{}
		m.window.fail(r, m.source)
	})
}

// fill stores entries about so many bytes at a time, on a lane.
func fill(disk Disk, entries []Entry, piece int) error {
	for len(entries) > 0 {
		n := 0
		for size := 0; n < len(entries) && size <= piece; n++ {
			size += entries[n].Size()
		}
		if err := disk.Fill(entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}
