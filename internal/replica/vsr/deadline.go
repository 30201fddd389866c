package vsr

import (
	"cmp"
	"math"
	"time"
)

// An entry may have a deadline, after which it should not be committed. An entry that no primary has
// committed has been applied nowhere, so nobody has been told of it or has read it, and it may be dropped:
//
//   - A primary that finds its quorum too late opens a new view instead of committing.
//   - A backup acknowledges an entry after its deadline only to a primary that is still alive, and so can judge it.
//   - A replica that has proof that an entry was never committed drops it, once the entry's view has ended.
//
// The proof is the word of the entry's primary, or that of a quorum that never acknowledged it. Clocks decide
// only when a replica holds back, so no wrong one can cost a committed entry.

// overrunMemory is how long a primary allows for entries that took too long in two views in a row.
const overrunMemory = time.Minute

// recoveredAfter is how long after a slow commit a quick one of any size ends that allowance.
// A large entry that was dropped is repeated sooner, and may need it.
const recoveredAfter = 3 * time.Second

// An overrun is the last time that this replica left its view because an entry took too long.
type overrun struct {
	at, allowed time.Duration
	size        int           // of that entry
	slowAt      time.Duration // when an entry last took longer than usual
}

// deadlineOf returns that of an entry, on the scale of Header.Clock, or 0.
func (c *Config) deadlineOf(s *slot) uint64 {
	if !s.surveyed && c.Deadline != nil {
		s.deadline, s.surveyed = c.Deadline(&s.Entry), true
	}
	return s.deadline
}

// past returns how long ago the cluster's clock showed a time.
func (c *Config) past(millis uint64) time.Duration {
	return time.Duration(int64(c.Clock())-int64(min(millis, uint64(math.MaxInt64/time.Millisecond)))) * time.Millisecond
}

func (c *Config) isOverdue(s *slot) bool { return c.deadlineOf(s) != 0 && c.past(s.deadline) > 0 }

// Grace returns how long the next entry may take to commit, whatever its deadline. A change of view
// holds up every writer, so neither a short deadline nor a cluster that is always slow may bring one about.
// The proposer bounds how late that makes a write, by refusing those that have much less time left.
func (r *Replica) Grace() time.Duration {
	if r.now-r.overrun.at < overrunMemory {
		return max(r.primary.usualGrace(&r.cfg), r.cfg.Suspect+r.overrun.allowed)
	}
	return r.primary.usualGrace(&r.cfg)
}

func (p *primary) usualGrace(cfg *Config) time.Duration {
	return cfg.Suspect + 2*max(p.transit, min(p.quickest, longestTransit))
}

// forget ends the allowance for overruns once commits take the usual time again.
func (o *overrun) forget(committed *slot, now, usual time.Duration) {
	switch {
	case committed.Kind != KindBatch:
	case now-committed.proposed > usual:
		o.slowAt = now
	case 2*int(committed.Length) > o.size || now-o.slowAt >= recoveredAfter:
		o.allowed = 0
	}
}

// lastTimely returns how far a primary may commit, if a quorum holds its log through op.
func (r *Replica) lastTimely(op Op) Op {
	if r.cfg.Deadline == nil {
		return op
	}
	for next := max(r.commit, r.primary.opening) + 1; next <= op; next++ {
		if s := r.log.at(next); r.cfg.past(s.Clock) > s.grace && r.cfg.isOverdue(s) {
			return next - 1
		}
	}
	return op
}

// overran has a primary stand again, to be rid of the entry after its commit point.
func (r *Replica) overran() {
	took, allowed := r.age(r.commit+1), time.Duration(0)
	if r.counts.Overruns > 0 && r.now-r.overrun.at < took+4*r.timeout()+r.tempo().voteTime(false)+r.primary.quickest {
		// It may be that every such entry will take as long. Or these were two stalls, so the allowance grows by steps.
		allowed = 2 * min(took, max(longestTransit, r.overrun.allowed))
	}
	r.overrun = overrun{at: r.now, allowed: allowed, size: int(r.log.at(r.commit + 1).Length), slowAt: r.now}
	r.counts.Overruns++
	r.stand(false)
}

// lastVouchable returns how far a backup may acknowledge, if it holds the log through op.
func (r *Replica) lastVouchable(op Op) Op {
	b, primary := &r.backup, &r.peers[r.cfg.primaryOf(r.meta.View)]
	alive, heldAt := primary.Echoes[r.cfg.Index], cmp.Or(b.heldAt, r.now)
	b.heldAt = 0
	if primary.Sent == 0 || alive >= min(heldAt, r.now-r.cfg.Suspect) {
		return op // earlier versions send no echoes
	}
	for next := max(r.commit, b.acked) + 1; next <= op; next++ {
		if s := r.log.at(next); s.View == r.meta.View && r.cfg.isOverdue(s) {
			b.heldAt = heldAt
			return next - 1
		}
	}
	return op
}

// testimony returns a stamp beyond which no run of this replica has acknowledged or committed an entry, or zero.
func (r *Replica) testimony() Stamp {
	switch {
	case !r.member():
		return Stamp{}
	case r.vouched.Before(r.since):
		return r.since
	}
	return r.vouched
}

// firstDeadline returns the first op after another whose entry has a deadline, or 0.
func (t *tail) firstDeadline(cfg *Config, after Op) Op {
	for op := max(after, t.base.Op) + 1; op <= t.head().Op; op++ {
		if cfg.deadlineOf(t.at(op)) != 0 {
			return op
		}
	}
	return 0
}

// mayBeCommitted returns the last op that the view which made it may have committed. Such a view would
// have committed all before it too. The votes are those for this replica, if it is a candidate.
func (r *Replica) mayBeCommitted(votes []*Vote) Op {
	own := r.logRoster()
	roster := own
	for _, v := range votes {
		if v != nil {
			roster.merge(&v.Roster) // a replica that has restarted knows only that of its uncommitted entries
		}
	}
	op := r.log.head().Op
	for op > r.commit && r.neverCommitted(r.log.at(op).Stamp(), &own, &roster, votes) {
		op--
	}
	return op
}

func (r *Replica) neverCommitted(e Stamp, own, roster *Roster, votes []*Vote) bool {
	for _, run := range roster {
		if run.Cold && !run.Since.Before(e) {
			return false // replicas are members by a cold opening before it is committed
		}
	}
	maker, witnesses := r.cfg.primaryOf(e.View), 0
	for i, v := range votes {
		if v != nil && v.Boot == roster[i].Boot && v.Vouched != (Stamp{}) && v.Vouched.Before(e) {
			if witnesses++; i == maker && v.Vouched.View == e.View || witnesses >= r.cfg.quorum() {
				return true
			}
		}
	}
	// Only the run that made the entry knows how far it committed, and only once it has stopped. Only the entry's own log
	// says which run that is: a deposed primary may have admitted a later one under an earlier stamp.
	switch run, p := own[maker], &r.peers[maker]; {
	case !run.Since.Before(e) || run.Boot != r.bootOf(maker):
		return false
	case maker == r.cfg.Index:
		return r.mode != leading
	default:
		return p.Commit < e.Op && (p.View > e.View || p.View == e.View && !p.Leading && !p.Standing)
	}
}

// dropUncommitted cuts the log before the first entry that has a deadline and is known not to be committed.
// The edges send its commands to the next primary, which judges them by its own time.
func (r *Replica) dropUncommitted(votes []*Vote) {
	if r.transfer.installing || r.log.firstDeadline(&r.cfg, r.commit) == 0 {
		return
	}
	if first := r.log.firstDeadline(&r.cfg, r.mayBeCommitted(votes)); first != 0 {
		r.counts.Dropped += uint64(r.log.head().Op - first + 1)
		r.log.dropped = max(r.log.dropped, r.log.head().Last)
		r.cut(first - 1)
		b := &r.backup
		b.match, b.acked = min(b.match, first-1), min(b.acked, first-1)
		b.head, b.window, b.outlines = b.match, window[Entry]{}, nil
	}
}

// mostRetired is more commit numbers than uncommitted entries can use. A greater distance spans a skip.
const mostRetired = 1 << 24

// numbersToRetire returns how many commit numbers the opening of a view must use to end above those of the dropped
// entries. A copy of the disks may have those entries. If it is restored, no reader's position may lie among them.
func (t *tail) numbersToRetire() int {
	if last := t.head().Last; last < t.dropped && t.dropped-last < mostRetired {
		return int(t.dropped-last) + 1
	}
	return 0
}

// dropFromEndedView does not wait for the next view, since a salvage of this disk would run the entries.
// A later view of which this replica knows nothing may have committed them, but has not counted on these copies.
func (r *Replica) dropFromEndedView() {
	if r.log.head().View == r.meta.View {
		r.dropUncommitted(nil)
	}
}

// awaitsWitnesses reports whether a candidate that has its votes should wait for those of
// the undecided too, since they may show that an entry with a deadline was never committed.
func (r *Replica) awaitsWitnesses(undecided uint) bool {
	e := &r.election
	for i := range r.cfg.Replicas {
		if r.peers[i].Stalled {
			undecided &^= 1 << i
		}
	}
	if e.wonAt == 0 {
		e.wonAt = r.now
	}
	first := r.log.firstDeadline(&r.cfg, r.commit)
	return first != 0 && undecided != 0 && first <= r.mayBeCommitted(e.votes[:]) &&
		r.now < min(e.wonAt+r.cfg.Suspect, e.deadline)
}
