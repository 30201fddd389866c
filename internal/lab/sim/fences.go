package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The default delay of a fence outlasts most runs. In a run with fences it is so short that ordinary faults cause them too.
func (p *plan) hastenFences(r *rand.Rand) { p.VSR.FenceAfter = pick(r, 60*ms, 160*ms, 400*ms) }

// resumeLimit is how long a group that may resume without its excused replicas can take to commit, once all other faults have ended.
const resumeLimit = 10 * time.Second

// loseSite takes a minority of the replicas away. They lose power, or run on out of reach. It returns them, and what brings them back.
func (w *World) loseSite() (site []*machine, back func()) {
	for _, i := range w.rand.Perm(len(w.machines))[:pick(w.rand, 1, len(w.machines)/2, len(w.machines)/2)] {
		site = append(site, w.machines[i])
	}
	return site, w.lose(w.chance(0.5), site...)
}

func (w *World) lose(runsOn bool, site ...*machine) (back func()) {
	for _, m := range site {
		w.logf("replica %d is lost, and runs on: %v", m.index, runsOn)
		if m.lost = true; !runsOn {
			m.crash(true)
		}
	}
	return func() {
		for _, m := range site {
			w.logf("replica %d is back", m.index)
			m.lost = false
			m.start()
		}
	}
}

func (w *World) lacksSite() bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.lost })
}

// loseSitesOften aims restarts and old disks at the time of a fence, and at that of its end.
func (w *World) loseSitesOften() {
	if w.plan.VSR.FenceAfter == 0 {
		return
	}
	w.self.after(w.upTo(w.plan.Length/3), func() {
		if w.healed || w.lacksSite() {
			return
		}
		if w.settingUp && w.now > healLimit/2 { // which waits for a commit, and so for a pause in the faults
			w.loseSitesOften()
			return
		}
		w.count("fence: site lost", 1)
		site, back := w.loseSite()
		away := 2*w.plan.VSR.FenceAfter + w.upTo(1500*ms)
		w.self.after(w.upTo(away), func() { w.keepCopies(w.machines...) })
		w.self.after(w.upTo(away), func() { w.restartOthers(site) })
		w.self.after(away, func() {
			w.keepCopies(w.machines...)
			if back(); w.chance(0.3) {
				w.crashAll() // so that a cold start takes them back
			}
			w.self.after(w.upTo(600*ms), func() { w.loseAgain(site) })
		})
	})
}

// loseAgain takes a site away soon after its return, while other disks go back to the time of its fence.
func (w *World) loseAgain(site []*machine) {
	if w.healed || w.lacksSite() || w.chance(0.3) {
		w.loseSitesOften()
		return
	}
	back := w.lose(w.chance(0.5), site...)
	w.restartOthers(site)
	w.self.after(w.upTo(time.Second), func() {
		back()
		w.loseSitesOften()
	})
}

// restartOthers restarts one of the replicas outside a site, or all of them, with as many bad disks as P9 allows or fewer.
func (w *World) restartOthers(site []*machine) {
	all, harm := w.chance(0.6), pick(w.rand, nil, w.rollBack, w.rollBack, w.wipe)
	for _, i := range w.rand.Perm(len(w.machines)) {
		m := w.machines[i]
		if slices.Contains(site, m) {
			continue
		}
		if harm != nil && w.condemn(m) {
			w.bounce(m, harm)
		} else {
			w.bounce(m, func(*machine) {})
		}
		if !all {
			return
		}
	}
}

// lostSiteForGood loses a site among the other faults. Afterwards the group must commit: by itself if the site is excused, and
// else by the remedy that an operator is told. It must soon excuse the site, and must then resume through restarts and bad disks.
func lostSiteForGood(w *World, _ *rand.Rand) (check func()) {
	if w.resizes || len(w.moves) > 0 || w.lacksSite() {
		return nil
	}
	site, back := w.loseSite()
	return func() {
		defer back()
		w.runFor(4 * time.Second) // by when the other faults have been undone
		if !w.othersCanWrite(site) {
			return
		}
		if w.excuses(site) {
			w.requireCommit("its log excuses the lost site")
			w.count("enduring: resumed with an excuse from among the faults", 1)
		} else if !w.commitsWithin(time.Second) && !w.resumesWithout(site) {
			return
		}
		w.await(6*w.plan.VSR.FenceAfter+resumeLimit, func() string {
			if w.excuses(site) {
				return ""
			}
			return "the group works, and does not excuse the lost site"
		})
		w.keepCopies(w.machines...)
		w.requireCommit("it has excused the lost site")
		w.restartOthers(site)
		if w.runFor(1500 * ms); w.othersCanWrite(site) {
			w.requireCommit("replicas have restarted, and the lost site is excused")
			w.count("enduring: resumed beside a lost site", 1)
		}
	}
}

// resumesWithout is for a group that stopped before it had excused a site. It must resume by itself, or by a start
// without that site. It returns false if more disks are bad than P9 allows for that.
func (w *World) resumesWithout(site []*machine) bool {
	var gone [vsr.MaxReplicas]bool
	var named vsr.Set
	for _, m := range site {
		if gone[m.index], named = true, named|1<<m.index; !w.condemn(m) {
			return false
		}
		m.rotten = !m.dead
	}
	var refusal error
	for end := w.now + resumeLimit; !w.commitsWithin(200 * ms); {
		remedy := w.remedy()
		if w.now > end {
			w.failf("no progress in %v: the group lacks a site, and its remedy is %+v, to which it says: %v", resumeLimit, remedy, refusal)
		}
		if remedy.Step == vsr.StartWithout && remedy.Replicas == named {
			refusal = w.giveLeave(gone)
			w.count("enduring: started without a lost site", 1)
		}
	}
	return true
}

// othersCanWrite reports whether the replicas outside a site are in format 7, and have disks that may be written to.
// One that is full or an unconfirmed copy needs an operator.
func (w *World) othersCanWrite(site []*machine) bool {
	return wire.Format(w.oracle.last.Format).Has(rule.Fences) && len(w.moves) == 0 && !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return !slices.Contains(site, m) && (m.dead || m.lost || m.onCopy || m.node.Status().DiskFull)
	})
}

// excuses reports whether the last committed entry excuses a site, no later one has admitted it, and no other replica has since voted to.
func (w *World) excuses(site []*machine) bool {
	h := &w.oracle.fenceHistory
	return !slices.ContainsFunc(site, func(lost *machine) bool {
		recalled := slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.lost && m.savedRecalls[lost.index] > h.last.View })
		return recalled || !h.last.Excused.Has(lost.index) || h.last.Stamp().Before(h.admittedLast[lost.index])
	})
}

func (w *World) requireCommit(though string) {
	if !w.commitsWithin(resumeLimit) {
		w.failf("no progress in %v: the group commits nothing, though %s", resumeLimit, though)
	}
}

// commitsWithin keeps offering the primary a command that does nothing, until one is committed.
func (w *World) commitsWithin(d time.Duration) (committed bool) {
	for end := w.now + d; !committed && w.now < end; w.runFor(50 * ms) {
		if m := w.primary(); m != nil {
			m.run(func() {
				m.node.Commit(broker.AppendEndSession(nil, "nobody at all", 0), 1, func(commit wire.Commit, _ error) { committed = committed || commit != 0 })
			})
		}
	}
	return committed
}

// fencing is what a machine has to do with fences.
type fencing struct {
	lost         bool // it does not start, and no replica hears it or is heard by it
	savedRecalls vsr.Recalls
	// mayKeepDisk says that a cold start has rightly gone ahead beside its borrowed disk, since another such disk is an excused replica's.
	mayKeepDisk bool
}
