package vsr

import "time"

// No replica can tell from outside whether another works: a new process, a new connection and an idle disk show no bad sign.
// So each must give proof. A replica works if this process has lately made log or checkpoint bytes durable, or has stored all
// that its primary has committed, and no write is overdue. It says so in its beats, and peers pass on what they have heard at first hand.
//
// One clock counts the time without that proof. It decides fences, and with the healer also rebuilds. No promise depends on it.

// latelyTimeouts is for how long a write proves that a disk works, and after how long a running one is overdue.
const latelyTimeouts = 4

// A workClock times the other replicas' work, and the group's. It runs only while this process does, and has a primary.
type workClock struct {
	// idle is for how long a quorum has worked since each replica last did: as a member, or to copy what it lacks. For one that
	// keeps ending before it has rejoined, copying only makes the clock stand still. So it gains nothing by starting again.
	idle [MaxReplicas]time.Duration
	// away is the last part of that, in which no replica in reach has heard it at all.
	away [MaxReplicas]time.Duration

	commit Op            // the group's
	waited time.Duration // by the entry after that

	stored  time.Duration // when this process last made log or checkpoint bytes durable, or 0
	counted time.Duration
}

// working returns Beat.Working. A member that only lacks room stores entries whenever a quorum needs it.
func (r *Replica) working() bool {
	level := r.mode == leading || r.linked() && !r.complaining() && r.writer.synced >= r.backup.commit
	resting := r.member() && r.standsAside()
	stored := r.work.stored != 0 && r.now-r.work.stored < latelyTimeouts*r.timeout()
	return (level || resting || stored || r.stranded()) && !r.diskStalled()
}

// stranded reports whether only the link to the primary keeps a replica from working: entries would reach it from a member that works,
// and tryDisk tests its disk. It is needed as soon as that link is mended or another replica leads. A run that has just begun may only have met the others first.
func (r *Replica) stranded() bool {
	return r.complaining() && r.now-r.began >= latelyTimeouts*r.timeout() && r.cfg.count(func(i int) bool {
		p := &r.peers[i]
		return r.isLiveMember(i) && p.Working && !p.Complaining && !p.Leading && !r.paths.from[i].inDoubt(r.now)
	}) > 0
}

// watchWork moves the clock.
func (r *Replica) watchWork() {
	c, self := &r.work, Set(1)<<r.cfg.Index
	passed := min(r.now-c.counted, r.cfg.Suspect)
	if c.counted = r.now; !r.hasPrimary() {
		passed = 0 // or the first replicas to return from an outage would fence the rest
	}
	r.watchCommits(passed)

	live := setOf(r.cfg.Replicas, r.live)
	heard, serving, copying := self|live, Set(0), Set(0)
	if r.member() && r.working() {
		serving = self
	}
	for i := range r.cfg.Replicas {
		p := &r.peers[i]
		if !live.Has(i) {
			continue
		}
		heard, serving = heard|Set(p.Hears), serving|p.Workers&^live&^self
		if p.Working && p.Member {
			serving |= 1 << i
		} else if p.Working && !p.Complaining && (p.Far || !p.Proved || p.Done < p.Commit) {
			copying |= 1 << i
		}
	}
	if serving.Len() < r.cfg.quorum() {
		passed = 0 // the fault may be the primary's, or one that all share
	}
	for i := range r.cfg.Replicas {
		if c.away[i] += passed; heard.Has(i) {
			c.away[i] = 0
		}
		switch restarts := &r.peers[i].restarts; {
		case (serving | self).Has(i):
			c.idle[i], restarts.fruitless = 0, 0
		case !copying.Has(i):
			c.idle[i] += passed
		case restarts.fruitless <= fewRuns:
			c.idle[i] = 0
		}
	}
}

func (r *Replica) watchCommits(passed time.Duration) {
	c, head, commit := &r.work, r.log.head().Op, r.commit
	if r.mode == following {
		head, commit = r.backup.head, max(commit, r.backup.commit)
	}
	if commit > c.commit {
		c.commit, c.waited = commit, 0
	} else if head > commit {
		c.waited += passed
	}
}

// stuck reports whether the group has a primary, and its next entry has waited as long as a fence would.
func (r *Replica) stuck() bool {
	return r.hasPrimary() && r.work.waited >= r.cfg.FenceAfter+r.tempo().commitTime()
}

// workingBackers returns those that could store a primary's next entry: itself, and the members that follow it.
func (r *Replica) workingBackers() Set {
	return setOf(r.cfg.Replicas, func(i int) bool {
		return i == r.cfg.Index && r.working() || r.backs(i) && r.peers[i].Member && r.peers[i].Working
	})
}

// tryDisk has a replica that has long had no primary write its meta record again, now and then. A disk that hangs or fails
// then shows it before anybody counts on its vote.
func (r *Replica) tryDisk() {
	w, pause := &r.writer, r.cfg.FenceAfter/5+latelyTimeouts*r.timeout()
	if r.mode != standing && r.now-max(r.election.governed, w.time.ended) >= pause && !w.busy && !r.disk.Provisional() {
		w.resave = true
	}
}

// fewRuns are no sign of trouble. One restart of a fenced replica is two runs.
const fewRuns = 2

// A restarts counts a peer's new runs.
type restarts struct {
	count     int // that began in quick succession
	last      time.Duration
	fruitless int // since it last worked as a member
}

func (s *restarts) add(cfg *Config, now time.Duration) {
	if now-s.last > cfg.FenceAfter {
		s.count = 0
	}
	s.count, s.fruitless, s.last = s.count+1, s.fruitless+1, now
}

// goOn reports whether the peer keeps exiting.
func (s *restarts) goOn(cfg *Config, now time.Duration) bool {
	return s.count > fewRuns && now-s.last <= cfg.FenceAfter
}
