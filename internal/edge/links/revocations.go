package links

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A group that was down lacks the revocations that were made meanwhile, until another group answers it.
// So an edge refuses a client that any group has revoked, and asks every group before it serves the first.

// KeepRevocations, if it is called before Run, has keep told of the revocations that this group sends while there are other groups.
func (s *Links) KeepRevocations(keep func([]wire.Revocation)) { s.keep = keep }

// spreadRevocations gives the body of a Revoked frame to the other groups' cores. No hub may be locked.
func (s *Links) spreadRevocations(body []byte) error {
	var m wire.Revoked
	if err := m.Decode(body); err != nil || len(m.List) == 0 {
		return err
	}
	s.poll.extend(time.Now())
	if s.keep != nil && len(s.Groups()) > 1 {
		s.keep(m.List)
	}
	for _, other := range s.Groups() {
		if other != s {
			other.hub.Core.RevokedElsewhere(other.hub.Lock(), m.List)
			other.hub.Unlock()
		}
	}
	return nil
}

// othersPolled reports whether the edge has the revocations of every other group that it can reach.
// Once it has, a group that a split adds later holds up nobody.
func (s *Links) othersPolled(now time.Time) bool {
	if !s.polled.Load() && !slices.ContainsFunc(s.Groups(), func(other *Links) bool { return other != s && !other.poll.over(now, other.Count()) }) {
		s.polled.Store(true)
	}
	return s.polled.Load()
}

// A firstPoll is an edge's first attempt to get one group's revocations. It is safe for concurrent use.
type firstPoll struct {
	mu           sync.Mutex
	told, failed uint // a bit for each replica
	deadline     time.Time
}

// extend starts the poll, or notes that revocations are still arriving.
func (p *firstPoll) extend(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deadline = now.Add(dialTimeout)
}

// noteState notes a replica's State, which follows all its revocations.
func (p *firstPoll) noteState(replica int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.told |= 1 << replica
}

// noteFailure notes that the link to a replica has ended, or could not be made.
func (p *firstPoll) noteFailure(replica int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failed |= 1 << replica
}

// over reports whether a majority has answered, or the rest cannot be reached.
func (p *firstPoll) over(now time.Time, replicas int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return bits.OnesCount(p.told) > replicas/2 || bits.OnesCount(p.told|p.failed) >= replicas || now.After(p.deadline)
}
