package fetches

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/coldlog"
)

// A read that begins in the archive has passes of its own, and is served alone, so that what one lacks holds up no other.
// A pass never waits for the store. It ends at the first part that the cache lacks, and its read is parked until that has come.
const (
	// storePatience is how long a read may be parked, in all. Its edge is then told, and asks again. The fetches go on.
	storePatience = Patience / 2
	// A pass takes up to archiveBatch reads, and begins no further one once it has read archivePassBytes.
	archiveBatch, archivePassBytes = 64, 1 << 20
	// maxReason bounds the text in an answer.
	maxReason = 1 << 10
)

// A parked read waits for the store.
type parked struct {
	*read
	wait *coldlog.Wait
}

// An archiveVisit is what one read's part of a pass has lacked.
type archiveVisit struct {
	log     *coldlog.Log
	wide    bool
	failure error
}

func (s *Scheduler) inArchive(r *read) bool {
	return r.kind != wire.TypeTail && s.position(r) < s.applied.Archive.Local()
}

func (s *Scheduler) passArchive() {
	scan, queue, list := s.takeScanner(), s.ready[archive], s.applied.Archive
	// Narrow reads are many and quick. Wide ones are few, and are better off side by side.
	count := min(archiveBatch, max(1, len(queue)/maxPasses[archive]))
	batch := slices.Clone(queue[:count])
	s.ready[archive] = queue[count:]
	s.running[archive]++
	var visits []archiveVisit
	began, bytes := s.host.Now(), 0
	s.host.Spawn(func() {
		for _, r := range batch {
			if bytes >= archivePassBytes {
				break
			}
			log := coldlog.NewLog(s.config.Archive, list, scan.decoder, scan, s.index)
			log.Resume(r.lacked)
			scan.reader.Use(log, log)
			scan.bytes = 0
			scan.serveTogether([]*read{r})
			visits, bytes = append(visits, archiveVisit{log, log.Plan(&r.Query, s.stripes()), log.Failure(r.Unpacking)}), bytes+scan.bytes+len(r.Frame)
		}
		scan.reader.Use(scan, s.index)
	}, func() {
		s.running[archive]--
		s.config.Allowance.Spend(bytes, s.host.Now()-began)
		s.scanners = append(s.scanners, scan)
		s.ready[archive] = slices.Insert(s.ready[archive], 0, batch[len(visits):]...)
		for i, v := range visits {
			s.visited(batch[i], v)
		}
		s.startPasses()
	})
}

// visited decides what becomes of a read after a pass over the archive.
func (s *Scheduler) visited(r *read, v archiveVisit) {
	a, p := &r.Answer, &parked{read: r}
	p.wait = s.config.Archive.Supply(v.log, func() {
		s.unpark(p)
		s.startPasses()
	})
	stuck := a.Result == wire.RetryLater || a.Result == wire.OK && a.Through == r.After && !a.Full
	silence := s.config.Archive.Silence(v.log)
	waits := v.log.Lacks() && silence == nil && (stuck || v.wide && a.Result == wire.OK && !a.Full) && s.host.Now() < r.began+storePatience
	if r.lacked = nil; waits {
		r.lacked = v.log
	}
	switch failure := cmp.Or(v.failure, silence); {
	case r.link.Send == nil:
	case waits && p.wait == nil: // it has come meanwhile
		s.advanceRead(r)
	case waits:
		s.parked = append(s.parked, p)
		return
	case stuck && volume.IsUnreadable(failure):
		s.refuseFor(r, wire.Damaged, failure.Error())
	case stuck && failure != nil:
		s.refuseFor(r, wire.Unfetched, failure.Error())
	case stuck && v.log.Lacks():
		s.refuseFor(r, wire.Unfetched, "")
	case !stuck && a.Archived: // its edge keeps what it has gained, whatever the store does next
		s.finishRead(r)
	default:
		s.passed(r)
	}
	if p.wait != nil {
		p.wait.Cancel()
	}
}

func (s *Scheduler) unpark(p *parked) {
	r := p.read
	p.wait.Cancel()
	p.read = nil
	s.advanceRead(r)
}

// watchParked gives the reads whose patience has run out their last pass.
func (s *Scheduler) watchParked() {
	now := s.host.Now()
	s.parked = slices.DeleteFunc(s.parked, func(p *parked) bool {
		if p.read != nil && now >= p.began+storePatience {
			s.unpark(p)
		}
		return p.read == nil
	})
}

// shedArchiveReads refuses the reads that nobody awaits any more.
func (s *Scheduler) shedArchiveReads(now time.Duration) {
	for len(s.ready[archive]) > 0 && now-s.ready[archive][0].ready > Patience {
		r := s.ready[archive][0]
		s.ready[archive] = s.ready[archive][1:]
		s.refuseFor(r, wire.Unfetched, "")
	}
}

func (s *Scheduler) refuseFor(r *read, result wire.Result, reason string) {
	r.Answer = wire.Delivery{ID: r.ID, Result: result, Through: r.After, Data: []byte(reason[:min(len(reason), maxReason)])}
	r.Frame = r.Answer.Append(nil)
	s.finishRead(r)
}
