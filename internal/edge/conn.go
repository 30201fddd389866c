package edge

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// remembered is how long a credential's debts and its place in the queue
	// outlive its last connection, for at most maxUnconnected credentials.
	remembered     = time.Minute
	maxUnconnected = 1 << 16
	// expiryRecheck is how often a silent connection's certificate is checked, since the date may be corrected.
	expiryRecheck = 10 * time.Minute
)

// A Conn is one client's connection, or what stands for one at a door that has none.
type Conn struct {
	// HeldUntil belongs to a door that tells its client that requests are held: it has done so for those that arrive before then.
	HeldUntil time.Duration

	core        *Core
	identity    Identity
	terms       *Terms
	closer      Closer // nil for a visit
	credential  *credential
	id          uint64
	heard       time.Duration
	knew        wire.Commit   // what the uplink had heard when it opened, or was last answered about a position
	silentUntil time.Duration // see leaving.go
	round       time.Duration // when its last round as a scout began
	refused     diskRefusal
	readsGroup  int
	calls       int // its requests about positions and fleet commands that await their answers
	merges      merging
	listens     bool // it has read, and so may be silent for as long as it waits
	positioned  bool // it has been answered about a named position
	dropped     bool // its last write was, because the edge was cut off, so its client still waits
	closed      bool
	splits      uint8 // how many of its core's children it is known not to belong to
	visits      bool  // see visit.go
}

// sign adds to a command what the edge knows of its sender.
func (conn *Conn) sign(m wire.Command) wire.Command {
	m.Key, m.Name, m.Priority = conn.credential.key, conn.credential.name, conn.identity.Priority
	m.Gateway = conn.identity.Role == Gateway
	return m
}

// A credential is what an edge remembers about one name, across connections.
type credential struct {
	key   wire.Key
	name  []byte
	conns []*Conn // oldest first

	pending, pendingBytes int           // its commands
	pendingWrites         int           // in those
	probes                int           // that await their answers
	quiet                 bool          // it is in visits.quiet
	lent                  bool          // a door has had one of its Conns, and may still use it
	disconnected          time.Duration // when its last connection ended

	inFlight  inFlight
	latest    *command // of those with writes that have not ended
	flow      flow
	order     order
	applicant applicant
	account   account
	stay      stay
	heaps     [heapCount]heapPlace
}

// Open admits a connection. If it returns a reason instead, the door sends that
// and closes the connection. It never calls closer itself.
func (c *Core) Open(now time.Duration, identity Identity, terms *Terms, closer Closer) (*Conn, *wire.Error) {
	key := wire.KeyOf(identity.Name)
	if refusal := c.refusal(now, key, &identity, terms); refusal != nil {
		return nil, refusal
	}
	conn := &Conn{identity: identity, terms: terms, closer: closer}
	if refusal := c.attach(now, key, c.credentials.find(key), conn); refusal != nil {
		return nil, refusal
	}
	conn.credential.lent = true
	c.reap(now, conn.credential)
	return conn, nil
}

// refusal returns why a client may not connect or visit, or nil.
func (c *Core) refusal(now time.Duration, key wire.Key, identity *Identity, terms *Terms) *wire.Error {
	var reason *wire.Error
	switch {
	case identity.Role != Gateway && identity.Role != Consumer && identity.Role != Admin:
		reason = forbidden("an edge serves gateways, consumers and admins, and %q has the role %s", identity.Name, identity.Role)
	case c.Uplink.Commit() == 0:
		// Until then the edge knows neither a commit number nor who is revoked.
		return &wire.Error{Code: wire.CodeBusy, Text: "this edge has not yet heard from a serving replica"}
	case identity.isRevoked(key, c.clientsRevokedBefore):
		reason = revokedError(identity.Name)
	case c.hasEnded(now, identity):
		reason = expiredError(identity.Name)
	default:
		return cmp.Or(c.checkHome(key, identity, terms), c.checkWelcome(now, identity, terms))
	}
	c.refused.add(identity, terms, nil, reason.Text)
	return reason
}

// attach adds a connection to its credential, which it makes if that is nil.
func (c *Core) attach(now time.Duration, key wire.Key, cred *credential, conn *Conn) *wire.Error {
	if v := &c.commands.visits; cred == nil {
		cred = v.credentials.take()
		name, conns := cred.name[:0], cred.conns[:0]
		*cred = credential{key: key, name: name, conns: conns}
		cred.name = append(cred.name, conn.identity.Name...)
		c.credentials.add(cred)
		v.traces.recall(now, cred)
	} else if len(cred.conns) == 0 {
		c.unconnected--
	}
	c.lastConn++
	conn.credential, conn.id, conn.heard, conn.knew = cred, c.lastConn, now, c.Uplink.Heard()
	conn.core, conn.splits, conn.readsGroup = c, uint8(len(c.children)), c.firstReadsGroup(&conn.identity)
	if conn.terms == StreamTerms && conn.identity.Role != Gateway {
		conn.merges = merging{groups: 1, obstacle: NoCursor}
	}
	cred.conns = append(cred.conns, conn)
	c.stats.Connections++
	if refusal := c.limitConns(now, conn); refusal != nil {
		return refusal
	}
	if conn.identity.Role == Gateway {
		cred.account.connected(now, conn.terms.ConnectionCost)
	}
	return nil
}

// Backdate says that the client may have sent requests since the uplink had heard of a commit number.
func (conn *Conn) Backdate(knew wire.Commit) { conn.knew = min(conn.knew, knew) }

// Greeting returns what a client must be told before its first request.
func (c *Core) Greeting(conn *Conn) *wire.Greeting {
	m := &wire.Greeting{Cluster: c.config.Cluster, Commit: c.Uplink.Commit(), Lease: c.Uplink.Lease()}
	if conn.identity.Speaks >= wire.Format2 {
		m.Format = c.Uplink.Format()
	}
	if conn.identity.Speaks >= wire.Format5 {
		m.Uptime = uint64(conn.heard.Milliseconds()) // a core's time counts from the start of its process
	}
	return m
}

// limitConns ends one of a credential's connections if it has too many. If that is the newest, it returns the refusal.
func (c *Core) limitConns(now time.Duration, newest *Conn) *wire.Error {
	limit := newest.terms.OtherConns * c.groupCount() // a consumer has a connection for each
	if newest.identity.Role == Gateway {
		limit = newest.terms.GatewayConns
	}
	var quietest *Conn
	count := 0
	for _, conn := range newest.credential.conns {
		if conn.terms == newest.terms {
			count++
			if quietest == nil || conn.heard < quietest.heard {
				quietest = conn
			}
		}
	}
	if count <= limit {
		return nil
	}
	reason := &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf("credential %q has more than %d connections to this edge", newest.identity.Name, limit)}
	if newest.terms.RefusesExcess {
		c.ClosedFor(now, newest, reason.Text)
		return reason
	}
	c.stats.Reaped++
	c.disconnect(now, quietest, reason)
	return nil
}

// Closed reports that a connection has ended. It may be repeated.
func (c *Core) Closed(now time.Duration, conn *Conn) { c.ClosedFor(now, conn, "") }

// ClosedFor is Closed with the edge's reason for ending it, or with none if the edge had no part in that.
func (c *Core) ClosedFor(now time.Duration, conn *Conn, why string) {
	c.refused.ended(conn, why)
	c.detach(now, conn)
}

func (c *Core) detach(now time.Duration, conn *Conn) {
	if conn.closed {
		return
	}
	conn.closed, conn.closer = true, nil
	c.stats.Connections--
	c.scouts.closed(now, conn)
	c.unsplittable.closed(now, conn)
	cred := conn.credential
	cred.conns = slices.DeleteFunc(cred.conns, func(other *Conn) bool { return other == conn })
	cred.order.held = c.commands.discardFrom(conn, cred.order.held)
	c.admission.withdrawFrom(conn)
	if len(cred.conns) > 0 {
		return
	}
	c.unconnected++
	cred.disconnected = now
	if c.unconnected > maxUnconnected {
		c.forget(cred)
	} else {
		c.timers.wake(cred, now+remembered)
	}
}

// Fail ends a connection whose client sent what err describes.
func (c *Core) Fail(now time.Duration, conn *Conn, err error) {
	if !conn.closed {
		c.stats.BadFrames++
		conn.credential.account.requests.charge(now, badFrameCost)
		c.disconnect(now, conn, Reason(err))
	}
}

// Reason returns the last frame for a client that sent what err describes.
func Reason(err error) *wire.Error {
	reason := &wire.Error{Code: wire.CodeMalformed, Text: err.Error()}
	switch {
	case errors.As(err, &reason):
	case errors.Is(err, wire.ErrTooLarge):
		reason.Code = wire.CodeTooLarge
	case errors.Is(err, wire.ErrVersion):
		reason.Code = wire.CodeVersion
	}
	return reason
}

func (c *Core) disconnect(now time.Duration, conn *Conn, reason *wire.Error) {
	closer := conn.closer
	c.refused.connection(conn, reason)
	c.detach(now, conn)
	if closer != nil {
		closer.Close(reason)
	}
}

// reap closes a credential's dead and expired connections, and forgets it some time after its
// last connection.
func (c *Core) reap(now time.Duration, cred *credential) {
	var latest *Conn
	for _, conn := range cred.conns {
		if conn.terms.Superseded > 0 && !conn.listens && (latest == nil || conn.heard >= latest.heard) {
			latest = conn
		}
	}
	for i := len(cred.conns) - 1; i >= 0; i-- {
		conn := cred.conns[i]
		if conn.visits || c.expire(now, conn) {
			continue
		}
		if conn.identity.Expires > 0 {
			c.timers.wake(cred, now+min(c.lifeLeft(now, &conn.identity), expiryRecheck))
		}
		timeout := conn.terms.Silence
		if timeout == 0 {
			continue
		}
		if conn != latest && conn.identity.Role == Gateway && !conn.listens {
			timeout = cmp.Or(conn.terms.Superseded, timeout)
		}
		if deadline := conn.heard + timeout; deadline > now {
			c.timers.wake(cred, deadline)
		} else {
			c.stats.Reaped++
			c.disconnect(now, conn, &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf("closed after %v of silence", timeout)})
		}
	}
	switch deadline := cred.disconnected + remembered; {
	case len(cred.conns) > 0 || c.credentials.find(cred.key) != cred:
	case deadline > now:
		c.timers.wake(cred, deadline)
	default:
		c.forget(cred)
	}
	c.endVisits(now, cred)
}

// lifeLeft returns how long a certificate lasts, by the cluster's date.
func (c *Core) lifeLeft(now time.Duration, id *Identity) time.Duration {
	return time.Duration(int64(id.Expires)-int64(c.Uplink.Date(now))) * time.Millisecond
}

func (c *Core) hasEnded(now time.Duration, id *Identity) bool {
	return id.Expires != 0 && c.lifeLeft(now, id) <= 0
}

// expiredError asks for another try: the client may have a new certificate by now, and a handshake will tell.
func expiredError(name string) *wire.Error {
	return &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf("this certificate of %q has expired", name)}
}

// expire closes a connection if its certificate has ended, and reports whether it did.
func (c *Core) expire(now time.Duration, conn *Conn) bool {
	ended := c.hasEnded(now, &conn.identity)
	if ended {
		c.disconnect(now, conn, expiredError(conn.identity.Name))
	}
	return ended
}

func (c *Core) forget(cred *credential) {
	c.unconnected--
	c.timers.remove(cred)
	c.credentials.remove(cred)
}

func forbidden(format string, args ...any) *wire.Error {
	return &wire.Error{Code: wire.CodeForbidden, Text: fmt.Sprintf(format, args...)}
}
