package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// clockSpan is how long a reading of a peer's clock counts, at least.
const clockSpan = 5 * time.Second

// A peerClock is how far a peer's wall clock is ahead of this node's monotonic
// one. Delay on the way only lowers a reading, so the highest of the present
// span and the one before is the best.
type peerClock struct {
	offset, before time.Duration
	began          time.Duration // of the present span
	known          bool
}

// PeerClock takes a reading of a peer's wall clock.
func (n *Node) PeerClock(peer int, wall time.Time) {
	c, now := &n.clocks[peer], n.host.Now()
	switch offset := time.Duration(wall.UnixNano()) - now; {
	case !c.known:
		*c = peerClock{offset: offset, before: offset, began: now, known: true}
	case now-c.began >= clockSpan:
		c.offset, c.before, c.began = offset, c.offset, now
	default:
		c.offset = max(c.offset, offset)
	}
}

// Clock returns the cluster's time: the median of the wall clocks of this node
// and of the peers that it has heard from. Entries carry it and it never falls in
// the log, so one machine's wrong clock must not be able to set it.
func (n *Node) Clock() time.Time {
	now := n.host.Now()
	var buffer [vsr.MaxReplicas + 1]time.Duration
	offsets := append(buffer[:0], time.Duration(n.config.Wall().UnixNano())-now)
	for _, c := range n.clocks {
		if c.known {
			offsets = append(offsets, max(c.offset, c.before))
		}
	}
	slices.Sort(offsets)
	return time.Unix(0, int64(now+offsets[(len(offsets)-1)/2]))
}

func (n *Node) clockMillis() uint64 { return uint64(max(0, n.Clock().UnixMilli())) }

// quorumSeen is how recently an entry must have been applied for the next one to
// be expected to commit at once.
const quorumSeen = 5 * time.Millisecond

// mayStamp reports whether a proposal may be given its time now. Deadlines are
// judged by that time, so it must not be set while the quorum may be gone: the
// entry would then commit whenever the cluster came back, and still look punctual.
func (t *term) mayStamp(p *proposal, now time.Duration) bool {
	return now-t.delivered <= quorumSeen || !slices.ContainsFunc(p.senders, func(s sender) bool { return s.deadlines })
}
