package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A cold start needs every replica that may hold a committed entry which the others lack. So while a group has a quorum,
// its primary fences the replicas that have long been silent or unable to store entries, and a later cold start need not wait for those:
//
//  1. A fence is a roster that names no run of the replica, whose acknowledgements then count for nothing.
//  2. Once the fence is committed, each later entry's header excuses the replica.
//  3. A cold start may go without the replicas that the newest log's last entry excuses: see absence.go.
//  4. A fenced run draws a new boot id before it asks to rejoin. The entry that admits it ends the excuse.
//
// Every entry after a fence commits on a quorum of the others, and so does the one that ends it. Fewer than a quorum of disks are bad,
// so one of the others always shows whether the excuse still stands. Timers only choose when to fence, and no promise depends on them.
// model/fences.pml checks these rules, and docs/internals/replication.md has the argument.

// spareFactor lengthens Config.FenceAfter while one more replica could restart, and leave a quorum.
const spareFactor = 6

// fencer is a replica's part in making and ending fences.
type fencer struct {
	// away is for how long no replica in reach has heard each other one. It counts only the time in which this
	// process ran and had a primary, so the first replicas to return from an outage do not fence the rest.
	away [MaxReplicas]time.Duration
	// useless is the same for the time in which each could not store an entry, whether or not it was heard.
	useless [MaxReplicas]time.Duration
	heads   [MaxReplicas]Op // as last seen
	counted time.Duration
	heeded  Stamp // the last fence against this replica for which it has drawn a new boot id
}

// count adds the time since the last call to that of the replicas which nobody hears, and of those which do not work.
func (f *fencer) count(cfg *Config, now time.Duration, heard, working Set, governed bool) {
	passed := min(now-f.counted, cfg.Suspect)
	f.counted = now
	add := func(to *time.Duration, ended bool) {
		if ended {
			*to = 0
		} else if governed {
			*to += passed
		}
	}
	for i := range cfg.Replicas {
		add(&f.away[i], heard.Has(i))
		add(&f.useless[i], working.Has(i))
	}
}

// lame returns the live replicas that store nothing, whatever their beats say: the disk has stalled, or the log stands still
// behind the commit point while no sound path leads to it from this replica, directly or through another. A path that is only
// not stalled is not sound, since each new connection passes small messages until its first large one.
func (f *fencer) lame(cfg *Config, peers *peerTable, live Set, commit Op) Set {
	fedBy := func(i int, sources Set) bool { return Set(peers[i].Hears&^peers[i].Doubts)&sources != 0 }
	self := Set(1) << cfg.Index
	sources := self | live&setOf(cfg.Replicas, func(i int) bool { return fedBy(i, self) })
	return live & setOf(cfg.Replicas, func(i int) bool {
		head, before := peers[i].Head.Op, f.heads[i]
		f.heads[i] = head
		return peers[i].Stalled || head == before && head < commit && !fedBy(i, sources)
	})
}

// overdue returns the replicas that a primary should fence now. Its backers, which include itself, must remain a quorum.
// One whose own paths are unsteady may be the reason why others store nothing, so it fences only those that nobody hears.
// It takes up to steadyAfter to learn that about itself.
func (f *fencer) overdue(cfg *Config, fenced, backers Set, unsteady bool) Set {
	awayFor := func(d time.Duration) Set { return setOf(cfg.Replicas, func(i int) bool { return f.useless[i] >= d }) }
	silent := awayFor(cfg.FenceAfter)
	if cfg.Replicas-(silent|fenced).Len() > cfg.quorum() {
		silent = awayFor(spareFactor * cfg.FenceAfter)
	}
	if (backers &^ silent).Len() < cfg.quorum() {
		return 0
	}
	toBlame := setOf(cfg.Replicas, func(i int) bool { return f.away[i] >= cfg.FenceAfter || !unsteady && f.useless[i] >= steadyAfter })
	return silent & toBlame &^ fenced
}

// heed reports whether a replica's own place in a roster is a fence that is new to it. Its run must then take a new boot id.
// Under the old one an earlier entry may make it a member, and it would acknowledge its own readmission.
func (f *fencer) heed(own Incarnation) bool {
	if !own.isFence() || own.Since == f.heeded {
		return false
	}
	f.heeded = own.Since
	return true
}

// isFence reports whether the log has decided that no run of the replica counts. A cold start that goes without it does so too.
func (run Incarnation) isFence() bool { return run.Boot == 0 && run.Since != Stamp{} }

// fenced returns the replicas of which the roster admits no run.
func (r *Roster) fenced() Set { return setOf(MaxReplicas, func(i int) bool { return r[i].isFence() }) }

// excusable returns the replicas whose fences are committed, if the log is so through an op.
func (r *Roster) excusable(commit Op) Set {
	return setOf(MaxReplicas, func(i int) bool { return r[i].isFence() && r[i].Since.Op <= commit })
}

// shutsOut reports whether the roster has a fence against a replica of which that one's own roster knows nothing.
func (r *Roster) shutsOut(i int, own *Roster) bool {
	return r[i].isFence() && own[i].Since.Before(r[i].Since)
}

// allowsFences reports whether every replica that may read this entry knows of fences.
func (h *Header) allowsFences() bool { return wire.Format(h.Format).Has(rule.Fences) }

// watchFences has a primary fence the replicas that have long been useless, and excuse them once that is committed.
func (r *Replica) watchFences() {
	heard, live := Set(1)<<r.cfg.Index, setOf(r.cfg.Replicas, r.live)
	for i := range r.cfg.Replicas {
		if live.Has(i) {
			heard |= 1<<i | Set(r.peers[i].Hears)
		}
	}
	r.fencer.count(&r.cfg, r.now, heard, heard&^r.fencer.lame(&r.cfg, &r.peers, live, r.commit), r.hasPrimary())
	if r.mode != leading || !r.log.header(r.commit).allowsFences() {
		return
	}
	if r.waitsBehindFence() {
		r.stand(true)
		return
	}
	p := &r.primary
	backers := setOf(r.cfg.Replicas, func(i int) bool { return i == r.cfg.Index || r.backs(i) && r.peers[i].Member })
	overdue, excused := r.fencer.overdue(&r.cfg, p.roster.fenced(), backers, r.unsteady()), p.excused|p.roster.excusable(r.commit)
	if overdue == 0 && excused == p.excused || !r.CanPropose() {
		return
	}
	for _, i := range overdue.List() {
		p.roster[i], p.acked[i] = Incarnation{Since: Stamp{r.meta.View, r.log.head().Op + 1}}, 0
		r.counts.Fences++
	}
	p.excused = excused
	r.proposeRoster(0, 0)
}

// waitsBehindFence reports whether a primary can commit nothing, and only a cold start would let a fenced replica that is back help.
// Its readmission needs all of the old quorum, of which one may have a full disk, or the whole log to copy.
func (r *Replica) waitsBehindFence() bool {
	if !r.log.header(r.commit).Fenced && !r.log.head().Fenced || r.age(r.commit+1) < r.cfg.FenceAfter+r.tempo().commitTime() || !r.HasApplied() {
		return false
	}
	absent := r.absence().all
	present := setOf(r.cfg.Replicas, func(i int) bool { return i == r.cfg.Index || r.inTouch(i) && !r.peers[i].Stalled }) &^ absent
	shutOut := setOf(r.cfg.Replicas, func(i int) bool {
		run := &r.primary.roster[i]
		return run.isFence() || !run.Cold && run.Since.Op > r.commit
	})
	_, _, damaged := r.electorate()
	return (present|absent).Len() == r.cfg.Replicas && present&shutOut != 0 && damaged < r.cfg.quorum()
}
