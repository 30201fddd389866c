package consumer

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// window is how many batches may be on their way or waiting to be taken.
	window = 4
	// slowLinkBytes is the size of an answer once answers have timed out.
	slowLinkBytes = 16 << 10
	// staleAfter is how long a batch may wait to be taken and still say that it has caught up.
	staleAfter = 500 * time.Millisecond
)

// A Batch is one answer.
type Batch struct {
	wire.Delivery
	After   uint64 // the position that it follows
	arrived time.Duration
}

type reading struct {
	started  bool
	placed   bool // position is known
	position uint64
	since    int64
	onward   bool // see wire.Delivery.Onward
	err      error

	expected, allowed uint64 // the ID of the next answer, or 0 if none is asked for; and the last that may come
	deliveryDue       time.Duration
	atEnd             bool // so the next fetch waits for a record

	batches  []Batch
	caughtUp bool // a batch that was taken has said so
}

// Start begins the reading. It may be repeated.
func (c *Core) Start() {
	if c.started {
		return
	}
	if c.started, c.placed = true, c.config.Name == ""; !c.placed {
		c.operations = append(c.operations, &Operation{Op: wire.PositionOpen, Commit: c.config.After, places: true})
	}
}

func (c *Core) wantsRecords() bool { return c.placed && c.err == nil && len(c.batches) < window }

func (c *Core) sendFetch() {
	if !c.wantsRecords() {
		return
	}
	ahead := uint64(window - 1 - len(c.batches))
	if c.expected != 0 {
		// More is allowed in good time, but not for each batch.
		if c.allowed < c.expected+ahead/2 && !c.atEnd {
			if c.allowed < c.expected {
				c.deliveryDue = c.now + c.patience()
			}
			c.allowed = c.expected + ahead
			c.send(&wire.Continue{ID: c.allowed})
		}
		return
	}
	var wait time.Duration
	if c.atEnd {
		wait = c.config.KeepAlive - c.upTo(c.config.KeepAlive/8) // so that a fleet drifts apart
	}
	m := wire.Fetch{
		ID: c.newID(), After: c.position, Since: c.since, MaxBytes: c.config.MaxBytes, Wait: uint32(wait.Milliseconds()),
		Ahead: uint8(ahead), Replica: c.config.Replica, Onward: c.onward, Prefix: []byte(c.config.Prefix),
	}
	if c.timeouts > 0 {
		m.MaxBytes = slowLinkBytes
	}
	if ahead == 0 {
		m.Ahead = 1 // with none the edge would end the fetch, rather than wait for a Continue
	}
	c.expected, c.allowed, c.deliveryDue = m.ID, m.ID+uint64(m.Ahead), c.now+wait+c.patience()
	c.send(&m)
}

func (c *Core) delivered(body []byte) (kept bool, err error) {
	var m wire.Delivery
	if err := m.Decode(body); err != nil || c.expected == 0 || m.ID < c.expected {
		return false, err
	}
	if m.ID != c.expected {
		c.expected = 0 // one was lost, and the next would skip its records
		return false, nil
	}
	c.expected = 0
	switch {
	case m.Result == wire.RetryLater:
		c.atEnd = false
		c.refused(m.Elsewhere)
	case m.Result == wire.Truncated:
		c.truncated(fmt.Errorf("%w: the position is %d, and retention has passed %d", ErrTruncated, c.position, m.Floor))
	case m.Result == wire.Invalid && c.config.Replica != 0:
		c.stopReading(fmt.Errorf("the cluster has no replica %d", c.config.Replica-1))
	case m.Result != wire.OK:
		c.stopReading(fmt.Errorf("%w: reading prefix %q is %s", c.config.Rejected, c.config.Prefix, m.Result))
	case m.CaughtUp && m.Head < c.config.After:
		c.stopReading(fmt.Errorf("%w: it is %d, and this one has reached only %d", ErrOtherCluster, c.config.After, m.Head))
	default:
		c.accept(&m)
		return true, nil
	}
	return false, nil
}

func (c *Core) accept(m *wire.Delivery) {
	c.succeeded(c.now - (c.deliveryDue - c.patience()))
	if m.Count > 0 {
		c.since = 0 // times never fall
	}
	m.Through = max(c.position, m.Through)
	c.batches = append(c.batches, Batch{*m, c.position, c.now})
	c.position, c.atEnd, c.onward = m.Through, m.CaughtUp, m.Onward
	if m.More() {
		c.expected, c.deliveryDue = m.ID+1, c.now+c.patience()
	}
}

// truncated ends the reading, unless it goes by the named position and that has
// moved on: an earlier run's last Commit may take effect after this run has begun.
func (c *Core) truncated(err error) {
	if c.config.Name == "" || c.config.After != 0 {
		c.stopReading(err)
		return
	}
	c.placed = false
	c.operations = append(c.operations, &Operation{Op: wire.PositionAdvance, places: true, unlessMoved: err})
}

func (c *Core) stopReading(err error) {
	if c.expected = 0; c.err == nil && c.started {
		c.err = err
	}
}

// Take returns the next batch, if there is one, or else why there will be no more.
func (c *Core) Take(now time.Duration) (batch Batch, ok bool, err error) {
	if len(c.batches) == 0 {
		return Batch{}, false, c.err
	}
	batch, c.batches[0], c.batches = c.batches[0], Batch{}, c.batches[1:]
	// The first to catch up speaks of when the reading started, which stays true.
	if batch.CaughtUp && c.caughtUp && now-batch.arrived > staleAfter {
		if batch.CaughtUp = false; len(c.batches) == 0 && c.atEnd {
			c.expected, c.atEnd = 0, false // ask again, without waiting
		}
	}
	c.caughtUp = c.caughtUp || batch.CaughtUp
	return batch, true, nil
}
