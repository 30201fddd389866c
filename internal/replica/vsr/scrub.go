package vsr

import "time"

// A scrubber reads the checkpoint, and the log that is retained or follows it, round and round, slowly, so that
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

// checkpointTurn is how seldom a read is of the checkpoint.
const checkpointTurn = 8

func (r *Replica) scrub() {
	s := &r.scrubber
	if s.busy || r.now < s.due {
		return
	}
	s.due = r.now + r.cfg.Scrub
	s.rounds++
	if s.rounds%checkpointTurn == 0 && r.saver.current > 0 {
		r.scrubCheckpoint()
	} else {
		r.scrubLog()
	}
}

// scrubLog leaves what it finds to mendHistory, since a bad entry becomes a hole.
func (r *Replica) scrubLog() {
	s := &r.scrubber
	first, last := max(min(r.keep(), r.saver.current+1), 1), min(r.commit, r.writer.synced)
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
	if s.of != r.saver.current {
		s.of, s.offset = r.saver.current, 0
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
		}
	}, func() { s.busy, r.saver.damaged = false, op })
}
