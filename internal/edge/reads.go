package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/wire"
)

// A read counts until its client has taken the answer. Beyond these limits it
// gets retry_later, so a stalled consumer holds a bounded amount of memory.
const (
	maxConnReads       = 4
	maxCredentialReads = 128
)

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
		if conn.style == Calls {
			// A caller expects to read what it has just been told is written.
			m.AtLeast = max(m.AtLeast, c.cluster.commit)
		}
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
		count := uint64(len(cl.replicas))
		for i := range count {
			index = int((conn.id + c.config.Seed%count + i) % count) //nolint:gosec // Below a length.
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

// ReadDone ends a read that Peer.Read began. advanced says that it got further
// than where it started.
func (c *Core) ReadDone(conn *Conn, advanced bool) {
	conn.reads--
	conn.credential.reads--
	if advanced {
		conn.credential.account.requests.refund(chatterCost)
	}
}
