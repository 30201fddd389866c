package vsr

import "time"

// Beats are small and have a connection of their own, so they pass where entries do not: a path may lose
// its large packets, or so many of all sizes that TCP keeps stalling. So each path is judged by what it
// delivers on ChannelLog, where Probes keep it from ever being idle.
//
// A replica is hindered if it could not get an entry stored by a quorum, over paths that work both ways.
// While some peer is not hindered, it is not able: it hands over, is nobody's heir, and stands last.
// That changes no vote, and where all are hindered it changes nothing.

const (
	// A probe is sent in each Config.Suspect. A path has stalled when it has brought no beat for
	// as long as a primary may be silent, or nothing on ChannelLog for missedProbes more.
	missedProbes = 3
	// A path that has stalled is in doubt until it has delivered for firstDoubt. Each relapse within relapseMemory
	// multiplies that by relapseFactor, up to longestDoubt. So one hiccup deposes nobody, and a lossy path stays in doubt.
	firstDoubt    = 125 * time.Millisecond
	relapseFactor = 4
	longestDoubt  = 8 * time.Second
	relapseMemory = 30 * time.Second
	// A doubt outlasts its cause. So where all paths are in doubt, those are better that have worked both ways for steadyAfter.
	steadyAfter = time.Second
)

// A path is what this replica has seen of the way by which one run of a peer sends it entries.
type path struct {
	boot      uint64
	delivered time.Duration // when something last came
	stalled   bool
	stalledAt time.Duration // when it last was
	doubt     time.Duration // for how long after that it is in doubt; 0 if it never stalled
	steadyAt  time.Duration // steadyAfter after it, or the way back, was last seen to be stalled
}

func (p *path) judge(now time.Duration, stalled bool) {
	switch {
	case !stalled || p.stalled:
	case now-p.stalledAt < relapseMemory:
		p.doubt = min(max(relapseFactor*p.doubt, firstDoubt), longestDoubt)
	default:
		p.doubt = firstDoubt
	}
	if p.stalled = stalled; stalled {
		p.stalledAt = now
	}
}

func (p *path) inDoubt(now time.Duration) bool { return now-p.stalledAt < p.doubt }

func (p *path) steady(now time.Duration) bool { return now >= p.steadyAt }

// paths are the ways from all peers.
type paths struct {
	from     [MaxReplicas]path
	probeDue time.Duration
}

// forgive takes no account of a time in which this process did not run.
func (ps *paths) forgive(gap, now time.Duration) {
	for i := range ps.from {
		if p := &ps.from[i]; !p.stalled && p.delivered < now {
			p.delivered = min(now, p.delivered+gap)
		}
	}
}

func (ps *paths) deliver(from int, now time.Duration) {
	ps.from[from].delivered = max(ps.from[from].delivered, now)
}

// doubts returns Beat.Doubts.
func (ps *paths) doubts(now time.Duration) (bits uint64) {
	for i := range ps.from {
		if ps.from[i].inDoubt(now) {
			bits |= 1 << i
		}
	}
	return bits
}

// watchPaths judges the paths from the peers, and probes those to them. A peer that sends no probes is judged by its beats alone.
func (r *Replica) watchPaths() {
	due := r.now >= r.paths.probeDue
	if due {
		r.paths.probeDue = r.now + r.cfg.Suspect
	}
	for i := range r.cfg.Replicas {
		peer, path := &r.peers[i], &r.paths.from[i]
		patience := missedProbes*r.cfg.Suspect + r.silence() + 2*peer.distance(&r.cfg)
		if peer.Boot != path.boot {
			path.begin(peer.Boot, r.now+patience) // its connections may still be opening
		}
		if !peer.Probes {
			continue
		}
		path.judge(r.now, r.now-path.delivered > patience || r.now-peer.heard > r.silence()+peer.distance(&r.cfg))
		if path.stalled || peer.Doubts&^peer.Hears&(1<<r.cfg.Index) != 0 {
			path.steadyAt = r.now + steadyAfter
		}
		if due && r.live(i) {
			r.host.Send(i, &Probe{})
		}
	}
}

// begin forgets the path's past, and expects nothing of it before a time.
func (p *path) begin(boot uint64, from time.Duration) { *p = path{boot: boot, delivered: from} }

// hindered reports whether fewer than a quorum would store this replica's entries without delay.
func (r *Replica) hindered() bool {
	return r.lacksQuorum(func(i int) bool { return !r.paths.from[i].inDoubt(r.now) && r.peers[i].Doubts&(1<<r.cfg.Index) == 0 })
}

// blocked is hindered, without regard to the paths' past.
func (r *Replica) blocked() bool { return r.lacksQuorum(func(int) bool { return true }) }

// lacksQuorum counts the replicas that could store an entry just now, and whose paths pass a further test.
func (r *Replica) lacksQuorum(trusted func(peer int) bool) bool {
	return r.cfg.count(func(i int) bool {
		if i == r.cfg.Index {
			return !r.diskStalled()
		}
		p := &r.peers[i]
		return r.isLiveMember(i) && !p.Stalled && !r.paths.from[i].stalled && p.Hears&(1<<r.cfg.Index) != 0 && trusted(i)
	}) < r.cfg.quorum()
}

// unsteady reports whether this replica has steady paths to less than a quorum.
func (r *Replica) unsteady() bool {
	return r.cfg.count(func(i int) bool { return r.paths.from[i].steady(r.now) }) < r.cfg.quorum()
}

// outreached reports whether a peer that could lead has better paths than this replica. One hiccup deposes
// no primary, but others go first in the election that it brings. A peer that is able, and not Unhindered,
// has passed one of the two tests, or has heard of nobody better.
func (r *Replica) outreached() bool {
	hindered, unsteady := r.hindered(), r.unsteady()
	if !hindered && (!unsteady || r.mode == leading) {
		return false
	}
	return r.cfg.count(func(i int) bool {
		return r.isLiveMember(i) && r.peers[i].Able && (r.peers[i].Unhindered || hindered && unsteady)
	}) > 0
}
