package fetches

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// A pass goes over a stretch of the log once, for all the reads that lie in it.
// Reads are of five classes, each with passes of its own, so that none at the
// end of the log waits for one that is behind.
type class int

const (
	feeds     class = iota // edges that follow the end of the log
	lateFeeds              // edges that have fallen behind it; every listener waits for these, so no allowance holds them back
	near                   // other reads that are about as near
	far
	archive // see archive.go
	classes
)

// maxPasses is how many passes of each class run at once.
var maxPasses = [classes]int{feeds: 1, lateFeeds: 2, near: 1, far: 3, archive: 4}

// SpawnedJobs is the most jobs that a Scheduler has with Host.Spawn at a time. A
// host that runs them all at once keeps the classes of reads apart.
const SpawnedJobs = 11 + maxLoading + 3

// A read is near if nearHops reads of the log, each of four full entries, would
// take it to the end. The store has that much in memory.
const nearHops = 4

// Once the shares of a pass have read sharesPassBytes of the log, the rest of them wait for the next pass.
const sharesPassBytes = 32 << 20

// position returns where a read's pass would start.
func (s *Scheduler) position(r *read) wire.Commit {
	return min(max(r.After, s.applied.Floor), s.applied.Commit)
}

func (s *Scheduler) isNear(r *read) bool {
	op := s.disk.Locate(s.position(r) + 1)
	for hop := 0; hop < nearHops && op != 0 && op < s.applied.Op; hop++ {
		op = s.disk.Reach(op, 4*s.config.EntryBytes)
	}
	return op >= s.applied.Op
}

func (s *Scheduler) queueRead(r *read) {
	if s.inArchive(r) {
		s.ready[archive] = append(s.ready[archive], r)
		return
	}
	class := far
	switch isNear := s.isNear(r); {
	case isNear && r.kind == wire.TypeTail:
		class = feeds
	case r.kind == wire.TypeTail:
		class = lateFeeds
	case isNear:
		class = near
	}
	s.ready[class] = append(s.ready[class], r)
}

// An edge gives up on a read after 2 s, without a word to the replica, and its reader asks again.
const abandonedAfter = 3 * Patience

// shedFarReads refuses the reads that nobody awaits any more, if the allowance holds them up. Passes then count as scarce
// for a while, and go to the reads that are still young. In the order of arrival, each would serve one that had been abandoned.
func (s *Scheduler) shedFarReads() {
	if len(s.ready[far]) == 0 || s.config.Allowance.Affords() {
		return
	}
	now := s.host.Now()
	s.scarceUntil = now + Patience
	for len(s.ready[far]) > 0 && now-s.ready[far][0].ready > abandonedAfter {
		r := s.ready[far][0]
		s.ready[far] = s.ready[far][1:]
		s.refuse(r)
	}
}

// goesBefore reports whether one far read is to have a pass before another.
func (s *Scheduler) goesBefore(now time.Duration, a, b *read) bool {
	if young := now-a.ready < Patience; now < s.scarceUntil && young != (now-b.ready < Patience) {
		return young
	}
	return a.ready < b.ready
}

func (s *Scheduler) startPasses() {
	s.shedFarReads()
	s.shedArchiveReads(s.host.Now())
	for class := range archive {
		for len(s.ready[class]) > 0 && s.running[class] < maxPasses[class] && (class != far || s.config.Allowance.Affords()) {
			batch, c := s.ready[class], &convoy{}
			switch class {
			case far:
				batch, c = s.takeConvoy()
			case lateFeeds:
				batch = s.takeLateFeeds()
			default:
				s.ready[class] = nil
			}
			if c == nil {
				break
			}
			s.pass(class, batch, c)
		}
	}
	for len(s.ready[archive]) > 0 && s.running[archive] < maxPasses[archive] && s.config.Allowance.Affords() {
		s.passArchive()
	}
}

// takeLateFeeds takes the one that has waited longest, and those that one pass can serve with it.
func (s *Scheduler) takeLateFeeds() (batch []*read) {
	at := s.position(s.ready[lateFeeds][0])
	s.ready[lateFeeds] = slices.DeleteFunc(s.ready[lateFeeds], func(r *read) bool {
		joins := max(at, s.position(r))-min(at, s.position(r)) <= 2*passNumbers
		if joins {
			batch = append(batch, r)
		}
		return joins
	})
	return batch
}

func (s *Scheduler) pass(class class, batch []*read, c *convoy) {
	scan := s.takeScanner()
	scan.next, scan.run, scan.bytes = 0, 0, 0
	s.running[class]++
	began, served := s.host.Now(), 0
	s.host.Spawn(func() { served = scan.serve(batch) }, func() {
		s.running[class]--
		if class == far {
			s.halt(c)
			s.config.Allowance.Spend(scan.bytes, s.host.Now()-began)
		}
		goesElsewhere := slices.ContainsFunc(batch, func(r *read) bool { return r.Until != 0 || r.ofShare() && s.endsStripe(r) })
		if r := batch[0]; !goesElsewhere && r.Answer.Through < r.Answer.Head && scan.run >= s.config.EntryBytes/2 {
			s.prefetch(scan.next, min(aheadChunks*len(batch), convoyChunks))
		}
		s.scanners = append(s.scanners, scan)
		for i, r := range batch {
			switch {
			case r.link.Send == nil:
			case i < served:
				s.passed(r)
			default:
				s.queueRead(r)
			}
		}
		s.startPasses()
	})
}

// serve answers a batch, which it reorders, and returns how many reads it came to. The shares go one by one,
// from the lowest position, so that the first to read a stretch leaves it in the cache for the others.
func (s *scanner) serve(batch []*read) (served int) {
	rank := func(r *read) wire.Commit {
		if r.ofShare() {
			return max(r.After, 1)
		}
		return 0
	}
	slices.SortStableFunc(batch, func(a, b *read) int { return cmp.Compare(rank(a), rank(b)) })
	if served = sort.Search(len(batch), func(i int) bool { return batch[i].ofShare() }); served > 0 {
		s.serveTogether(batch[:served])
	}
	limit, sent := s.bytes+sharesPassBytes, 0
	for ; served < len(batch) && s.bytes < limit; served++ {
		s.serveTogether(batch[served:][:1])
		sent += len(batch[served].Frame)
	}
	s.bytes = max(s.bytes, sent) // what comes from the cache still takes the network from commits
	return served
}

func (s *scanner) serveTogether(batch []*read) {
	queries := make([]*logread.Query, len(batch))
	for i, r := range batch {
		queries[i] = &r.Query
	}
	// Only a read that comes alone, or an edge's feed, is likely to fill a large buffer.
	buffers := make([]*[]byte, len(batch))
	for i, r := range batch {
		if (len(batch) == 1 || r.kind == wire.TypeTail) && r.room() >= largeFrame {
			buffers[i] = frames.Get()
			r.Frame = *buffers[i]
		}
	}
	_ = s.reader.Serve(queries...) // an error comes with frames that say retry_later
	s.freeBuffers()
	for i, r := range batch {
		if buf := buffers[i]; buf != nil && len(r.Frame) < largeFrame {
			*buf, r.Frame = r.Frame, append(*spare.Sized(len(r.Frame)), r.Frame...)
			frames.Put(buf)
		}
	}
}

func (s *Scheduler) takeScanner() *scanner {
	last := len(s.scanners) - 1
	if last < 0 {
		scan := &scanner{ahead: &s.ahead, decoder: s.config.NewDecoder()}
		scan.reader = logread.New(scan.decoder, scan, s.index)
		scan.reader.UseCache(s.shares)
		return scan
	}
	scan := s.scanners[last]
	s.scanners = s.scanners[:last]
	return scan
}
