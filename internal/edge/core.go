// Package edge is the logic of an edge, without I/O: it checks what clients
// send, packs it into batches for the primary, routes the answers back, and
// decides who waits when slots or memory are scarce.
//
// Nothing here is needed for a promise. An edge may drop, delay or repeat any
// request, and its only verdicts of its own are retry_later and a credential's
// rights.
//
// A request passes these stages, one file each:
//
//	request.go -> throttle.go -> retries.go -> order.go -> admission.go -> batch.go
//
// A Core is not safe for concurrent use. Every method takes the time on the
// host's monotonic clock, which starts at or above zero.
package edge

import (
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// TickInterval is how often a host calls Tick.
const TickInterval = 10 * time.Millisecond

// Config describes a Core. A zero limit takes its default.
type Config struct {
	Cluster  [16]byte
	Replicas int
	Seed     uint64

	// MaxPendingBytes bounds the requests that await the primary's answer.
	// Beyond it, requests get retry_later.
	MaxPendingBytes int
	// MaxWaitingBytes bounds early arrivals and queued registrations. Beyond
	// it, the former are passed on at once and the latter get retry_later.
	MaxWaitingBytes int
	// MaxBatchBytes is the size at which a batch is full.
	MaxBatchBytes int
}

// The default limits.
const (
	DefaultMaxPendingBytes = 64 << 20
	DefaultMaxWaitingBytes = 32 << 20
	DefaultMaxBatchBytes   = 256 << 10
)

// A Core is one edge.
type Core struct {
	config Config
	random *rand.Rand

	cluster   cluster
	outbox    outbox
	admission admission

	credentials map[wire.Key]*credential
	unconnected int // credentials that are remembered without a connection
	timers      credentialHeap
	revoked     map[wire.Key]uint64
	lastConn    uint64

	waitingBytes int
	stats        Stats

	// Scratch space.
	request Request
	submit  wire.Submit
	answer  wire.Answer
	frame   []byte
}

// New returns an edge that has not heard from any replica.
func New(config Config) *Core {
	if config.MaxPendingBytes == 0 {
		config.MaxPendingBytes = DefaultMaxPendingBytes
	}
	if config.MaxWaitingBytes == 0 {
		config.MaxWaitingBytes = DefaultMaxWaitingBytes
	}
	if config.MaxBatchBytes == 0 {
		config.MaxBatchBytes = DefaultMaxBatchBytes
	}
	config.MaxBatchBytes = min(config.MaxBatchBytes, wire.MaxBatch)
	c := &Core{
		config:      config,
		random:      rand.New(rand.NewPCG(config.Seed, 0)), //nolint:gosec // Jitter, which a seed must reproduce.
		cluster:     cluster{replicas: make([]replica, config.Replicas), primary: noReplica},
		credentials: make(map[wire.Key]*credential),
		timers:      credentialHeap{which: timerHeap},
		admission:   admission{queue: credentialHeap{which: queueHeap}},
		revoked:     make(map[wire.Key]uint64),
	}
	// An answer meant for an earlier run of this edge then matches no batch.
	c.outbox.firstID = c.random.Uint64() >> 1
	return c
}

// Frame takes one frame from a client: it is Parse, then Receive or Fail.
func (c *Core) Frame(now time.Duration, conn *Conn, frame wire.Frame) (pause time.Duration) {
	if err := conn.Parse(frame, &c.request); err != nil {
		c.Fail(now, conn, err)
		return 0
	}
	return c.Receive(now, conn, &c.request)
}

// Receive takes a parsed request, and keeps none of its bytes. If it returns a
// pause, the credential is being throttled, and the host should read nothing
// more from this connection for that long.
func (c *Core) Receive(now time.Duration, conn *Conn, r *Request) (pause time.Duration) {
	if conn.closed {
		return 0
	}
	conn.heard = now
	switch r.frameType {
	case wire.TypePing:
		c.pong(now, conn, r.id)
		return c.chargeChatter(now, conn.credential)
	case wire.TypeRead, wire.TypeFollow:
		c.read(conn, r)
		return c.chargeChatter(now, conn.credential)
	default:
		return c.command(now, conn, r)
	}
}

// command takes a request that is bound for the log.
func (c *Core) command(now time.Duration, conn *Conn, r *Request) (pause time.Duration) {
	cred := conn.credential
	c.stats.Requests++
	switch {
	case r.forbidden:
		m := wire.Positioned{ID: r.id, Result: wire.Forbidden}
		c.send(conn, m.Append(c.frame[:0]))
		return c.chargeChatter(now, cred)
	case cred.flying.covers(conn, r):
		c.stats.RetriesDropped++
		c.heardFromApplicant(now, cred, r)
		return c.chargeChatter(now, cred)
	case !c.hasRoom(conn, r) || c.stillRefused(now, conn, &r.summary):
		c.stats.Overloaded++
		c.retryLater(conn, &r.summary, c.jitter(overloadHint))
		return c.chargeChatter(now, cred)
	}
	if wait := c.chargeCommand(now, cred, r); wait > 0 {
		c.retryLater(conn, &r.summary, wait+c.jitter(throttledHint))
		return commandCost
	}
	c.sequence(now, c.issueTicket(conn, r), &r.summary, r.body)
	return 0
}

// Tick releases early arrivals whose predecessors never came, tells waiting
// registrations that they still wait, and reaps silent connections.
func (c *Core) Tick(now time.Duration) {
	c.cluster.tick(now)
	for {
		cred := c.timers.first()
		if cred == nil || cred.heaps[timerHeap].key > now {
			return
		}
		c.timers.remove(cred)
		c.expireHolds(now, cred)
		c.expireApplication(now, cred)
		c.reap(now, cred)
	}
}

// wake has Tick look at a credential no later than at. Each of Tick's steps
// asks again for the time that it still needs.
func (c *Core) wake(cred *credential, at time.Duration) {
	if place := &cred.heaps[timerHeap]; !place.present() || at < place.key {
		c.timers.set(cred, at)
	}
}

func (c *Core) pong(now time.Duration, conn *Conn, token uint64) {
	// Silence sends the client to another edge, which may reach the primary.
	if c.cluster.stranded(now) && conn.identity.Role == Gateway {
		return
	}
	m := wire.Pong{Token: token, Commit: c.cluster.commit}
	c.send(conn, m.Append(c.frame[:0]))
}

// retryLater answers a command that this edge did not pass on.
func (c *Core) retryLater(conn *Conn, s *summary, after time.Duration) {
	switch {
	case s.quiet:
	case s.kind == wire.KindPosition:
		m := wire.Positioned{ID: s.id, Result: wire.RetryLater}
		c.send(conn, m.Append(c.frame[:0]))
	default:
		m := wire.Answer{
			Result: wire.RetryLater, RetryAfter: uint32(max(1, after.Milliseconds())), //nolint:gosec // Seconds at most.
			Session: s.session, Nonce: s.nonce, First: s.first, Commit: c.cluster.commit,
		}
		c.send(conn, m.Append(c.frame[:0]))
	}
}

// send sends a frame that was built in c.frame.
func (c *Core) send(conn *Conn, frame []byte) {
	c.frame = frame
	conn.send(frame)
}

// jitter returns a time from d/2 to 3d/2, so that a herd does not return as one.
func (c *Core) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(c.random.Int64N(int64(d)+1))
}
