package edge

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxGatewayStreams and maxConns bound one credential's connections. One
	// more closes the one that has been silent longest.
	maxGatewayStreams = 8
	maxConns          = 256
	// idleTimeout closes a stream that sends nothing.
	idleTimeout = 30 * time.Minute
	// supersededTimeout closes a gateway's silent stream if another of its streams
	// has been heard since: that one most likely died without a goodbye. It is
	// longer than an idle client's time between pings.
	supersededTimeout = 45 * time.Second
	// remembered is how long a credential's debts and its place in the queue
	// outlive its last connection, for at most maxUnconnected credentials.
	remembered     = time.Minute
	maxUnconnected = 1 << 16
)

// A Peer is the host's side of a client connection. Its methods must neither
// block nor call the Core.
type Peer interface {
	// Send sends a frame, and must not keep it.
	Send(frame []byte)
	// Read relays a permitted read, whose prefix it may keep. The host calls
	// Core.ReadDone when the client has taken the answer.
	Read(read wire.Read)
	// Close sends the reason and ends the connection. The Core has already
	// forgotten it.
	Close(reason *wire.Error)
}

// Style is how a client uses its connection.
type Style uint8

const (
	// Stream is the binary protocol: pipelined, and able to take an answer at
	// any time.
	Stream Style = iota
	// Calls is HTTPS: one request at a time, with exactly one answer.
	Calls
)

// A Conn is one client connection.
type Conn struct {
	identity   Identity
	peer       Peer
	credential *credential
	id         uint64
	heard      time.Duration
	refused    setback
	reads      int
	style      Style
	closed     bool
}

func (conn *Conn) send(frame []byte) {
	if !conn.closed {
		conn.peer.Send(frame)
	}
}

// A credential is what an edge remembers about one name, across connections.
type credential struct {
	key   wire.Key
	name  []byte
	conns []*Conn // oldest first

	pending, pendingBytes int // commands that hold a ticket
	reads                 int
	disconnected          time.Duration // when its last connection ended

	flying    flying
	order     order
	applicant applicant
	account   account
	heaps     [heapCount]heapPlace
}

// Open admits a connection, and greets it if it is a Stream. If it returns a
// reason instead, the host sends that and closes the connection.
func (c *Core) Open(now time.Duration, identity Identity, style Style, peer Peer) (*Conn, *wire.Error) {
	key := wire.KeyOf(identity.Name)
	switch {
	case identity.Role != Gateway && identity.Role != Consumer && identity.Role != Admin:
		return nil, forbidden("an edge serves gateways, consumers and admins, and %q has the role %s", identity.Name, identity.Role)
	case c.cluster.commit == 0:
		// Until then the edge knows neither a commit number nor who is revoked.
		return nil, &wire.Error{Code: wire.CodeBusy, Text: "this edge has not yet heard from a serving replica"}
	case identity.Issued < c.revoked[key]:
		return nil, revokedError(identity.Name)
	}

	cred := c.credentials[key]
	if cred == nil {
		cred = &credential{key: key, name: []byte(identity.Name)}
		c.credentials[key] = cred
	} else if len(cred.conns) == 0 {
		c.unconnected--
	}
	c.lastConn++
	conn := &Conn{identity: identity, peer: peer, credential: cred, id: c.lastConn, heard: now, style: style}
	cred.conns = append(cred.conns, conn)
	c.stats.Connections++
	c.limitConns(now, conn)

	if style == Stream {
		if identity.Role == Gateway {
			cred.account.connected(now)
		}
		m := wire.Greeting{Cluster: c.config.Cluster, Commit: c.cluster.commit, Lease: c.cluster.lease}
		c.send(conn, m.Append(c.frame[:0]))
		c.reap(now, cred)
	}
	return conn, nil
}

func (c *Core) limitConns(now time.Duration, newest *Conn) {
	limit := maxConns
	if newest.style == Stream && newest.identity.Role == Gateway {
		limit = maxGatewayStreams
	}
	var quietest *Conn
	count := 0
	for _, conn := range newest.credential.conns {
		if conn.style == newest.style {
			count++
			if quietest == nil || conn.heard < quietest.heard {
				quietest = conn
			}
		}
	}
	if count > limit {
		c.stats.Reaped++
		c.disconnect(now, quietest, &wire.Error{
			Code: wire.CodeBusy,
			Text: fmt.Sprintf("credential %q has more than %d connections to this edge", newest.identity.Name, limit),
		})
	}
}

// Closed reports that a connection has ended. It may be repeated.
func (c *Core) Closed(now time.Duration, conn *Conn) {
	if conn.closed {
		return
	}
	conn.closed, conn.peer = true, nil
	c.stats.Connections--
	cred := conn.credential
	cred.conns = slices.DeleteFunc(cred.conns, func(other *Conn) bool { return other == conn })
	cred.order.held = c.discardFrom(conn, cred.order.held)
	c.withdrawFrom(conn)
	if len(cred.conns) > 0 {
		return
	}
	c.unconnected++
	cred.disconnected = now
	if c.unconnected > maxUnconnected {
		c.forget(cred)
	} else {
		c.wake(cred, now+remembered)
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
	peer := conn.peer
	c.Closed(now, conn)
	peer.Close(reason)
}

// reap closes a credential's dead streams, and forgets it some time after its
// last connection.
func (c *Core) reap(now time.Duration, cred *credential) {
	var latest *Conn
	for _, conn := range cred.conns {
		if conn.style == Stream && (latest == nil || conn.heard >= latest.heard) {
			latest = conn
		}
	}
	for i := len(cred.conns) - 1; i >= 0; i-- {
		conn := cred.conns[i]
		if conn.style != Stream {
			continue
		}
		timeout := idleTimeout
		if conn != latest && conn.identity.Role == Gateway {
			timeout = supersededTimeout
		}
		if deadline := conn.heard + timeout; deadline > now {
			c.wake(cred, deadline)
		} else {
			c.stats.Reaped++
			c.disconnect(now, conn, &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf("closed after %v of silence", timeout)})
		}
	}
	switch deadline := cred.disconnected + remembered; {
	case len(cred.conns) > 0 || c.credentials[cred.key] != cred:
	case deadline > now:
		c.wake(cred, deadline)
	default:
		c.forget(cred)
	}
}

func (c *Core) forget(cred *credential) {
	c.unconnected--
	c.timers.remove(cred)
	delete(c.credentials, cred.key)
}

// revoke refuses a name's older certificates, and cuts their connections.
func (c *Core) revoke(now time.Duration, r wire.Revocation) {
	if r.IssuedBefore <= c.revoked[r.Key] {
		return
	}
	c.revoked[r.Key] = r.IssuedBefore
	if cred := c.credentials[r.Key]; cred != nil {
		for _, conn := range slices.Clone(cred.conns) {
			if conn.identity.Issued < r.IssuedBefore {
				c.disconnect(now, conn, revokedError(conn.identity.Name))
			}
		}
	}
}

func revokedError(name string) *wire.Error {
	return &wire.Error{Code: wire.CodeRevoked, Text: fmt.Sprintf("this certificate of %q is revoked", name)}
}

func forbidden(format string, args ...any) *wire.Error {
	return &wire.Error{Code: wire.CodeForbidden, Text: fmt.Sprintf(format, args...)}
}

// CheckRevoked returns an error if a certificate is revoked.
func (c *Core) CheckRevoked(identity Identity) error {
	if identity.Issued < c.revoked[wire.KeyOf(identity.Name)] {
		return revokedError(identity.Name)
	}
	return nil
}
