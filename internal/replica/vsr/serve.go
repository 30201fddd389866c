package vsr

// maxServing bounds the disk reads that one peer may have waiting here, for its three
// windows. A request beyond it is dropped, and the peer asks again.
const maxServing = 3 * Streams

// onFetch serves repairs in any state, so that replicas can mend each other
// before a cold start. A backup acknowledges what it fetches to catch up, so only
// a replica whose log is known to be part of the primary's helps with that.
func (r *Replica) onFetch(from int, m *Fetch) {
	if !m.Repair && !r.member() && !r.proved() {
		return
	}
	reply := func(entries []Entry) {
		r.host.Send(from, &Fetched{View: r.meta.View, Commit: r.commit, From: m.From, Repair: m.Repair, Entries: entries})
	}
	through, bytes := r.commit, r.cfg.chunk(m.Bytes)
	if r.mode == leading {
		through = r.log.head().Op
	}
	if m.Through != 0 {
		through = min(through, m.Through)
	}
	switch {
	case m.From == 0 || m.From > through:
		reply(nil)
	case r.log.holds(m.From):
		reply(r.log.entries(m.From, through, int64(bytes)))
	case m.From > r.writer.synced:
		reply(nil) // the disk may still hold entries that a received checkpoint replaces
	default:
		// The view may change during the read, so it takes only what is committed.
		var entries []Entry
		through = min(through, r.commit, r.writer.synced)
		r.serve(from, func() (err error) {
			entries, err = readThrough(r.disk, m.From, through, bytes)
			return err
		}, func() { reply(entries) })
	}
}

// onFetchChunk answers only as a member. Its own admission is then in the roster
// that it sends, or in an entry after the checkpoint.
func (r *Replica) onFetchChunk(from int, m *FetchChunk) {
	if m.Op == 0 && r.member() && r.refreshing(from) {
		return // the peer asks again
	}
	chunk, copied := r.retention.lentCopies[from].chunk(m.Op, m.Offset, r.cfg.chunk(m.Bytes))
	r.serve(from, func() (err error) {
		if !copied {
			chunk, err = r.disk.CheckpointChunk(m.Op, m.Offset, r.cfg.chunk(m.Bytes))
		}
		return err
	}, func() {
		if chunk.Size == 0 || !r.member() {
			chunk = Chunk{Op: m.Op, Offset: m.Offset}
		} else {
			r.lend(from, chunk.Op)
		}
		r.host.Send(from, &FetchedChunk{View: r.meta.View, Roster: r.roster, Chunk: chunk})
	})
}

// chunk returns how many bytes to send to a peer that asked for so many, or named no size.
func (c *Config) chunk(asked int64) int {
	if asked <= 0 {
		return c.ChunkBytes
	}
	return int(min(asked, int64(c.ChunkBytes)))
}

// serve reads the disk for a peer, and replies whether or not it found anything.
func (r *Replica) serve(to int, read func() error, reply func()) {
	p := &r.peers[to]
	if p.serving >= maxServing {
		return
	}
	p.serving++
	done := func() {
		p.serving--
		reply()
	}
	r.run(LaneRead, "read for a peer", read, done, done)
}

// readThrough returns about so many bytes of entries from a disk, none of them after through.
func readThrough(disk Disk, from, through Op, bytes int) ([]Entry, error) {
	entries, err := disk.Read(from, bytes)
	return entries[:min(Op(len(entries)), through-from+1)], err
}
