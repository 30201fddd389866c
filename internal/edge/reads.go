package edge

import (
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file is all that package reads, which serves readers, needs of the Core.

// ErrNoCursors turns away a reader that brings more than a commit number before the edge knows that the cluster's format has such places.
var ErrNoCursors = &wire.Error{Code: wire.CodeBusy, Text: "this edge has not heard that the cluster is in the format which this request needs"}

// read returns a read that is permitted, or else answers it.
func (c *Core) read(conn *Conn, r *Request, asker Asker) *reads.Request {
	if r.forbidden {
		c.refused.request(conn, r.prefix, noRightToRead)
		asker.Answer(r.read.Refusal(wire.Forbidden))
		return nil
	}
	c.stats.Reads++
	permitted := r.read
	permitted.Placed, conn.listens = conn.positioned && !conn.listens, true
	c.unsplittable.noteRead(conn)
	conn.merges.describe(&permitted, conn.readsGroup)
	permitted.OneGroup = permitted.Gateway && c.groupCount() == 1
	permitted.Revocations = c.revocations
	permitted.Filter = slices.Clone(permitted.Filter)
	permitted.Prefix, permitted.Reader = slices.Clone(permitted.Prefix), wire.ReaderOf(conn.credential.key)
	return &permitted
}

// ReadsServed gives a credential back what it paid to ask for so many answers
// that had records, or left more to search.
func (c *Core) ReadsServed(conn *Conn, answers int) {
	conn.credential.account.requests.refund(time.Duration(answers) * chatterCost)
}

// Cluster returns the edge's picture of the replicas, for reads.Core.Tick.
func (c *Core) Cluster(now time.Duration) reads.Cluster {
	cluster := reads.Cluster{Replicas: make([]reads.Replica, c.Uplink.Size()), Commit: c.Uplink.Commit(), CutOff: !c.Uplink.InTouch(now)}
	cluster.ExpiryClock, cluster.Date = c.Uplink.ExpiryClock(now), c.Uplink.Date(now)
	cluster.Lineup, cluster.Generation, cluster.Map = c.Uplink.Lineups().Current.Number, c.generation(), c.config.Map
	cluster.AnswerWait = c.Uplink.AnswerWait(now)
	cluster.Revoked, cluster.Revocations, c.newlyRevoked = c.newlyRevoked, c.revocations, nil
	for i := range cluster.Replicas {
		if s, serves := c.Uplink.Serving(now, i); serves {
			cluster.Replicas[i] = reads.Replica{Serves: true, Primary: s.Primary, Commit: s.Commit, Load: s.Load, Withheld: s.Withheld, Unfit: c.Uplink.Unfit(now, i)}
		}
	}
	return cluster
}

// WentBack returns [wire.Withheld.Through], or the highest number if no replica serves.
func (c *Core) WentBack(now time.Duration) wire.Commit {
	through, newest := wire.Commit(math.MaxUint64), wire.Commit(0)
	for i := range c.Uplink.Size() {
		if s, serves := c.Uplink.Serving(now, i); serves && s.Commit >= newest {
			through, newest = s.Withheld.Through(), s.Commit
		}
	}
	return through
}

// Barrier sends the primary a [wire.KindBarrier], and then calls done with the answer, which is
// zero if it did not pass. done must neither block nor call the Core.
func (c *Core) Barrier(now time.Duration, done func(reads.Confirmation)) {
	c.Errand(now, &wire.Command{Kind: wire.KindBarrier}, func(m wire.Message) {
		if a, ok := m.(*wire.Answer); ok && a.Result != wire.RetryLater {
			done(reads.Confirmation{
				Commit: a.Commit, LastDiscard: wire.Commit(a.Next), ExpiryClock: a.ExpiryClock, Generation: c.generation(), Map: c.config.Map, Revoked: c.newlyRevoked, Revocations: c.revocations,
			})
		} else {
			done(reads.Confirmation{})
		}
	})
}
