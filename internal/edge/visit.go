package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A visit stands for a connection at a door that has none. It lasts only while its gateway has requests
// under way, owes something or has a place to keep. Then its memory serves the next visit, and all
// that stays is a trace (trace.go). So an edge's memory follows the writes in flight, and not the fleet.
const (
	// Beyond maxVisits, a gateway that a full edge or disk has turned away is remembered
	// only for turnTime. In an overload every gateway of a fleet may try every edge.
	maxVisits = 1 << 16
	// Up to fewVisits fit the processor's caches. Among so few, a busy gateway's lasts for busyVisit after its last request.
	fewVisits = 1 << 12
	busyVisit = time.Second
	// maxSpares bounds each kind of record that is kept for reuse. Each tick lets go of one part in spareFade.
	maxSpares = 1 << 16
	spareFade = 512
)

type visits struct {
	open        int
	quiet       []*credential // may have no more need of their visits
	traces      traces
	credentials spares[credential]
	conns       spares[Conn]
}

// spares are records for reuse. The last one is the most likely to be in a cache.
type spares[T any] []*T

func (s *spares[T]) take() (record *T) {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	record, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	return record
}

func (s *spares[T]) give(record *T) {
	if len(*s) < maxSpares {
		*s = append(*s, record)
	}
}

func (s *spares[T]) fade() {
	gone := len(*s) / spareFade
	clear((*s)[:gone])
	*s = (*s)[gone:]
}

// next returns the records that the next so many calls of take will return.
func (s *spares[T]) next(count int) []*T { return (*s)[max(0, len(*s)-count):] }

// Visit is Open for a door without connections, which calls it for each request. key is that of the name.
// The door never calls Closed. After the next Tick, or frame from a replica, the Conn may be another's: see Conn.ID.
func (c *Core) Visit(now time.Duration, key wire.Key, identity *Identity, terms *Terms) (*Conn, *wire.Error) {
	v, cred := &c.commands.visits, c.credentials.find(key)
	if cred != nil {
		for _, conn := range cred.conns {
			if conn.terms == terms && conn.identity.Issued == identity.Issued {
				return conn, nil
			}
		}
	}
	if refusal := c.refusal(now, key, identity, terms); refusal != nil {
		return nil, refusal
	}
	conn := v.conns.take()
	topics, follow := conn.identity.Topics[:0], conn.identity.Follow[:0]
	topics, follow = append(topics, identity.Topics...), append(follow, identity.Follow...)
	*conn = Conn{identity: *identity, terms: terms, visits: true}
	conn.identity.Topics, conn.identity.Follow = topics, follow
	v.open++
	if refusal := c.attach(now, key, cred, conn); refusal != nil {
		return nil, refusal
	}
	v.mayEnd(conn.credential)
	return conn, nil
}

// ID tells a visit from any other that has had the same Conn.
func (conn *Conn) ID() uint64 { return conn.id }

// mayEnd has the next endQuietVisits look at a credential.
func (v *visits) mayEnd(cred *credential) {
	if !cred.quiet {
		cred.quiet, v.quiet = true, append(v.quiet, cred)
	}
}

func (c *Core) tickVisits(now time.Duration) {
	v := &c.commands.visits
	v.traces.tick(now)
	v.credentials.fade()
	v.conns.fade()
	c.commands.spare.fade()
	c.endQuietVisits(now)
}

func (c *Core) endQuietVisits(now time.Duration) {
	v := &c.commands.visits
	for _, cred := range v.quiet {
		cred.quiet = false
		c.endVisits(now, cred)
	}
	clear(v.quiet)
	v.quiet = v.quiet[:0]
}

// endVisits ends a credential's visits if it has no more need of them, and forgets it if those were all that it had.
func (c *Core) endVisits(now time.Duration, cred *credential) {
	if cred.quiet || cred.pending > 0 || cred.probes > 0 || !slices.ContainsFunc(cred.conns, func(conn *Conn) bool { return conn.visits }) {
		return
	}
	if until := c.neededUntil(cred); until > now {
		c.timers.wake(cred, until)
		return
	}
	v := &c.commands.visits
	cred.conns = slices.DeleteFunc(cred.conns, func(conn *Conn) bool {
		if conn.visits {
			conn.id, conn.closed, conn.credential = 0, true, nil
			v.open, c.stats.Connections = v.open-1, c.stats.Connections-1
			v.conns.give(conn)
		}
		return conn.visits
	})
	if len(cred.conns) > 0 {
		return
	}
	v.traces.leave(now, cred)
	c.timers.remove(cred)
	c.credentials.remove(cred)
	if !cred.lent {
		v.credentials.give(cred)
	}
}

// neededUntil returns the time after which a credential that awaits no answer is as good as a new one with its trace.
func (c *Core) neededUntil(cred *credential) time.Duration {
	a, f := &cred.account, &cred.flow
	until := max(time.Duration(a.requests), time.Duration(a.joins), cred.applicant.keptUntil)
	if a.cause != "" || a.contests > 0 {
		until = max(until, max(a.lastOffence, a.lastContest)+remembered)
	}
	if cred.applicant.spared {
		until = max(until, cred.applicant.due)
	}
	// The rest only saves work.
	useful, heard := max(cred.inFlight.crossed, f.shed.until, f.booking.until), time.Duration(0)
	for _, conn := range cred.conns {
		useful, heard = max(useful, conn.refused.until), max(heard, conn.heard)
	}
	switch open := c.commands.visits.open; {
	case open > maxVisits:
		useful = min(useful, heard+turnTime)
	case open <= fewVisits && f.habit.pace > 0:
		useful = max(useful, heard+busyVisit)
	}
	return max(until, useful)
}
