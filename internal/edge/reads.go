package edge

import (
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

// read returns a read that is permitted, or else answers it.
func (c *Core) read(conn *Conn, r *Request, asker Asker) *wire.Read {
	refusal := wire.Records{ID: r.read.ID, Through: r.read.After}
	switch {
	case r.forbidden:
		refusal.Result = wire.Forbidden
	case int(r.read.Replica) > c.config.Replicas:
		refusal.Result = wire.Invalid
	case conn.reads >= maxConnReads || conn.credential.reads >= maxCredentialReads:
		refusal.Result = wire.RetryLater
	default:
		conn.reads++
		conn.credential.reads++
		c.stats.Reads++
		permitted := r.read
		permitted.Prefix = slices.Clone(permitted.Prefix)
		return &permitted
	}
	asker.Answer(&refusal)
	return nil
}

// ReadFrom chooses the replica for a read: the one that it names; the primary if
// it must include a recent commit number; and otherwise a current backup.
func (c *Core) ReadFrom(now time.Duration, conn *Conn, read *wire.Read) (index int, ok bool) {
	switch {
	case read.Replica != 0:
		index = int(read.Replica) - 1
		return index, c.Uplink.Serves(now, index)
	case !conn.terms.Pipelined:
		return c.Uplink.Primary(now) // its barrier has only just been applied there
	default:
		return c.Uplink.Backup(now, conn.id+c.config.Seed)
	}
}

// ReadDone ends a read that Receive permitted. useful says that it found
// records, or left more to search.
func (c *Core) ReadDone(conn *Conn, useful bool) {
	conn.reads--
	conn.credential.reads--
	if useful {
		conn.credential.account.requests.refund(chatterCost)
	}
}
