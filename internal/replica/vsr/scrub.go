package vsr

import "time"

// A scrubber reads the meta record, both checkpoints, and the log that is retained or follows them, round and round, slowly, so that
// damage is found while peers can still mend it.
type scrubber struct {
	op     Op    // the next to read
	end    Op    // of this pass over the log, which would otherwise follow new entries for ever
	of     Op    // the checkpoint that it is reading
	offset int64 // in that
	pace   scrubPace
	rounds uint64
}

// A write to the log may wait behind a read of the scrub. So reads shrink until they take about scrubRead,
// and the disk then rests for scrubRest times as long as the last one took.
const (
	scrubRead   = 50 * time.Millisecond
	scrubRest   = 9
	longestRest = 30 * time.Second
	leastScrub  = 32 << 10 // bytes, with which it begins
)

// A scrubPace says when the next read is due, and how large it is.
type scrubPace struct {
	due, began time.Duration
	busy       bool
	bytes      int
}

// begin starts a read, and returns its size.
func (p *scrubPace) begin(most int) int {
	p.busy, p.bytes = true, min(max(p.bytes, leastScrub), most)
	return p.bytes
}

// finish ends a read that gave so many bytes. Only a large one shows that a larger one would be quick too.
func (p *scrubPace) finish(now time.Duration, bytes int) {
	took := now - p.began
	p.busy, p.due = false, max(p.due, now+min(scrubRest*took, longestRest))
	if took > scrubRead {
		p.bytes /= 2
	} else if took < scrubRead/2 && bytes >= p.bytes/2 {
		p.bytes *= 2
	}
}

// One read in so many is of a checkpoint, and of the meta record or the end of the log.
const checkpointTurn, metaTurn = 8, 16

// A scrubRound is what the scrubber needs for one read.
type scrubRound struct {
	*scrubber
	disk  Disk
	saver *saver
	size  int // the most to read
	// run does a read on a lane, as Replica.run does, and now reads the clock afterwards.
	run func(lane Lane, what string, work func() error, done, missing func())
	now *time.Duration
}

func (r *Replica) scrub() {
	if pace := &r.scrubber.pace; pace.busy || r.now < pace.due {
		return
	}
	s := scrubRound{&r.scrubber, r.disk, &r.saver, r.cfg.ChunkBytes, r.run, &r.now}
	s.pace.began, s.pace.due = r.now, r.now+r.cfg.Scrub
	s.rounds++
	switch {
	case s.rounds%checkpointTurn == 0 && r.saver.current > 0:
		s.checkpoint()
	case s.rounds%metaTurn == metaTurn-1:
		s.meta(func() { r.counts.DamageRepairs++ })
	case s.rounds%metaTurn == metaTurn/2-1:
		s.endOfLog(func() { r.writer.resave = true })
	default:
		s.log(max(min(r.keep(), r.saver.previous+1), 1), min(r.commit, r.writer.synced))
	}
}

func (s scrubRound) meta(onMended func()) {
	s.pace.begin(s.size)
	var mended bool
	s.run(LaneRead, "check the meta record", func() (err error) {
		mended, err = s.disk.MendMeta()
		return err
	}, func() {
		s.pace.finish(*s.now, 0)
		if mended {
			onMended()
		}
	}, nil)
}

func (s scrubRound) endOfLog(onUnsound func()) {
	size := s.pace.begin(s.size)
	var sound bool
	s.run(LaneRead, "check the end of the log", func() (err error) {
		sound, err = s.disk.CheckEnd(size)
		return err
	}, func() {
		s.pace.finish(*s.now, 0)
		if !sound {
			onUnsound()
		}
	}, nil)
}

// log reads on between two ops. It leaves what it finds to mendHistory, since a bad entry becomes a hole.
func (s scrubRound) log(first, last Op) {
	from := max(s.op, first)
	if from > min(s.end, last) {
		from, s.end = first, last
	}
	if from > last {
		return
	}
	size := s.pace.begin(s.size)
	var entries []Entry
	done := func() {
		s.op = from + Op(max(1, len(entries)))
		bytes := 0
		for i := range entries {
			bytes += entries[i].Size()
		}
		s.pace.finish(*s.now, bytes)
	}
	s.run(LaneRead, "check the log", func() (err error) {
		entries, err = s.disk.Reread(from, size)
		return err
	}, done, done)
}

// checkpoint has a damaged checkpoint replaced as soon as there is a later entry.
func (s scrubRound) checkpoint() {
	switch current, older := s.saver.current, s.saver.previous; {
	case s.offset > 0 && (s.of == current || s.of == older):
	case s.of == current && older > 0:
		s.of = older
	default:
		s.of, s.offset = current, 0
	}
	op, offset, size := s.of, s.offset, s.pace.begin(s.size)
	s.offset = 0
	var chunk Chunk
	s.run(LaneRead, "check the checkpoint", func() (err error) {
		chunk, err = s.disk.CheckpointChunk(op, offset, size)
		return err
	}, func() {
		s.pace.finish(*s.now, len(chunk.Data))
		if end := offset + int64(len(chunk.Data)); end < chunk.Size {
			s.offset = end
		} else if op == s.saver.damaged {
			s.saver.damaged = 0 // the read error has passed
		}
	}, func() {
		s.pace.finish(*s.now, 0)
		s.saver.damaged = max(s.saver.damaged, op)
	})
}
