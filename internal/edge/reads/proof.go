package reads

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A barrier is a command that does nothing, and that a quorum must confirm. Its
// commit number is at or above every write that was acknowledged, at any edge,
// before it was sent. A reader has caught up only at the number of a barrier
// that was sent after its connection's first read, and at most MaxStale before
// it reached the end of the log and had an answer due. All readers share the
// barriers, of which one is under way at a time.
const (
	// MaxStale is how old the proof behind "caught up" may be.
	MaxStale = 500 * time.Millisecond
	// refreshAfter is the age at which a proof that is in use is renewed.
	refreshAfter = MaxStale / 2
	// barrierPause follows a barrier that the cluster had no room for.
	barrierPause = 100 * time.Millisecond
	// quorumWait is how long a reader that names a replica waits for its client's barrier.
	quorumWait = time.Second
)

type proof struct {
	asked    uint64 // barriers so far
	askedAt  time.Duration
	knew     wire.Commit // the highest number that the edge had heard of then
	inFlight bool
	wanted   bool
	resume   time.Duration

	// The latest barrier that passed.
	number uint64
	sentAt time.Duration
	commit wire.Commit
	// lastDiscard is at or above the commit number of every discard through commit.
	lastDiscard wire.Commit

	void uint64 // the barriers through this one were of a history that is lost
}

// A Confirmation is the primary's answer to a barrier. It is zero if the barrier did not pass.
type Confirmation struct {
	Commit      wire.Commit
	LastDiscard wire.Commit // 0 if the primary does not say
	ExpiryClock uint64      // as in wire.Answer
	Generation  uint8       // as in Cluster, when the answer came
	Map         *wire.Map   // likewise
	Revoked     []uint64    // likewise; the next Tick brings them again
	Revocations uint64      // likewise
}

// Confirmed gives the answer to the barrier that the host was last asked for.
func (c *Core) Confirmed(now time.Duration, answer Confirmation) {
	defer c.begin(now)()
	c.revoked.note(now, answer.Revoked, answer.Revocations)
	c.learnGeneration(answer.Generation, answer.Map)
	p, commit := &c.proof, answer.Commit
	p.inFlight = false
	c.wakeRate.barriers.end(now)
	// A number below one that the edge knew is of a log that has gone back. It says nothing
	// of what the edge holds, which Tick will soon have it forget.
	if commit == 0 || commit < p.knew {
		p.resume = now + barrierPause
	} else {
		p.number, p.sentAt, p.commit, p.lastDiscard = p.asked, p.askedAt, commit, min(cmp.Or(answer.LastDiscard, commit), commit)
		c.expiry.confirmed(p.number, p.sentAt, answer.ExpiryClock)
	}
	p.wanted = false // until a reader finds this one lacking
	c.judgeWaiting()
	c.unblock()
}

func (c *Core) askBarrier() {
	if p := &c.proof; p.wanted && !p.inFlight && c.now >= p.resume {
		p.asked, p.askedAt, p.inFlight = p.asked+1, c.now, true
		p.knew = c.replicas.Commit
		c.wakeRate.barriers.begin(c.now)
		c.host.Barrier()
	}
}

// proved reports whether c.proof.commit holds for a reader, and sees to it that one soon will.
func (c *Core) proved(r *reader) bool {
	p := &c.proof
	r.needsProof = min(r.needsProof, c.now)
	counts, age := p.number >= r.client.barrier, r.needsProof-p.sentAt
	p.wanted = p.wanted || !counts || age > refreshAfter
	return counts && age <= MaxStale
}

// least returns the commit number that the source of a reader's records must have reached, so that it
// knows of every discard that was acknowledged before the client's first read. That is not known until the
// client's barrier has passed. If there is no quorum to pass it, a reader that names a replica gets whatever that one has.
func (c *Core) least(r *reader) (commit wire.Commit, known bool) {
	p, client := &c.proof, r.client
	switch {
	case client.passed > p.void:
	case p.number >= client.barrier:
		client.passed, client.least, client.lastDiscard = p.number, p.commit, p.lastDiscard
	default:
		return 0, r.Replica != 0 && (c.replicas.CutOff || c.now >= client.began+quorumWait)
	}
	// Such a reader has no other source, and a full backup stays behind until somebody has read. A share's replica must also know its holder.
	if r.Replica != 0 && r.Holder == 0 {
		return client.lastDiscard, true
	}
	return client.least, true
}

// endOfLog returns the highest commit number that a reader is known to have to reach.
func (c *Core) endOfLog(r *reader) wire.Commit { return max(r.head, r.AtLeast, c.proof.commit) }

func (c *Core) caughtUp(r *reader) bool { return r.After >= c.endOfLog(r) && c.proved(r) }

// block has a reader looked at again after the next barrier or answer of the feed.
func (c *Core) block(r *reader) {
	if !r.blocked {
		r.blocked, c.blocked = true, append(c.blocked, r)
	}
}

func (c *Core) unblock() {
	blocked := c.blocked
	c.blocked = nil
	for _, r := range blocked {
		r.blocked = false
	}
	c.stepAll(blocked)
}
