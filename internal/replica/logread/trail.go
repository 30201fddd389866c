package logread

import (
	"bytes"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Trail is the newest records of wire.AuditTopic. They are kept in the replicated state and not
// read from the log, so they hold none of it, and no retention or discard reaches them.
type Trail struct {
	Records []wire.Record // in commit order; never changed within its length
	Dropped wire.Commit   // the last record that has made room for newer ones, or 0
}

// serveTrail answers a query for a prefix under wire.AuditPrefix, in place of begin.
func (q *Query) serveTrail(v *View) {
	trail := v.Trail
	// To such a query the trail is the whole log, of which only the oldest records are ever lost.
	own := *v
	own.Floor, own.Gone, own.Released, own.Ledger, own.Discards = trail.Dropped, trail.Dropped, trail.Dropped, nil, Discards{}
	missed := q.After < trail.Dropped
	if q.Onward {
		own.Released = 0
	}
	if q.begin(&own); q.done {
		return
	}
	q.Answer.Released = missed
	if bytes.HasPrefix([]byte(wire.AuditTopic), q.Prefix) {
		first := sort.Search(len(trail.Records), func(i int) bool { return trail.Records[i].Commit > q.After })
		for i := first; i < len(trail.Records) && !q.done; i++ {
			q.take(&trail.Records[i])
		}
	}
	if !q.done {
		q.Answer.Through, q.done = max(q.Answer.Through, q.end), true
	}
}
