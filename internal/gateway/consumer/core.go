// Package consumer is the logic of a client that follows a prefix, without I/O:
// what to ask for, when an edge has failed it, and what is final. One connection
// carries both its reads and the operations on its named position.
//
// After each call on a Core the host calls Poll, and does what that returns. A
// Core is not safe for concurrent use. Times are on the host's monotonic clock.
package consumer

import (
	"errors"
	"fmt"
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Never is the deadline of a Core that waits for nothing.
const Never = time.Duration(math.MaxInt64)

const (
	// patience is how late an answer may be before its connection counts as dead.
	// It doubles while answers time out, to suit a slow link.
	patience    = 5 * time.Second
	maxDoubling = 5
	// The pause after a failure doubles from minPause to maxPause, or for a
	// listener to an eighth of its keep-alive, since a whole fleet may be pausing.
	minPause = 10 * time.Millisecond
	maxPause = 2 * time.Second
	// refusalsPerEdge answers of retry_later in a row make it try the next edge.
	refusalsPerEdge = 2
)

// Errors that end the reading.
var (
	ErrTruncated    = errors.New("records that were not yet read have been dropped")
	ErrOtherCluster = errors.New("the position belongs to another cluster")
)

// Why it leaves an edge.
var (
	ErrSilent  = errors.New("no answer in time")
	ErrCutOff  = errors.New("it is cut off from the cluster")
	ErrRefused = errors.New("the cluster cannot show that its records are current, or is too busy")
)

// Config describes a Core.
type Config struct {
	Prefix, Name string
	After        uint64
	Since        int64     // as in wire.Fetch
	Replica      uint8     // as in wire.Fetch
	Cluster      *[16]byte // in which After has its meaning; nil for the first that is met
	KeepAlive    time.Duration
	MaxBytes     uint32 // as in wire.Fetch
	Edges        int
	// Rejected is wrapped by the errors that say that the client has no right to what it asks.
	Rejected error
	Random   func() uint64
}

// Effects is what the host must do, in this order.
type Effects struct {
	// HangUp, if set, is why the connection must be closed. The Core has forgotten it.
	HangUp error
	// Dial asks for a connection to the next edge.
	Dial   bool
	Frames [][]byte
}

// A Core is one consumer.
type Core struct {
	config  Config
	now     time.Duration
	effects Effects

	connected, greeted bool
	greetingDue        time.Duration
	heard              time.Duration
	resume             time.Duration // nothing is sent or dialled before then
	lastID             uint64

	// In a row:
	failures, refusals, timeouts int
	foreign, puzzled             int // edges of another cluster, and those that did not understand

	reading
	operations []*Operation // in order; only the first is sent
	opened     bool         // the named position has been made or found
}

// New returns a consumer that does nothing until Start or Operate.
func New(config Config) *Core {
	return &Core{config: config, reading: reading{position: config.After, since: config.Since}}
}

// Cluster returns the cluster's id, once there has been a batch.
func (c *Core) Cluster() [16]byte { return *c.config.Cluster }

// Failing reports whether its latest attempt failed.
func (c *Core) Failing() bool { return c.failures > 0 && c.busy() }

func (c *Core) busy() bool { return len(c.operations) > 0 || c.started && c.err == nil }

// Poll returns what is due, and when Poll must next be called.
func (c *Core) Poll(now time.Duration) (effects Effects, deadline time.Duration) {
	c.now = now
	if c.connected && now >= c.answerDue() {
		c.timeOut()
	}
	switch {
	case now < c.resume:
	case !c.connected && (len(c.operations) > 0 || c.wantsRecords()):
		c.connected, c.greetingDue, c.effects.Dial = true, now+c.patience(), true
	case c.greeted:
		c.sendOperation()
		c.sendFetch()
	}
	if deadline = c.answerDue(); now < c.resume && c.busy() {
		deadline = min(deadline, c.resume)
	}
	effects, c.effects = c.effects, Effects{}
	return effects, deadline
}

func (c *Core) patience() time.Duration { return patience << min(c.timeouts, maxDoubling) }

// answerDue returns when the edge will have been silent for too long.
func (c *Core) answerDue() time.Duration {
	due := Never
	if c.connected && !c.greeted {
		due = c.greetingDue
	}
	if c.expected != 0 && c.expected <= c.allowed {
		due = min(due, c.deliveryDue)
	}
	if op := c.sentOperation(); op != nil {
		due = min(due, op.sentAt+c.patience())
	}
	return due
}

func (c *Core) timeOut() {
	if op := c.sentOperation(); op != nil && c.now >= op.sentAt+c.patience() && c.heard > op.sentAt {
		if op.id = 0; c.now < c.answerDue() {
			return // the connection works, so only ask again
		}
	}
	c.timeouts++
	c.hangUp(ErrSilent)
}

func (c *Core) send(m wire.Message) { c.effects.Frames = append(c.effects.Frames, m.Append(nil)) }

// newID leaves room for the answers that follow the first.
func (c *Core) newID() uint64 {
	c.lastID += 1 << 32
	return c.lastID
}

// Receive takes a frame of the present connection. It returns true if it has
// made a batch of the frame, whose bytes must then last until that is done with.
func (c *Core) Receive(now time.Duration, frame wire.Frame) (kept bool) {
	c.now, c.heard = now, now
	var err error
	switch frame.Type() {
	case wire.TypeGreeting:
		err = c.greet(frame.Body())
	case wire.TypeDelivery:
		kept, err = c.delivered(frame.Body())
	case wire.TypePositioned:
		err = c.positioned(frame.Body())
	case wire.TypeError:
		refusal := new(wire.Error)
		if err = refusal.Decode(frame.Body()); err == nil {
			err = refusal
		}
		if refusal.Code == wire.CodeMalformed {
			if c.puzzled++; c.puzzled >= c.config.Edges {
				c.Fail(fmt.Errorf("%w: no edge understands this client, which may be newer than they are: %w", c.config.Rejected, err))
			}
		}
	}
	if err != nil {
		c.hangUp(err)
	}
	return kept
}

func (c *Core) greet(body []byte) error {
	var m wire.Greeting
	if err := m.Decode(body); err != nil {
		return err
	}
	if want := c.config.Cluster; want != nil && *want != m.Cluster {
		// One edge that is left over from before a salvage does not speak for the rest.
		err := fmt.Errorf("it serves cluster %x, not %x", m.Cluster, *want)
		if c.foreign++; c.foreign >= c.config.Edges {
			c.Fail(fmt.Errorf("%w: the edges serve cluster %x, not %x", ErrOtherCluster, m.Cluster, *want))
		}
		return err
	}
	c.config.Cluster, c.greeted, c.foreign = &m.Cluster, true, 0
	return nil
}

// Closed reports that the present connection has ended, or could not be made.
func (c *Core) Closed(now time.Duration) {
	c.now, c.foreign = now, 0
	c.disconnect()
}

func (c *Core) hangUp(why error) {
	c.effects = Effects{HangUp: why}
	c.disconnect()
}

func (c *Core) disconnect() {
	if op := c.sentOperation(); op != nil {
		op.id = 0
	}
	c.connected, c.greeted, c.expected, c.refusals, c.atEnd = false, false, 0, 0, false
	c.pause()
}

func (c *Core) pause() {
	longest := min(minPause<<min(c.failures, 16), max(maxPause, c.config.KeepAlive/8))
	c.failures++
	c.resume = c.now + longest - c.upTo(longest/2)
}

func (c *Core) upTo(d time.Duration) time.Duration {
	return time.Duration(c.config.Random() % uint64(d+1))
}

// refused follows an answer of retry_later.
func (c *Core) refused(elsewhere bool) {
	why := ErrRefused
	if elsewhere {
		why = ErrCutOff
	}
	if c.refusals++; elsewhere || c.refusals >= refusalsPerEdge {
		c.hangUp(why)
	} else {
		c.pause()
	}
}

// succeeded follows a useful answer that took so long beyond its wait.
func (c *Core) succeeded(took time.Duration) {
	c.failures, c.refusals, c.puzzled = 0, 0, 0
	if took < c.patience()/4 {
		c.timeouts = max(0, c.timeouts-1)
	}
}

// Fail ends the reading, and every operation so far, with an error that no edge will mend.
func (c *Core) Fail(err error) {
	c.stopReading(err)
	for len(c.operations) > 0 {
		c.finish(err)
	}
}
