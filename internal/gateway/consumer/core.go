// Package consumer is the logic of a client that follows a prefix, without I/O:
// what to ask for, when an edge has failed it, and what is final. Connection 0
// carries its reads and the operations on its named position (track.go). The
// others help while it is far behind (stretch.go), or watch that its edge has not
// frozen (lookout.go). A gateway's does without any while it is idle (sleep.go).
// A Merge has one such Core for each of a cluster's groups.
//
// After each call on a Core the host calls Poll, and does what that returns. A
// Core is not safe for concurrent use. Times are on the host's monotonic clock.
package consumer

import (
	"cmp"
	"errors"
	"math"
	"time"

	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Never is the deadline of a Core that waits for nothing.
const Never = time.Duration(math.MaxInt64)

const (
	// Tracks is the most connections that a consumer reads on.
	Tracks = 4
	// Connections counts the lookout too.
	Connections = Tracks + 1
)

// Errors that end the reading.
var (
	ErrTruncated = errors.New(cursor.Missed(true))
	// ErrMayHaveMissed is the ErrTruncated of a cluster that cannot tell.
	ErrMayHaveMissed error = unsureError{}
	ErrOtherCluster        = errors.New("the position belongs to another cluster")
	// ErrDamaged says that the next records are in the archive, and that an object which has them is missing or damaged.
	ErrDamaged = errors.New("the next records cannot be read until an object of the archive is put back")
)

type unsureError struct{}

func (unsureError) Error() string { return cursor.Missed(false) }
func (unsureError) Unwrap() error { return ErrTruncated }

func missed(sure bool) error {
	if sure {
		return ErrTruncated
	}
	return ErrMayHaveMissed
}

// Why it leaves an edge.
var (
	ErrSilent  = errors.New("no answer in time")
	ErrSlow    = errors.New("other edges are much faster")
	ErrTrickle = errors.New("its answers arrive too slowly")
	ErrIdle    = errors.New("one connection is enough")
	ErrCutOff  = errors.New("it is cut off from the cluster")
	ErrRefused = errors.New("the cluster cannot show that its records are current, or is too busy")
)

// Config describes a Core.
type Config struct {
	Prefix, Name string
	Claim        wire.Claim  // its Holder is set exactly if it has a share and a Name
	Group        wire.Choose // zero for a consumer that can read only one group
	Gateway      bool        // it reads commands, which are all in the first group
	After        wire.Commit
	View         wire.ViewID // with Accepted, makes After a wire.Place
	Accepted     wire.Commit
	Own          bool      // After is the position even if it is 0, whatever the named one is
	Rewinds      bool      // After only says where to begin: see history.go
	SkipUnread   bool      // the named position may pass records that Since has passed over
	Since        int64     // as in wire.Fetch
	Replica      uint8     // as in wire.Fetch
	Cluster      *[16]byte // in which After has its meaning; nil for the first that is met
	KeepAlive    time.Duration
	MaxBytes     uint32 // as in wire.Fetch
	Edges        int
	// IsReplaced, if set, reports whether the host has the authority's statement that a cluster is replaced.
	IsReplaced func(cluster [16]byte) bool
	// SkipReleased goes on with the records that remain, where the reading would end with ErrTruncated.
	SkipReleased bool
	// StretchBytes is how much one connection reads in its turn, while the consumer is
	// so far behind that it uses several. With 0 it never does.
	StretchBytes int
	// SpreadAfter is how long it must have been behind before it does.
	SpreadAfter time.Duration
	// Rejected is wrapped by the errors that say that the client has no right to what it asks.
	Rejected error
	Random   func() uint64
	// Wake, if it has a Way, lets the consumer sleep. Its Edges, Prefix and Random are taken from here.
	Wake listen.Config
	// Thrifty spares a sleeping consumer the read in each KeepAlive. Its owner then gets an empty batch that has not caught up.
	Thrifty bool

	// These are shared by the Cores of a Merge.
	met  *clusters
	told *told // nil if there is no Merge to act on it
}

func (c *Config) start() wire.Place {
	return wire.Place{View: c.View, After: c.After, Accepted: c.Accepted}
}

// SetStart says where the consumer begins.
func (c *Config) SetStart(p wire.Place) { c.View, c.After, c.Accepted = p.View, p.After, p.Accepted }

// Effects is what the host must do for one connection, in this order.
type Effects struct {
	// HangUp, if set, is why the connection must be closed. The Core has forgotten it.
	HangUp error
	// Dial asks for a connection to the next edge.
	Dial   bool
	Frames [][]byte
	// Prefers says that Edge is to be dialled in place of the next.
	Prefers bool
	Edge    int
	// Sealed is set only for connection 0, and has no order with the rest.
	Sealed []listen.Action
}

// A Core is one consumer.
type Core struct {
	tracks [Tracks]*track // all but the first are nil until they are needed
	stretches
	lookout lookout
	given   givenViews
}

// New returns a consumer that does nothing until Start or Operate.
func New(config Config) *Core {
	config.met = cmp.Or(config.met, new(clusters))
	first := &track{config: config, pinned: config.Cluster != nil, reading: reading{at: cursor.Reader{Place: config.start()}, since: config.Since}}
	first.sleeper = newSleeper(&config)
	first.guard.looking = config.Name != "" && config.Since != 0 && !config.SkipUnread
	return &Core{tracks: [Tracks]*track{first}, given: givenViews{config.start()}}
}

// Start begins the reading. It may be repeated.
func (c *Core) Start() { c.tracks[0].start() }

// Operate queues an operation.
func (c *Core) Operate(op *Operation) {
	if op.Op == wire.PositionAdvance && op.place().Bare() {
		op.SetPlace(c.given.complete(op.Commit))
	}
	c.tracks[0].operate(op)
}

// Abandon stops repeating an operation. It may still take effect.
func (c *Core) Abandon(op *Operation) { c.tracks[0].abandon(op) }

// Failing reports whether its latest attempt at what it needs next failed.
func (c *Core) Failing() bool {
	if len(c.open) > 0 {
		return c.open[0].track != nil && c.open[0].track.failing()
	}
	return c.tracks[0].failing()
}

// Poll returns what is due on each connection, and when Poll must next be called.
func (c *Core) Poll(now time.Duration) (effects [Connections]Effects, deadline time.Duration) {
	c.lookout.report(now, c.tracks[0])
	deadline = c.shareOut(now)
	for i, l := range c.tracks {
		due := Never
		if l != nil && l.sleeper != nil {
			effects[i], due = l.sleeper.poll(now, l)
		} else if l != nil {
			effects[i], due = l.poll(now)
		}
		deadline = min(deadline, due)
	}
	var due time.Duration
	effects[Lookout], due = c.lookout.poll(now, c.tracks[0])
	return effects, min(deadline, due)
}

func (c *Core) track(connection int) *track {
	if connection == Lookout {
		return c.lookout.track
	}
	return c.tracks[connection]
}

// Receive takes a frame of a track's present connection, and may keep it as a Batch's.
func (c *Core) Receive(now time.Duration, track int, frame wire.Frame) {
	if s := c.track(track).sleeper; s != nil {
		s.heardStream(now, frame)
	}
	c.track(track).receive(now, frame)
}

// Arriving reports that a track's present connection has brought part of a frame.
// The host need call Poll after it only if it returns true.
func (c *Core) Arriving(now time.Duration, track int) bool { return c.track(track).arriving(now) }

// Hedging reports that a further edge is being dialled for a track's present connection. That edge gets its own time to greet.
func (c *Core) Hedging(now time.Duration, track int) {
	l := c.track(track)
	l.greetingDue = max(l.greetingDue, now+patience)
}

// Flowed returns when part of an answer last arrived on a connection that reads, or 0.
func (c *Core) Flowed() (last time.Duration) {
	for _, l := range c.tracks {
		if l != nil {
			last = max(last, l.flowed)
		}
	}
	return last
}

// Closed reports that a track's present connection has ended, or could not be made.
func (c *Core) Closed(now time.Duration, track int) { c.track(track).closed(now) }

// Fail ends the reading, and every operation so far, with an error that no edge will mend.
func (c *Core) Fail(err error) { c.tracks[0].fail(err) }

// Take returns the next batch, if there is one, or else why there will be no more.
func (c *Core) Take(now time.Duration) (batch Batch, ok bool, err error) {
	c.collect(now)
	if len(c.open) > 0 {
		batch, ok = c.takeFromStretch(now)
	} else if batch, ok, err = c.tracks[0].take(now); ok {
		c.gauge(now, &batch)
	} else if err == nil {
		c.spreadIfBehind(now)
	}
	if ok {
		c.given = c.given.add(&batch)
		c.tracks[0].noteTaken(&batch)
	}
	return batch, ok, err
}
