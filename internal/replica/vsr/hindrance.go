package vsr

import "time"

// Beats show that a backup follows, and not that it stores entries: its disk may have stalled, or its
// path may lose large packets. A primary that is also cut off from others then keeps its place and
// commits nothing, since those are too few to elect another. So it judges its quorum by the work.

const (
	// hinderedTimeouts is how long a quorum may store nothing, beyond twice the time that it usually needs.
	hinderedTimeouts = 8
	// A primary that is hindered again within hindranceMemory waits twice as long, since all may be that slow.
	hindranceMemory = time.Minute
	// longestHindrance ends that doubling. It is about what the largest entry needs at 1 Mbit/s.
	longestHindrance = 20 * time.Second
)

// A hindrance is the last time that this replica resigned because its quorum stored nothing.
type hindrance struct{ at, waited time.Duration }

// watchWork makes a primary resign if its quorum has stopped storing entries, and another could have a better one.
func (r *Replica) watchWork() {
	if r.mode != leading {
		return
	}
	p := &r.primary
	if stored := r.quorumStored(); stored != p.stored || r.InFlight() == 0 || !r.anotherReachesMore() {
		p.stored, p.worked = stored, r.now
		return
	}
	patience := hinderedTimeouts*r.cfg.Suspect + 2*(r.pulse.slack+r.commitTime()+p.transit)
	if p.worked-r.hindrance.at < hindranceMemory {
		patience = max(patience, min(2*r.hindrance.waited, longestHindrance))
	}
	if r.now-p.worked > patience {
		r.hindrance = hindrance{r.now, patience}
		r.abdicate()
	}
}

// anotherReachesMore reports whether this primary has no follower to spare, while a replica
// that it is cut off from could help to elect a successor.
func (r *Replica) anotherReachesMore() bool {
	voters := r.count(r.mayVote)
	if r.able() {
		voters++
	}
	followers := r.count(func(i int) bool { return r.backs(i) && !r.peers[i].Stalled })
	cutOff := r.count(func(i int) bool { return r.mayVote(i) && !r.backs(i) })
	return followers < r.cfg.quorum() && cutOff > 0 && voters >= r.cfg.quorum()
}

// mayVote reports whether a peer could take part in an election at once. For one that
// this replica does not hear, it goes by the word of the backups that could lead.
func (r *Replica) mayVote(i int) bool {
	if r.live(i) {
		return r.peers[i].Member && r.peers[i].Able
	}
	return i != r.cfg.Index && r.count(func(j int) bool { return r.readyToLead(j) && r.peers[j].Hears&(1<<i) != 0 }) > 0
}
