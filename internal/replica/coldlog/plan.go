package coldlog

import (
	"errors"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A request takes tens of milliseconds, and a pass about one. So after each pass the Log plans what its reader will need next.
const (
	// A narrow reader's next aheadEntries are fetched, from up to aheadVolumes.
	aheadEntries, aheadVolumes = 32, 32
	// A wide reader's next blocks may take an aheadShare of the cache, and reach over aheadStripes of this replica's.
	aheadShare, aheadStripes = 10, 8
	// A quiet log has tiny blocks, so they are also counted. Each takes blockOverhead of memory with its row.
	aheadBlocks, blockOverhead = 512, 512
	// pagesOverhead is the least that the way to a volume's leaves takes.
	pagesOverhead = 2 << 10
	// A reader that asks for no more than fewRecords is not read ahead for.
	fewRecords = 16
)

// stripes are those that wide readers have lately asked this replica for. An edge deals a reader's stripes out to the backups in turn,
// or reads them all at one. So the distance to the last one says which comes next, however many backups there are.
type stripes struct {
	mu     sync.Mutex
	recent [32]uint64 // each is one more than its number
	next   int
}

// stride notes a stripe, and returns the distance from an earlier one, or 0.
func (s *stripes) stride(stripe uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.recent[:], stripe+1) {
		s.recent[s.next], s.next = stripe+1, (s.next+1)%len(s.recent)
	}
	for distance := uint64(1); distance <= min(stripe, wire.MaxReplicas); distance++ {
		if slices.Contains(s.recent[:], stripe+1-distance) {
			return distance
		}
	}
	return 0
}

// Plan follows the pass of one query. It reports whether that is wide, and so had better wait for a full answer than take a small one.
func (l *Log) Plan(q *logread.Query, layout balance.Stripes) (wide bool) {
	if l.failure != nil || q.Limit != 0 && q.Limit <= fewRecords {
		return false
	} else if l.planParcels(q.Upcoming); l.located == 0 {
		return false // it has not come to read the rest of the archive
	}
	from := max(q.After, l.located-1)
	if l.found == sparse {
		l.planning = true
		l.planMatches(q.Prefix, max(from, q.Answer.Through), q.End())
	}
	if wide = l.found == dense || len(q.Prefix) == 0; !wide {
		return false
	}
	l.prefix, l.wide = q.Prefix, true
	if l.planning = true; l.Lacks() {
		l.want(from, min(q.End(), layout.End(from)), min(q.AnswerBytes(), l.cache.size/aheadShare))
		l.awaited = len(l.planned)
	}
	stripe := layout.After(from)
	room, stride := l.want(from, layout.End(from), l.cache.size/aheadShare), l.cache.stripes.stride(stripe)
	for i := uint64(1); stride > 0 && i <= aheadStripes; i++ {
		if after := wire.Commit(stripe+i*stride) * wire.Commit(layout); room > 0 {
			room = l.want(after, layout.End(after), room)
		} else {
			l.wantPages(after, layout.End(after))
		}
	}
	return true
}

// planParcels asks for the entries that have kept records.
func (l *Log) planParcels(ops []vsr.Op) {
	for room := l.cache.size / aheadShare; len(ops) > 0 && room > 0; ops = ops[1:] {
		l.planning, l.wide = true, true
		if v := l.ofOp(ops[0]); v == nil {
			continue
		} else if r, err := l.open(v); err == nil {
			if rows, _ := r.RowsFrom(ops[0]); len(rows) > 0 {
				r.Prefetch(rows[0])
				room -= int(rows[0].Bytes)
			}
		}
		room -= blockOverhead
	}
}

// PlanAll has the log after a commit number read ahead.
func (l *Log) PlanAll(after, until wire.Commit) {
	l.planning, l.wide = true, true
	l.want(after, until, l.cache.size/aheadShare)
}

// want asks for the blocks after one commit number through another and for their verdicts, up to so many bytes. It returns how many are left.
func (l *Log) want(after, through wire.Commit, room int) int {
	for volumes := l.from(after + 1); len(volumes) > 0 && volumes[0].After < through && room > 0; volumes = volumes[1:] {
		r, rows, err := l.approach(&volumes[0], after)
		for err == nil && len(rows) > 0 {
			n := 0
			for ; n < len(rows) && rows[n].After < through && room > 0; n++ {
				room -= max(int(rows[n].Bytes)+blockOverhead, l.cache.size/aheadShare/aheadBlocks)
			}
			r.Prefetch(rows[:n]...)
			if n < len(rows) {
				verdicts := l.withVerdicts(r, rows[max(n, 1)-1].First)
				r.Prefetch(verdicts[:len(verdicts)*min(n, 1)]...)
				return room
			}
			rows, err = r.RowsFrom(rows[n-1].Last + 1)
		}
		if err != nil { // so it cannot tell how much it has passed
			room -= l.cache.size / aheadShare / aheadStripes
		}
	}
	return room
}

// wantPages asks only for the pages that lead to those blocks. That takes three requests in a row, so it must begin earlier.
func (l *Log) wantPages(after, through wire.Commit) {
	volumes := l.from(after + 1)
	for i := 0; i < min(len(volumes), aheadVolumes/aheadStripes) && volumes[i].After < through; i++ {
		_, _, _ = l.approach(&volumes[i], after) // it has asked for what it lacks
	}
}

// approach returns a volume's first rows after a commit number. It also asks the index, as a pass will before it reads a block.
func (l *Log) approach(v *archived.Volume, after wire.Commit) (r volume.Reader, rows []volume.Row, err error) {
	if r, err = l.open(v); err != nil {
		return r, nil, err
	}
	rows, err = r.RowsAt(after + 1)
	if len(l.prefix) > 0 && v != l.searched {
		l.searched = v
		_, _, _, _ = r.Find([][]byte{l.prefix})
	}
	return r, rows, err
}

// planMatches asks for the pages and blocks that lead to a narrow prefix's next entries.
func (l *Log) planMatches(prefix []byte, after, through wire.Commit) {
	volumes, left, room := l.from(after+1), aheadEntries, l.cache.size/aheadShare
	for i := 0; i < min(len(volumes), aheadVolumes) && volumes[i].After < through && left > 0 && room > 0; i++ {
		r, err := l.open(&volumes[i])
		if room -= pagesOverhead; err != nil {
			continue
		}
		ops, isSparse, cost, err := r.Find([][]byte{prefix})
		if room -= cost; !isSparse && !errors.Is(err, ErrPending) {
			return
		}
		if i == 0 {
			rows, _ := r.RowsAt(after + 1)
			for len(ops) > 0 && (len(rows) == 0 || ops[0] < rows[0].First) {
				ops = ops[1:]
			}
		}
		for ; len(ops) > 0 && left > 0 && room > 0; ops, left = ops[1:], left-1 {
			if rows := l.withVerdicts(r, ops[0]); len(rows) > 0 && rows[0].After < through {
				r.Prefetch(rows...)
				for j := range rows {
					room -= int(rows[j].Bytes) + blockOverhead
				}
			}
		}
	}
}
