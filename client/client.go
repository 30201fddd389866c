package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	defaultMaxQueued = 4096
	// defaultMaxStored lets a gateway with an outbox ride out a long outage.
	defaultMaxStored = 65536
	// maxQueuedBytes also makes publishing wait, whatever Config.MaxQueued is.
	maxQueuedBytes = 64 << 20
	// goodbyeWait is how long Close waits to have its session's end confirmed.
	goodbyeWait = 2 * time.Second
)

// A Client publishes under one credential. It is safe for concurrent use.
// It holds a goroutine for each TLS connection that it has open, and on Linux no other.
type Client struct {
	outbox       Outbox
	saved        saved // what goes into the outbox beside the writes
	maxQueued    int
	privateTags  bool
	credential   *Credential // nil if only the Transport has it
	stopRenewing func(patience time.Duration)

	mu      sync.Mutex
	core    *gateway.Core
	edges   edges
	conns   []*connection // one in use, and any being dialled
	changed change        // of anything that await may test
	alarm   alarm
	steady  steady.Clock
	slept   time.Duration // by steady, as the core has been told

	datagrams datagrams
	consumers []*Consumer // whose Publisher it is

	pumping bool // a goroutine is in pump, which it leaves only with nothing to do
	spare   []gateway.Finished
	wakes   []chan struct{} // unused ones of Publish
	// waking counts the Publish calls that have their outcome but have not yet
	// resumed. Several are likely to write again at once, so nothing is sent
	// while they are gathering, and their writes share one frame.
	waking    int
	gathering bool
	reporting bool // callbacks are being made

	queued, queuedBytes int    // of unfinished writes
	callbacks           int    // how many of those have one; it is not kept with a backlog, which is always slow
	newest, reported    uint64 // sequence numbers: the last write queued, and the last reported
	stored              uint64 // the last in the outbox
	unsaved             []Write
	timetable           gateway.Timetable
	lastTag             uint64
	backlog             *backlog // only with a FileOutbox

	closing    bool  // it takes no more writes
	cause      error // why it is stopping
	rejection  error // why writes were last failed unsent while it went on
	killed     bool
	saveFailed bool
	stopped    bool
}

// New returns a client at once, and connects in the background.
func New(cfg Config) (*Client, error) {
	if cfg.MaxQueued < 0 {
		return nil, fmt.Errorf("MaxQueued is %d, and cannot be negative", cfg.MaxQueued)
	}
	c := &Client{outbox: cfg.Outbox, maxQueued: cmp.Or(cfg.MaxQueued, defaultMaxQueued), credential: cfg.Credential, privateTags: cfg.PrivateTags}
	c.steady = steady.New(cmp.Or(cfg.machine, steady.UnslewedCheaply()))
	c.timetable = gateway.NewTimetable(c.steady.Start(), nil)
	if cfg.Outbox != nil {
		c.maxQueued = cmp.Or(cfg.MaxQueued, defaultMaxStored)
	}
	var err error
	if c.edges, err = newEdges(cfg.Edges, cfg.Credential, pki.RoleGateway, cfg.Transport); err != nil {
		return nil, err
	}
	identity := identityOf(c.edges.transport, cfg.Credential)
	c.saved.owner = identity.Name
	writes, err := c.load(cfg.Recovered)
	if err != nil {
		return nil, err
	}
	c.edges.succession.replaced, c.edges.succession.statement = c.saved.replaced, slices.Clone(c.saved.statement)
	if slices.Contains(c.saved.replaced, c.saved.session.Cluster) {
		c.saved.ticket = nil
	}
	c.datagrams.transport, _ = c.edges.transport.(DatagramTransport)
	c.core, err = gateway.New(gateway.Config{
		Window: cmp.Or(cfg.Window, wire.MaxWindow), Random: rand.Uint64, Edges: len(cfg.Edges), Memory: c.saved.route,
		Datagrams: c.datagrams.transport != nil, Lease: cfg.Lease, Transient: cfg.Outbox == nil, Priority: identity.Priority,
	}, c.saved.session, writes)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.core.RestoreVoucher(c.saved.voucher, c.steady.Start(), steady.KeepsDate)
	c.restoreTicket(identity.Issued)
	c.credential.learnTime(c.datagrams.Sender())
	c.stopRenewing = c.edges.keepRenewing(cfg.Credential)
	c.kick()
	return c, nil
}

// Dial is [New], and then waits until an edge has greeted the client. A gateway
// that must store writes while its link is down uses New. Dial returns
// [ErrRejected] once every edge has refused the credential for some seconds.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	c, err := New(cfg)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.core.Confirm(c.now())
	c.kick()
	err = c.await(ctx, func() bool { return c.edges.greeted || errors.Is(c.edges.trouble, ErrRejected) })
	if err == nil && !c.edges.greeted {
		err = c.edges.trouble
	}
	c.mu.Unlock()
	if err != nil {
		c.Kill()
		return nil, fmt.Errorf("connect: %w", err)
	}
	return c, nil
}

// Register asks for a session without writing, and returns at the first grant
// or refusal ([ErrBusy]). The client keeps asking after a refusal, and keeps
// the session alive until others want its slot. Publishing does not need it.
func (c *Client) Register(ctx context.Context) (session uint64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closing {
		return 0, cmp.Or(c.cause, ErrClosed)
	}
	if session := c.core.Register(); session != 0 {
		return uint64(session), nil
	}
	last, refusals := c.core.LastSession(), c.core.Stats().Refusals
	c.kick()
	err = c.await(ctx, func() bool { return c.core.LastSession() != last || c.core.Stats().Refusals > refusals })
	switch {
	case err != nil:
		return 0, err
	case c.core.LastSession() == last:
		return 0, ErrBusy
	}
	return uint64(c.core.LastSession()), nil
}

// Sync waits until every write queued so far is in the outbox.
func (c *Client) Sync(ctx context.Context) error {
	if c.outbox == nil {
		return errors.New("the client has no outbox")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	target := c.newest
	return c.await(ctx, func() bool { return c.stored >= target })
}

// Flush waits until every write queued so far has finished, well or badly, and
// its callback has returned.
func (c *Client) Flush(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	target := c.newest
	return c.await(ctx, func() bool { return c.reported >= target || c.drained() })
}

// LastTag returns the Tag of the newest write that the outbox has stored, passing over those without one.
func (c *Client) LastTag() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastTag
}

// LinkUp tells the client that the network is back. It replaces its connection
// at once and forgets its back-off.
func (c *Client) LinkUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause == nil {
		c.hangUpAll()
		c.core.LinkUp(c.now())
		c.kick()
	}
}

// Trouble returns what is holding the client up: why it has stopped, why its outbox is
// full, why its last connection failed, or [ErrBusy]. It is nil if nothing is known to.
func (c *Client) Trouble() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trouble()
}

func (c *Client) trouble() error {
	if c.cause == nil && c.backlog != nil && c.backlog.full != nil {
		return errors.Join(c.backlog.full, c.edges.trouble)
	}
	err := cmp.Or(c.cause, c.edges.trouble)
	if err == nil && c.core.Deferred() {
		return ErrBusy
	}
	return err
}

// Stats returns the client's counters. It also works after Close or Kill.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats(c.core.Stats())
}

// Close waits for queued writes, gives up the session and disconnects. If ctx
// ends first, the remaining writes fail with [ErrClosed]; an outbox keeps them
// for the next client. Close returns an error if any write was left so, or if
// the client had failed. Do not call it from a callback.
func (c *Client) Close(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Is(c.cause, ErrClosed) {
		c.stopAndWait()
		return nil
	}
	c.closing = true
	c.changed.broadcast()
	c.core.Leave()
	c.kick()
	err := c.await(ctx, c.drained)
	if err == nil {
		grace := renewalGrace
		if end, has := ctx.Deadline(); has {
			grace = min(grace, time.Until(end))
		}
		ctx, cancel := context.WithTimeout(ctx, goodbyeWait)
		defer cancel()
		// An unconfirmed close costs the next client a wait, and nothing else.
		_ = c.await(ctx, func() bool { return c.core.Left() || !c.core.Connected() })
		c.mu.Unlock()
		c.stopRenewing(grace)
		c.mu.Lock()
	}
	c.stopAndWait()
	if err == nil && !errors.Is(c.cause, ErrClosed) {
		err = c.cause
	}
	return err
}

// Kill stops the client with no goodbye: it sends nothing more and closes its
// Conn. It waits for callbacks, so do not call it from one, or under a lock
// that one takes. Afterwards each queued write has either had its callback or
// is in the outbox, never both, and no callback follows.
func (c *Client) Kill() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.killed = c.killed || c.cause == nil
	c.stopAndWait()
}

func (c *Client) drained() bool { return c.queued == 0 && !c.reporting && c.cause == nil }

func (c *Client) stopAndWait() {
	c.stop(ErrClosed)
	_ = c.await(context.Background(), func() bool { return c.stopped })
}

// stop begins the client's end, which pump completes. The first cause stays.
func (c *Client) stop(cause error) {
	if c.cause == nil {
		c.cause, c.closing = cause, true
		c.core.Halt(c.now())
		c.hangUpAll()
		c.datagrams.tend(gateway.Never)
		c.kick()
	}
}

// await waits until done, which it calls under the lock, returns true. It gives
// up when ctx ends or the client has stopped. The caller holds the lock.
func (c *Client) await(ctx context.Context, done func() bool) error {
	for !done() {
		if c.stopped {
			return c.cause
		}
		if ctx.Err() != nil {
			return explain(ctx.Err(), c.trouble())
		}
		c.changed.wait(ctx, &c.mu)
	}
	return nil
}
