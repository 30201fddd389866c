package replica

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/logread"
)

// When unread records hold an old stretch of the log, the primary copies them to
// its end, and the stretch is released. It does the same with the copies when they
// have grown old in their turn. See broker.AppendKeep.
const (
	// Keeping begins where the log is longer than its budget over keepFromShare.
	keepFromShare = 2
	// Kept records may take the budget over keptShare. Further ones hold the log.
	keptShare = 8
	// Copies take at least keepPace to fill what a crowded file system has free, so that beats can say when to stop.
	keepPace = 500 * time.Millisecond

	// overdraftBytes is the size of a step in a log that is over its budget.
	overdraftBytes = 4 << 10

	// One step copies about maxKeepStep bytes, and examines keepExamines times as many.
	maxKeepStep  = 256 << 10
	keepExamines = 16
	// A reader takes a whole parcel from the disk, so parcels are as small as
	// wantedParcels of them can be, but at least an eighth of a step, and a few records.
	wantedParcels = 4096
	minParcel     = 256

	// keepPause follows a step that could do nothing.
	keepPause = time.Second
	// archivePause takes its place if that step had to ask a store.
	archivePause = time.Minute
	// tidyPause follows a look for kept records that have been released.
	tidyPause = 50 * time.Millisecond
	// surveySamples of the log show whether a run of unread records would fit.
	surveySamples = 16
	// A sample begins at a mark, and must get past any small entries between that and a large one.
	minSample = 512
	// They must seem to exceed the room by surveyDoubt: a wrong no stops every write, and a wrong yes only costs some copying.
	surveyDoubt = 1.5
	// crowdedDoubt takes its place within a file system's reserve, where a wrong yes can stop a reader too.
	crowdedDoubt = 1.1
	// Copies that would take more than futileShare of the log that they replace free nothing.
	futileShare = 0.97

	// Copies may use the end of a file system's reserve if they free the next stretch of log of the reserve over
	// payingPart. That is long enough to hold a whole segment. They leave the reserve over untouchedPart.
	payingPart, untouchedPart = 2, 40
	// A segment is at most the reserve over segmentPart.
	segmentPart = 3
)

// KeptLimit returns how many bytes of records may be kept within a disk budget.
func KeptLimit(diskBudget int64) int64 { return diskBudget / keptShare }

// keepingBudget returns the disk budget that copies are sized by: the least of the replicas that commits need.
func (n *Node) keepingBudget() int64 {
	if !n.term.full {
		return n.config.DiskBudget
	}
	return n.health.QuorumDisk().Budget
}

// spaceToCopy returns about how many bytes the quorum's file systems have free at least, if one is within its reserve.
func (n *Node) spaceToCopy() (free int64, crowded bool) {
	if !n.term.full || n.standing(0).Leeway == health.Ample {
		return 0, false
	}
	return max(int64(n.reserveLeft()*float64(budget.Reserve(n.keepingBudget()))), 4*overdraftBytes), true
}

// reserveLeft returns the least share of its reserve that a replica of the quorum has left.
func (n *Node) reserveLeft() float64 {
	return 1 - max(n.budget.Space(0).Overdraft, n.health.QuorumDisk().Overdraft)
}

// spentForCopies reports whether a file system has only what other remedies need, and
// what a consumer of the records that hold the log needs in order to begin.
func (n *Node) spentForCopies() bool {
	return n.standing(0).Leeway != health.Ample && n.reserveLeft() <= 1.0/8
}

// A keeper is a primary's progress in keeping. It has one step under way at a time.
type keeper struct {
	busy      bool
	resume    time.Duration // no step starts before then
	blocked   bool          // unread records hold the log, and there is no room to keep them
	retry     time.Duration // when they are looked at again
	surveyed  wire.Commit   // the unread records through here seemed to fit
	paid      wire.Commit   // the unread records through here are known to fit the file systems, and to free more than they take
	countDue  time.Duration // when they may be counted again
	spareDue  time.Duration // in place of retry, for records that a size limit has spared
	tidyDue   time.Duration
	tidyAfter wire.Commit // the parcels through this commit number have been looked at in this round; 0 between rounds
	releases  uint64      // broker.Keeping.Releases when the last round began
	slack     slack
	random    uint64    // of a step that is to be repeated once the archive's cache has what it lacked; or 0
	sampled   []float64 // by that step's survey so far, since the cache may not hold all its samples at once
}

// makeWayFor notes that a position may not advance for lack of room, since it is not the oldest.
// The records that it would release could make a survey fail for good. So the keeper takes the log
// as far as that position without one, after which the position is the oldest.
func (n *Node) makeWayFor(position wire.Commit) {
	t, through := n.term, n.applied.keeping.Through
	if position > through && (t.heldUp <= through || position < t.heldUp) {
		t.heldUp = position
	}
}

// A keepStep works off the node's goroutine, on a state that may be a little old.
type keepStep struct {
	broker.Keeping
	reader        *logread.Reader
	log           *coldlog.Log
	size, parcel  int // bytes to copy in all, and for each parcel
	room          int // for more kept bytes
	heldUp        wire.Commit
	pause         time.Duration // after finding that it is blocked
	crowded       bool          // see spaceToCopy
	spent         bool          // see spentForCopies
	free, reserve int           // of the fullest file system, if crowded

	keeper  // as it is to be after the step
	remains []logread.Remains
	copied  int

	archives bool // the group has an archive
	early    bool // the sweep takes long over a pass, and has yet to reach much of the log
}

// affords reports whether so many bytes may be copied to get past so many.
func (s *keepStep) affords(copied, examined int) bool {
	return !s.spent || budget.LeastGain*copied <= examined
}

// keep starts the next step, if one is due.
func (n *Node) keep() {
	t, now := n.term, n.host.Now()
	if t == nil {
		return
	}
	if n.watchSpared(now); t.keeper.busy || now < t.keeper.resume {
		return
	}
	if n.wantsClearing(now) {
		n.clear()
		return
	}
	k, state, b, limit := &t.keeper, &n.applied.keeping, &n.budget, n.keepingBudget()
	old := state.Reaching(limit / keepFromShare)
	if n.applied.archive.Store != "" {
		old = state.Reaching(limit / keepFromArchived)
	}
	spared := overdue(state, n.applied.keeping.Limit)
	old = max(old, spared)
	// A salvage can leave more kept records than the share allows. They too must not chase each other.
	kept := state.Bytes - k.slack.total
	renew := len(state.Parcels) > 0 && state.Oldest <= min(old, state.Through) && state.Behind(0) >= 2*kept
	short := t.full || b.Used >= limit-limit/4 || b.Crowded()
	// A backup with a smaller budget can catch up only when the log is short enough for it. The others' needs come first.
	if backup := n.health.FullBackupsBudget(); !short && !renew && state.Through >= min(old, state.Swept) && state.Bytes < backup/2 {
		short, limit = true, backup
	}
	if short {
		// With space short any gain counts, but the copies must not chase each other.
		old = state.Swept
		renew = renew || len(state.Parcels) > 0 && state.Oldest <= state.Through && state.Behind(0) >= 2*kept+limit/64
	}
	if k.slack.total > 0 && !t.full { // there is room again to tidy those parcels
		k.slack, k.tidyAfter, k.releases = slack{}, 0, state.Releases-1
	}
	old = min(old, state.Swept)
	k.blocked = k.blocked && state.Through < old

	var work func(*keepStep) error
	switch {
	case renew && (now >= k.retry || !n.spentForCopies()):
		work = func(s *keepStep) error { return s.renew(old, now) }
	case len(state.Parcels) > 0 && now >= k.tidyDue && (k.tidyAfter != 0 || k.releases != state.Releases):
		k.tidyDue, work = now+tidyPause, (*keepStep).tidy
	case state.Through < spared && now >= k.spareDue:
		most := n.applied.keeping.Limit / sparedShare
		work = func(s *keepStep) error { return s.spare(spared, most, now) }
	case state.Through < old && now >= k.retry:
		work = func(s *keepStep) error { return s.extend(old, now) }
	default:
		return
	}
	n.runKeepStep(work, limit)
}

func (n *Node) runKeepStep(work func(*keepStep) error, limit int64) {
	t := n.term
	log := coldlog.NewLog(n.archivist.cache, n.applied.archive.List, n.machine.broker.NewDecoder(), n.disk, nil)
	s := &keepStep{Keeping: n.applied.keeping, keeper: t.keeper, reader: n.machine.broker.NewReader(log), log: log, heldUp: t.heldUp, pause: keepPause}
	s.archives = n.applied.archive.Store != ""
	s.early = n.hasManyTopics() && s.Behind(s.Swept) > KeptLimit(limit)
	if s.random = cmp.Or(s.random, n.host.Random()); s.Through < n.applied.archive.Local() {
		s.pause = archivePause
	}
	s.slack.recount(s.Parcels)
	s.room, s.size = int(max(0, KeptLimit(limit)-s.Bytes+s.slack.total)), int(min(maxKeepStep, limit/128))
	if n.budget.Used >= n.keepingBudget() { // so that copies which free nothing add little
		s.size = min(s.size, overdraftBytes)
	}
	free, crowded := n.spaceToCopy()
	if crowded {
		s.size, s.crowded, s.spent = int(min(int64(s.size), free/4)), true, n.spentForCopies()
		s.free, s.reserve = int(free), int(budget.Reserve(n.keepingBudget()))
	}
	s.parcel = min(max(int(s.Bytes/wantedParcels), s.size/8, minParcel), s.size)
	var commands []byte
	var err error
	// A step that fails is made again: no later release may come to start another round of tidying.
	tidyAfter, releases := t.keeper.tidyAfter, t.keeper.releases
	again := func() {
		t.keeper.tidyAfter, t.keeper.releases, t.keeper.resume = tidyAfter, releases, n.host.Now()+tidyPause
	}
	t.keeper.busy = true
	n.host.Spawn(func() {
		err = work(s)
		for i := range s.remains {
			commands = broker.AppendKeep(commands, &s.remains[i])
		}
		if last := len(s.remains) - 1; err == nil && last >= 0 && s.remains[last].Through > s.Through {
			log.PlanAll(s.remains[last].Through, s.Swept)
		}
	}, func() {
		k := &t.keeper
		if *k = s.keeper; !log.Lacks() {
			k.random, k.sampled = 0, nil
		}
		n.archivist.cache.Supply(log, nil)
		switch {
		case n.term != t:
		case err != nil: // replication mends a hole, and the floor may have passed the stretch
			again()
		case len(commands) > 0:
			k.busy = true
			if crowded {
				k.resume = n.host.Now() + min(keepPace, keepPace*time.Duration(s.copied)/time.Duration(free))
			}
			n.counts.KeptCopied += uint64(s.copied)
			n.commit(sender{numbers: len(s.remains)}, commands, func(_ wire.Commit, err error) {
				k.busy = false
				if err != nil {
					again()
				}
			})
		}
	})
}

func (s *keepStep) add(r logread.Remains) {
	s.remains, s.copied = append(s.remains, r), s.copied+len(r.Records)
}

// extend keeps what remains in the next stretch of the log, up to a commit number.
func (s *keepStep) extend(until wire.Commit, now time.Duration) error {
	after, examined := s.Through, 0
	for after < until && s.copied < s.size && examined < keepExamines*s.size {
		r, err := s.reader.LogRemains(after, until, s.parcel, s.room-s.copied, keepExamines*s.size-examined)
		if err != nil && (!s.log.Lacks() || after == s.Through) {
			return err
		}
		if err != nil || r.Through == after {
			break
		}
		s.add(r)
		after, examined = r.Through, examined+r.Examined
	}
	affords := s.affords(s.copied, examined)
	if !affords && after > s.paid && now >= s.countDue {
		if err := s.countCopies(now); err != nil {
			return err
		}
	}
	s.blocked = after == s.Through || !affords && after > s.paid
	makesWay := s.heldUp > s.Through && s.Behind(s.Through)-s.Behind(s.heldUp) <= 2*int64(s.room)
	if !s.blocked && 2*s.copied > examined && after > s.surveyed && !makesWay {
		fits, err := s.survey(now)
		if err != nil {
			return err
		}
		s.blocked = !fits
	}
	if s.blocked {
		s.remains, s.copied, s.retry = nil, 0, now+s.pause
	}
	return nil
}

// spare is extend for a stretch in which only spared records remain. What is kept may then take most bytes.
// There is no survey, since the unread records that follow will not have to be kept.
func (s *keepStep) spare(until wire.Commit, most int64, now time.Duration) error {
	s.room, s.surveyed = min(s.room, int(max(0, most-s.Bytes+s.slack.total))), max(s.surveyed, until)
	s.blocked = false
	err := s.extend(until, now)
	if s.blocked {
		s.spareDue = now + keepPause
	}
	return err
}

// countCopies finds out whether a step that frees too little by itself begins a run of them that
// is a remedy: all its copies fit in the space that is left, and then more than that can be trimmed.
func (s *keepStep) countCopies(now time.Duration) error {
	length := s.reserve / payingPart
	room := min(s.free-s.reserve/untouchedPart, length/4*3)
	s.countDue = now + 5*keepPause // it reads far more than a step does
	r, err := s.reader.LogRemains(s.Through, s.Swept, room, room, length)
	if err == nil && r.Examined >= length && len(r.Records) <= s.room {
		s.paid = r.Through
	}
	return err
}

// survey estimates whether the unread records of the stretch ahead, which is twice
// as long as the room for them, would fit. If not, they would hold the log in the
// end all the same, and copying the first of them would only cost the writers.
func (s *keepStep) survey(now time.Duration) (fits bool, err error) {
	behind := s.Behind(s.Through)
	end := min(max(s.Reaching(behind-2*int64(s.room)), s.Through+1), s.Swept)
	length := max(1, behind-s.Behind(end))
	var unread float64 // the part of the stretch
	var last float64   // the same of the last sample
	var peak float64   // the most space that its copies would take, less the log that can be trimmed by then
	for i := range int64(surveySamples) {
		if i == int64(len(s.sampled)) {
			// Evenly by bytes: by commit numbers, small records would count for too much.
			after := min(max(s.Reaching(behind-(length*i+int64(s.random%uint64(length)))/surveySamples), s.Through), end-1)
			r, err := s.reader.LogRemains(after, s.Swept, maxKeepStep, 2*maxKeepStep, max(s.size/surveySamples, minSample))
			if err != nil {
				return false, err
			}
			// Each sample counts alike, though one that falls in a large record examines all of it.
			s.sampled = append(s.sampled, float64(len(r.Records))/float64(max(1, r.Examined)))
		}
		last = s.sampled[i]
		unread += last / surveySamples
		peak = max(peak, unread*float64(length)-float64(max(0, length*(i+1)/surveySamples-int64(s.reserve/segmentPart))))
	}
	s.sampled = nil
	// Nor is anything gained by moving a whole log of unread records, and on a full file system that would use up the reserve.
	// An archive would take the copies as well, where no index finds them. And unread records that go on to the end of the sweep may go on far beyond it.
	futile := end == s.Swept && (s.early && 2*last > 1 || s.crowded && unread > futileShare || s.archives && 2*unread > 1)
	fits = !futile && unread*float64(length) <= surveyDoubt*float64(s.room)
	// Copies that stop halfway for lack of space are worse than none. They take what a reader needs for its steps, and reading them frees no log.
	if fits && s.crowded && !s.spent && (peak > float64(s.free-s.reserve/8) || unread*float64(length) > crowdedDoubt*float64(s.room)) {
		if s.Through >= s.paid && now >= s.countDue {
			err = s.countCopies(now)
		}
		fits, end = s.Through < s.paid, s.paid
	}
	if fits {
		s.surveyed = end
	}
	return fits, err
}

// renew copies the oldest parcels of those that lie at or before a commit number.
// Each takes in as many of those that follow it as fit.
func (s *keepStep) renew(old wire.Commit, now time.Duration) error {
	var due []int
	for i := range s.Parcels {
		if s.Parcels[i].At <= max(old, s.Oldest) {
			due = append(due, i)
		}
	}
	slices.SortFunc(due, func(a, b int) int { return cmp.Compare(s.Parcels[a].At, s.Parcels[b].At) })
	taken, examined := map[int]bool{}, 0
	for ; len(due) > 0 && examined < s.size; due = due[1:] {
		first, end := due[0], due[0]
		for size := 0; end < len(s.Parcels) && !taken[end] && (end == first || size+s.Parcels[end].Bytes <= s.parcel); end++ {
			size, taken[end] = size+s.Parcels[end].Bytes, true
		}
		if end == first {
			continue
		}
		r, err := s.reader.ParcelRemains(s.Parcels[first:end])
		if err != nil {
			return err
		}
		s.add(r)
		examined += r.Examined
	}
	if s.Bytes > int64(s.size) && !s.affords(s.copied, examined) {
		s.remains, s.copied, s.retry = nil, 0, now+keepPause
	}
	return nil
}

// tidy looks at the next few parcels, and replaces those of which enough has
// been released to be worth it.
func (s *keepStep) tidy() error {
	if s.tidyAfter == 0 {
		s.releases = s.Releases
	}
	next, _ := slices.BinarySearchFunc(s.Parcels, s.tidyAfter+1, func(p logread.Parcel, last wire.Commit) int { return cmp.Compare(p.Last, last) })
	for examined := 0; next < len(s.Parcels) && examined < s.size; next++ {
		r, err := s.reader.ParcelRemains(s.Parcels[next : next+1])
		if err != nil {
			return err
		}
		left := len(r.Records)
		switch freed := r.Examined - left; {
		case freed <= 0:
		case s.crowded && left > 0:
			s.slack.note(&s.Parcels[next], freed)
		case freed >= left || left <= overdraftBytes || s.blocked && 8*freed >= left:
			s.add(r)
		}
		s.tidyAfter, examined = r.Through, examined+r.Examined
	}
	if next == len(s.Parcels) {
		s.tidyAfter = 0
	}
	return nil
}
