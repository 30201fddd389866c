package uplink

import (
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrWrongSize stops an edge that could not reach every primary.
var ErrWrongSize = errors.New("this edge's node.toml has the wrong number of replicas")

// NoReplica stands for the primary while there is none.
const NoReplica = -1

const (
	// SilentAfter is how long without a State makes a replica unfit for reads,
	// and the edge unready if it is the primary.
	SilentAfter = 500 * time.Millisecond
	// doubtAfter is how long an edge goes without a primary before it asks
	// whether that is its own fault. It is longer than a failover.
	doubtAfter = time.Second
)

// A replica is what the edge last heard on one link. It is zero while the link
// is down.
type replica struct {
	wire.State
	heard time.Duration
	// leaderless is when it last had no working primary, or else was first heard.
	leaderless time.Duration
	up         bool
	copier     copier
}

func (r *replica) serves(now time.Duration) bool { return r.Serving && now-r.heard < SilentAfter }

// cluster is the edge's picture of the replicas.
type cluster struct {
	replicas []replica
	primary  int    // where batches go, or NoReplica
	view     uint64 // of that primary
	// primaryHeard is when any primary last sent its State.
	primaryHeard time.Duration
	// behind says that a working quorum lacks what the edge has heard of, since behindSince.
	behind      bool
	behindSince time.Duration

	format   wire.Format // the highest heard of
	commit   wire.Commit // the highest heard of
	informed wire.Commit // see Heard
	clock    clock
	lease    uint32
	full     bool
}

func (u *Uplink) state(now time.Duration, from int, m *wire.State) {
	cl := &u.cluster
	r := &cl.replicas[from]
	if m.Format == wire.OldestFormat-1 { // a replica of 0.7.0 serves such a log, and this edge waits for its switch
		m.Serving, m.Primary, m.Clock = false, false, 0
	}
	if !r.up || m.Leaderless || !m.Serving {
		r.leaderless = now
	}
	r.State, r.heard, r.up = *m, now, true
	cl.informed = max(cl.informed, m.Commit)
	cl.format = max(cl.format, m.Format)
	if m.Serving && m.Commit >= cl.commit {
		cl.commit, cl.lease = m.Commit, m.Lease
	}
	u.noticeGoingBack(now)
	u.followPrimary()
	cl.clock.take(now, m, from == cl.primary)
	if from == cl.primary {
		cl.primaryHeard, cl.full, cl.lease = now, m.Full, m.Lease
		u.clients.PrimaryHeard(now, m)
	}
}

// Heard returns a commit number through which the edge knows every revocation,
// since a replica sends them before each State.
func (u *Uplink) Heard() wire.Commit { return u.cluster.informed }

// followPrimary turns to the replica that claims the highest view. A deposed
// primary that has yet to find out is not followed again.
func (u *Uplink) followPrimary() {
	cl := &u.cluster
	primary, view := NoReplica, cl.view
	for i := range cl.replicas {
		if r := &cl.replicas[i]; r.Primary && r.View >= view {
			primary, view = i, r.View
		}
	}
	if primary != cl.primary || view != cl.view {
		cl.primary, cl.view = primary, view
		u.stats.Resubmitted += uint64(u.batches.inFlight)
		u.batches.rewind()
		if primary != NoReplica {
			u.paths.primary = primary
		}
		if u.Summoner != nil && primary != NoReplica {
			u.Summoner.SummonsMissed()
		}
	}
}

// Commit returns the highest commit number heard of, which is 0 until a serving
// replica has been heard.
func (u *Uplink) Commit() wire.Commit { return u.cluster.commit }

// Format returns the highest cluster format heard of, unless the replicas have gone back.
func (u *Uplink) Format() wire.Format { return u.cluster.format }

// ReadyFor returns the newest format that the group has, or that its primary says it is ready for.
func (u *Uplink) ReadyFor(now time.Duration) wire.Format {
	cl := &u.cluster
	if cl.primary == NoReplica || !cl.replicas[cl.primary].isHeard(now) {
		return cl.format
	}
	return max(cl.format, cl.replicas[cl.primary].Ready)
}

// Lease returns the cluster's lease, in milliseconds.
func (u *Uplink) Lease() uint32 { return u.cluster.lease }

// Full reports whether the cluster's disk budget is nearly used up.
func (u *Uplink) Full() bool { return u.cluster.full }

// HasDueWills reports whether the primary has last said wire.State.Wills.
func (u *Uplink) HasDueWills() bool {
	return u.cluster.primary != NoReplica && u.cluster.replicas[u.cluster.primary].Wills
}

// HasExpiredMQTT reports whether the primary has last said wire.State.Expired.
func (u *Uplink) HasExpiredMQTT() bool {
	return u.cluster.primary != NoReplica && u.cluster.replicas[u.cluster.primary].Expired
}

// An Outlook says whether clients would be better off at another edge.
type Outlook uint8

// The outlooks.
const (
	// AsGood: this edge hears the primary, or a majority says that there is none.
	AsGood Outlook = iota + 1
	// Slower: its batches reach the primary late, and another edge's do not. It does all
	// that it is asked to, since a client may have no other edge, but encourages nobody to wait.
	Slower
	// Worse: replicas follow a primary that this edge does not hear, or that its batches do not reach.
	Worse
	// Unsure: it hears only a minority, or none. The others may be down, or out of its reach.
	Unsure
)

// Outlook also returns how long no primary has been heard.
func (u *Uplink) Outlook(now time.Duration) (_ Outlook, silence time.Duration) {
	cl := &u.cluster
	silence = now - cl.primaryHeard
	switch outdone := u.HasBetterRival(); {
	case outdone && (silence > doubtAfter || u.paths.stuck(now)):
		return Worse, silence
	case outdone:
		return Slower, silence
	}
	if silence <= doubtAfter {
		return AsGood, silence
	}
	for i := range cl.replicas {
		// The wait lets a new primary begin to speak.
		if r := &cl.replicas[i]; r.isHeard(now) && now-r.leaderless > doubtAfter {
			return Worse, silence
		}
	}
	if cl.heard(now) > len(cl.replicas)/2 {
		return AsGood, silence
	}
	return Unsure, silence
}

// Outdone reports whether another edge is known to do better. That replicas follow a primary does not show that any edge reaches it.
func (u *Uplink) Outdone(now time.Duration) bool {
	outlook, _ := u.Outlook(now)
	return u.HasBetterRival() || outlook == Worse && u.paths.rival.soundSince(u.cluster.primaryHeard+doubtAfter+TestEvery)
}

// InTouch reports whether a request is worth taking: this edge reaches a primary, or hears from a majority that has none.
func (u *Uplink) InTouch(now time.Duration) bool {
	cl := &u.cluster
	outlook, silence := u.Outlook(now)
	return (outlook == AsGood || outlook == Slower) && (silence < SilentAfter || cl.heard(now) > len(cl.replicas)/2)
}

func (cl *cluster) heard(now time.Duration) (replicas int) {
	for i := range cl.replicas {
		if cl.replicas[i].isHeard(now) {
			replicas++
		}
	}
	return replicas
}

func (r *replica) isHeard(now time.Duration) bool { return r.up && now-r.heard < SilentAfter }

// Ready returns an error unless the edge hears from a primary, and its batches get there.
func (u *Uplink) Ready(now time.Duration) error {
	cl := &u.cluster
	if u.HasBetterRival() || cl.primary != NoReplica && u.paths.stuck(now) {
		return fmt.Errorf("this edge's path to replica %d, the primary, has delayed its writes by over %v: it may lose packets, or only large ones", u.paths.primary, lateAfter)
	}
	if cl.primary != NoReplica && now-cl.primaryHeard < SilentAfter && cl.commit != 0 {
		return nil
	}
	return fmt.Errorf("no primary: this edge hears from %d of %d replicas", cl.heard(now), len(cl.replicas))
}
