package vsr

import "time"

// A scrubber reads the meta record, both checkpoints, and the log that is retained or follows them, round and round, slowly, so that
// damage is found while peers can still mend it.
type scrubber struct {
	op     Op    // the next to read
	end    Op    // of this pass over the log, which would otherwise follow new entries for ever
	of     Op    // the checkpoint that it is reading
	offset int64 // in that
	due    time.Duration
	busy   bool
	rounds uint64
}

// One read in so many is of a checkpoint, and of the meta record or the end of the log.
const checkpointTurn, metaTurn = 8, 16

func (r *Replica) scrub() {
	s := &r.scrubber
	if s.busy || r.now < s.due {
		return
	}
	s.due = r.now + r.cfg.Scrub
	s.rounds++
	switch {
	case s.rounds%checkpointTurn == 0 && r.saver.current > 0:
		r.scrubCheckpoint()
	case s.rounds%metaTurn == metaTurn-1:
		r.scrubMeta()
	case s.rounds%metaTurn == metaTurn/2-1:
		r.scrubEnd()
	default:
		r.scrubLog()
	}
}

func (r *Replica) scrubMeta() {
	r.scrubber.busy = true
	var mended bool
	r.run(LaneRead, "check the meta record", func() (err error) {
		mended, err = r.disk.MendMeta()
		return err
	}, func() {
		r.scrubber.busy = false
		if mended {
			r.counts.DamageRepairs++
		}
	}, nil)
}

func (r *Replica) scrubEnd() {
	r.scrubber.busy = true
	var sound bool
	r.run(LaneRead, "check the end of the log", func() (err error) {
		sound, err = r.disk.CheckEnd(r.cfg.ChunkBytes)
		return err
	}, func() { r.scrubber.busy, r.writer.resave = false, r.writer.resave || !sound }, nil)
}

// scrubLog leaves what it finds to mendHistory, since a bad entry becomes a hole.
func (r *Replica) scrubLog() {
	s := &r.scrubber
	first, last := max(min(r.keep(), r.saver.previous+1), 1), min(r.commit, r.writer.synced)
	from := max(s.op, first)
	if from > min(s.end, last) {
		from, s.end = first, last
	}
	if from > last {
		return
	}
	s.busy = true
	var entries []Entry
	done := func() { s.busy, s.op = false, from+Op(max(1, len(entries))) }
	r.run(LaneRead, "check the log", func() (err error) {
		entries, err = r.disk.Reread(from, r.cfg.ChunkBytes)
		return err
	}, done, done)
}

// scrubCheckpoint has a damaged checkpoint replaced as soon as there is a later entry.
func (r *Replica) scrubCheckpoint() {
	s := &r.scrubber
	switch current, older := r.saver.current, r.saver.previous; {
	case s.offset > 0 && (s.of == current || s.of == older):
	case s.of == current && older > 0:
		s.of = older
	default:
		s.of, s.offset = current, 0
	}
	op, offset := s.of, s.offset
	s.busy, s.offset = true, 0
	var chunk Chunk
	r.run(LaneRead, "check the checkpoint", func() (err error) {
		chunk, err = r.disk.CheckpointChunk(op, offset, r.cfg.ChunkBytes)
		return err
	}, func() {
		s.busy = false
		if end := offset + int64(len(chunk.Data)); end < chunk.Size {
			s.offset = end
		} else if op == r.saver.damaged {
			r.saver.damaged = 0 // the read error has passed
		}
	}, func() { s.busy, r.saver.damaged = false, max(r.saver.damaged, op) })
}
