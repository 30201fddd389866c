package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A cold start needs every replica that may hold a committed entry which the others lack. So while a group has a quorum,
// its primary fences the replicas that have long done no work (work.go), and a later cold start need not wait for those:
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
	// atoned is the part of each replica's idle time for which it has already been fenced. That leaves a readmitted one the time to rejoin.
	atoned [MaxReplicas]time.Duration
	heeded Stamp // the last fence against this replica for which it has drawn a new boot id
}

// atone follows the clock.
func (f *fencer) atone(c *workClock, fenced Set) {
	for i, idle := range c.idle {
		if fenced.Has(i) || idle < f.atoned[i] {
			f.atoned[i] = idle
		}
	}
}

// overdue returns the replicas that a primary should fence now. Its backers that work must remain a quorum.
func (f *fencer) overdue(cfg *Config, c *workClock, fenced, backers Set) Set {
	idleFor := func(d time.Duration) Set {
		return setOf(cfg.Replicas, func(i int) bool { return c.idle[i]-f.atoned[i] >= d })
	}
	idle := idleFor(cfg.FenceAfter)
	if cfg.Replicas-(idle|fenced).Len() > cfg.quorum() {
		idle = idleFor(spareFactor * cfg.FenceAfter)
	}
	if (backers &^ idle).Len() < cfg.quorum() {
		return 0
	}
	// The primary may be why one that is heard stores nothing. It takes up to steadyAfter to learn that, and then hands over.
	return idle &^ fenced & (idleFor(steadyAfter) | setOf(cfg.Replicas, func(i int) bool { return c.away[i] >= cfg.FenceAfter }))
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

// watchFences has a primary fence the replicas that have long been idle, and excuse them once that is committed.
func (r *Replica) watchFences() {
	roster := r.logRoster()
	r.fencer.atone(&r.work, roster.fenced())
	if r.mode != leading || !r.log.header(r.commit).allowsFences() {
		return
	}
	if r.needsColdStart() {
		r.stand(true)
		return
	}
	p, backers := &r.primary, r.workingBackers()
	idle, excused := r.fencer.overdue(&r.cfg, &r.work, p.roster.fenced(), backers), p.excused|p.roster.excusable(r.commit)
	overdue := idle | p.dismissed(r.now)&^p.roster.fenced()
	if (backers &^ overdue).Len() < r.cfg.quorum() {
		overdue = idle
	}
	if r.commit < p.trial || overdue != 0 && (r.storers(p.trial)&^overdue).Len() < r.cfg.quorum() || !r.CanPropose() {
		return
	}
	// An idle disk has given no proof lately, and a fence that cannot commit shuts out replicas that may soon be needed. So one entry goes ahead of it.
	tried := p.trial != 0
	if p.trial = 0; overdue == 0 && excused == p.excused {
		return
	} else if overdue != 0 && !tried {
		p.trial, overdue = r.log.head().Op+1, 0
	}
	for _, i := range overdue.List() {
		p.roster[i], p.acked[i] = Incarnation{Since: Stamp{r.meta.View, r.log.head().Op + 1}}, 0
	}
	r.counts.Fences += uint64((overdue & idle).Len())
	p.excused = excused
	r.proposeRoster(0, 0)
}

// A readmission is a fenced replica's wish to rejoin, which it repeats at each of the primary's beats.
type readmission struct {
	trial Op // the entry that goes ahead of the one that admits it
	asked time.Duration
}

// mayReadmit is asked at each such request. An admission ends the excuse even if it cannot commit. The replica may then count
// as an empty disk, and another may have given up what it cannot read. So here too, one entry first tries the others' disks.
func (r *Replica) mayReadmit(i int) bool {
	if r.primary.dismissed(r.now).Has(i) || r.workingBackers().Len() < r.cfg.quorum() {
		return false
	}
	wish := &r.primary.returns[i]
	if wish.trial <= r.commit && (wish.trial == 0 || r.now-wish.asked > latelyTimeouts*r.timeout()) {
		wish.trial = r.log.head().Op + 1
		r.proposeRoster(0, 0)
	}
	if wish.asked = r.now; r.commit < wish.trial {
		return false
	}
	*wish = readmission{}
	return true
}

// storers returns the replicas that have a primary's log on disk through an op.
func (r *Replica) storers(op Op) Set {
	return setOf(r.cfg.Replicas, func(i int) bool { return r.primary.acked[i] >= op || i == r.cfg.Index && r.writer.synced >= op })
}

// needsColdStart reports whether a primary can commit nothing, and only a cold start would let a replica help that awaits admission.
// Its admission needs a quorum of the others, of which one may have a full disk, or get no entries, or have the whole log to copy.
func (r *Replica) needsColdStart() bool {
	if !r.stuck() || !r.HasApplied() || r.diskStalled() || !r.hasNewestLog() {
		return false
	}
	absent := r.absence().all
	awaitsAdmission := setOf(r.cfg.Replicas, func(i int) bool {
		run := &r.primary.roster[i]
		return run.Boot != r.bootOf(i) || !run.Cold && run.Since.Op > r.commit
	})
	_, _, damaged := r.electorate()
	return !absent.Has(r.cfg.Index) && r.nonVoters()&^absent == 0 && awaitsAdmission&^absent != 0 && damaged < r.cfg.quorum()
}
