package edge

import (
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A read counts until its client has taken the answer. Beyond these limits it
// gets retry_later, so a stalled consumer holds a bounded amount of memory.
const (
	maxConnReads       = 4
	maxCredentialReads = 128
)

// barrierSession is closed by a barrier. No session will ever have this number,
// so the close changes nothing; and a replica that answers from its own state
// cannot know that, so only the log answers it with Closed.
const barrierSession = math.MaxUint64

var barrierBody = wire.Frame((&wire.Close{Session: barrierSession}).Append(nil)).Body()

// Barrier makes r a request that passes through the log and does nothing. If its
// Answer is Closed, that answer's Commit is at or above every write that was
// acknowledged, at any edge, before the request was made. No replica's own word
// can promise that: it may have been deposed.
func (conn *Conn) Barrier(r *Request) error {
	r.summary = summary{kind: wire.KindClose, session: barrierSession, barrier: true}
	r.frameType, r.body, r.forbidden = wire.TypeClose, barrierBody, false
	return conn.identity.mayRead()
}

func (c *Core) read(conn *Conn, r *Request) {
	refusal := wire.Records{ID: r.id}
	var m wire.Read
	switch {
	case r.forbidden || m.Decode(r.body) != nil:
		refusal.Result = wire.Forbidden
	case int(m.Replica) > len(c.cluster.replicas):
		refusal.Result = wire.Invalid
	case conn.reads >= maxConnReads || conn.credential.reads >= maxCredentialReads:
		refusal.Result = wire.RetryLater
	default:
		conn.reads++
		conn.credential.reads++
		c.stats.Reads++
		m.Prefix, m.Follow = slices.Clone(m.Prefix), r.frameType == wire.TypeFollow
		conn.peer.Read(m)
		return
	}
	refusal.Through = m.After
	c.send(conn, refusal.Append(c.frame[:0]))
}

// ReadFrom chooses the replica for a read: the one that it names; otherwise the
// primary for a call, and a current backup for a stream, to spare the primary.
func (c *Core) ReadFrom(now time.Duration, conn *Conn, read *wire.Read) (index int, ok bool) {
	cl := &c.cluster
	if read.Replica != 0 {
		index = int(read.Replica) - 1
		return index, cl.replicas[index].serves(now)
	}
	if conn.style == Stream {
		// The backups just before the primary relay no entries, so they come first.
		count := len(cl.replicas)
		half := max(1, count/2)
		turn := int((conn.id + c.config.Seed) % uint64(half)) //nolint:gosec // Below a length.
		for i := range count {
			index = (cl.primary + 2*count - 1 - i/half*half - (i+turn)%half) % count
			if r := &cl.replicas[index]; r.serves(now) && !r.Primary && r.Commit >= cl.olderCommit {
				return index, true
			}
		}
	}
	return cl.primary, cl.primary != noReplica && cl.replicas[cl.primary].serves(now)
}

// Serves reports whether a replica answers reads. A host gives up on a read
// whose replica no longer does.
func (c *Core) Serves(now time.Duration, index int) bool {
	return c.cluster.replicas[index].serves(now)
}

// ReadDone ends a read that Peer.Read began. useful says that it found records,
// or left more to search.
func (c *Core) ReadDone(conn *Conn, useful bool) {
	conn.reads--
	conn.credential.reads--
	if useful {
		conn.credential.account.requests.refund(chatterCost)
	}
}
