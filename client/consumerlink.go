package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/base/segment"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Trouble is reported once it has lasted troubleAfter, and again every troubleEvery.
const (
	troubleAfter = 5 * time.Second
	troubleEvery = time.Minute
)

// After narrowAfter silent connections, a consumer suspects a path that drops large packets.
// One that has yet to get any suspects it after the first.
const narrowAfter = 2

// largeFrames holds the memory of consumers' frames of largeFrame bytes or more.
var largeFrames spare.Buffers

const largeFrame = 128 << 10

func recycle(frame []byte) {
	if len(frame) >= largeFrame {
		largeFrames.Put(new(frame))
	}
}

// consumerLink is how a Consumer does what its core asks. It has no goroutine
// while it is idle, other than its transport's.
type consumerLink struct {
	groups []*tracks // at least as many as the merge has Cores
	bulk   bool      // it is no gateway, and may read enough to gain by large segments
	timer  *time.Timer
	due    time.Duration // when the timer fires

	gotLarge bool // a frame of several segments has come

	reportAt time.Duration // when its trouble is next reported; 0 while it has none
	reported bool
}

// tracks are one Core's connections. All but the first are nil until they are used.
type tracks [consumer.Connections]*track

// A track is one of the connections that the core may ask for.
type track struct {
	edges    edges
	stream   *stream // nil while disconnected
	silences int     // connections in a row that ended in silence, since a frame of several segments
}

// A stream is one dial of a Consumer, and its [Receiver]. What it reports once it
// is no longer the current one is ignored.
type stream struct {
	consumer     *Consumer
	group, track int
	cancel       context.CancelFunc // of the dial
	conn         Conn               // nil until that is over
	unsent       [][]byte
	sending      bool
}

// now counts suspends, as expiries do. The consumer is locked.
func (c *Consumer) now() time.Duration { return c.steady.Now() }

// drive is the host's duty after each event. The consumer is locked and open.
func (c *Consumer) drive() {
	now, deadline := c.now(), consumer.Never
	for again := true; again; {
		deadline = consumer.Never
		for group := range c.merge.Groups() {
			effects, due := c.merge.Core(group).Poll(now)
			for i := range effects {
				c.perform(group, i, &effects[i])
			}
			deadline = min(deadline, due)
		}
		var due time.Duration
		again, due = c.merge.Step(now)
		deadline = min(deadline, due)
		c.addGroups()
	}
	c.watchTrouble(now)
	if c.reportAt != 0 {
		deadline = min(deadline, c.reportAt)
	}
	switch {
	case c.timer == nil:
		c.timer, c.due = time.AfterFunc(deadline-now, c.tick), deadline
	case deadline < c.due: // a later one is set when the timer fires
		c.timer.Reset(deadline - now)
		c.due = deadline
	}
}

// addGroups gives each new Core its first track. They begin at different edges.
func (c *Consumer) addGroups() {
	for first := &c.groups[0][0].edges; len(c.groups) < c.merge.Groups(); {
		first.trouble = nil // it was only told of the groups
		c.groups = append(c.groups, &tracks{first.beside(len(c.groups))})
	}
}

// beside returns a track whose first edge is so many further on than this one's.
func (e *edges) beside(steps int) *track {
	if e.order == nil {
		e.order = rand.Perm(len(e.addrs))
	}
	return &track{edges: edges{transport: e.transport, succession: e.succession, addrs: e.addrs, greeted: e.greeted, order: e.order, current: e.current + steps - 1}}
}

func (c *Consumer) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due = consumer.Never
	if !c.closed {
		c.drive()
		c.changed.broadcast()
	}
}

func (c *Consumer) perform(group, i int, effects *consumer.Effects) {
	tracks := c.groups[group]
	for i := range effects.Sealed {
		c.performSealed(&effects.Sealed[i])
	}
	if errors.Is(effects.HangUp, consumer.ErrAsleep) {
		tracks[i].hangUp()
	} else if effects.HangUp != nil {
		c.failed(group, i, effects.HangUp)
	}
	if effects.Dial {
		if tracks[i] == nil { // each begins at another edge
			tracks[i] = tracks[0].edges.beside(i)
			tracks[i].edges.greeted = true
		}
		ctx, cancel := context.WithCancel(context.Background())
		l := tracks[i]
		if c.bulk && (l.silences == 0 || c.gotLarge && l.silences < narrowAfter) {
			ctx = context.WithValue(ctx, wideSegments{}, true)
		}
		addr := l.edges.next()
		if effects.Prefers {
			addr = l.edges.addrs[effects.Edge]
			l.edges.turnTo(addr)
		}
		if i == consumer.Lookout && addr == tracks[0].edges.addr() {
			addr = l.edges.next()
		}
		l.stream = &stream{consumer: c, group: group, track: i, cancel: cancel}
		// After a silence a listener's link or edges are more likely slow, and more handshakes would make that worse.
		// Any other consumer needs a hedge once its silences have made it wait long for a greeting.
		if ctx = l.edges.succession.within(ctx); i == 0 && (!c.bulk && l.silences == 0 || c.bulk && l.silences > 1) {
			go (&hedge{owner: l.stream, cancel: cancel, frugal: c.bulk}).run(ctx, l.edges.transport, l.edges.upcoming())
		} else {
			go l.stream.dial(ctx, l.edges.transport, addr)
		}
	}
	if len(effects.Frames) > 0 {
		s := tracks[i].stream
		s.unsent = append(s.unsent, effects.Frames...)
		s.flush()
	}
}

// failed ends a track's connection, and notes why.
func (c *Consumer) failed(group, i int, why error) {
	l := c.groups[group][i]
	l.hangUp()
	if errors.Is(why, consumer.ErrSilent) {
		l.silences++
	}
	if err := l.edges.failed(why); err != nil {
		c.merge.Core(group).Fail(err)
		c.changed.broadcast()
	}
}

func (l *track) hangUp() {
	if s := l.stream; s != nil {
		s.cancel()
		if s.conn != nil {
			go closeConn(s.conn)
		}
		l.stream = nil
	}
}

// current reports whether the stream is still its track's. The consumer is locked.
func (s *stream) current() bool { return s.consumer.groups[s.group][s.track].stream == s }

// trouble returns why a group is not being served, or nil if all are.
func (c *Consumer) trouble() error {
	for group, tracks := range c.groups[:c.merge.Groups()] {
		if !c.merge.Core(group).Failing() {
			continue
		}
		why := cmp.Or(tracks[0].edges.trouble, consumer.ErrRefused)
		if c.merge.Groups() > 1 {
			why = fmt.Errorf("group %d: %w", group, why)
		}
		return why
	}
	return nil
}

func (c *Consumer) watchTrouble(now time.Duration) {
	trouble := c.trouble()
	switch {
	case trouble == nil:
		if c.reported {
			go c.cfg.OnTrouble(nil)
		}
		c.reportAt, c.reported = 0, false
	case c.reportAt == 0:
		c.reportAt = now + troubleAfter
	case now >= c.reportAt:
		c.reportAt, c.reported = now+troubleEvery, true
		go c.cfg.OnTrouble(trouble)
	}
}

func (s *stream) dial(ctx context.Context, transport Transport, addr string) {
	conn, err := transport.Dial(ctx, addr, s)
	if err != nil {
		s.Closed(err)
	} else {
		s.dialled(conn)
	}
}

func (s *stream) hedging() {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.current() {
		c.merge.Core(s.group).Hedging(c.now(), s.track)
	}
}

func (s *stream) turnTo(addr string) {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.current() {
		c.groups[s.group][s.track].edges.turnTo(addr)
	}
}

func (s *stream) dialled(conn Conn) {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.current() {
		go closeConn(conn)
		return
	}
	s.conn = conn
	s.flush()
}

// flush sends on a goroutine of its own, since Send may block.
func (s *stream) flush() {
	if s.conn == nil || s.sending || len(s.unsent) == 0 {
		return
	}
	s.sending = true
	go func() {
		c := s.consumer
		c.mu.Lock()
		for len(s.unsent) > 0 {
			frame := s.unsent[0]
			s.unsent = s.unsent[1:]
			c.mu.Unlock()
			if err := s.conn.Send(frame); err != nil {
				s.Closed(err)
				return
			}
			c.mu.Lock()
		}
		s.unsent, s.sending = nil, false
		c.mu.Unlock()
	}()
}

// Frame implements [Receiver].
func (s *stream) Frame(frame []byte) {
	if f, rest, err := wire.Split(frame, wire.MaxFrame); f == nil || len(rest) > 0 {
		s.Closed(errors.Join(wire.ErrMalformed, err))
		return
	}
	var buf []byte
	if len(frame) >= largeFrame {
		buf = *largeFrames.Get()
	}
	s.keep(append(spare.Grow(buf, len(frame)), frame...))
}

// keep implements frameKeeper.
func (s *stream) keep(frame []byte) {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.current() {
		return
	}
	core := c.merge.Core(s.group)
	core.Receive(c.now(), s.track, frame)
	if exporter, able := s.conn.(KeyExporter); able && wire.Frame(frame).Type() == wire.TypeTicket {
		if keys, err := exporter.ExportKeyingMaterial(seal.ExporterLabel, nil, seal.KeysSize); err == nil {
			core.TakeTicket(c.now(), frame, (*seal.Keys)(keys))
		}
	}
	if len(frame) > segment.Narrow {
		c.groups[s.group][s.track].silences, c.gotLarge = 0, true
	}
	if edges := &c.groups[s.group][s.track].edges; wire.Frame(frame).Type() == wire.TypeGreeting || !core.Failing() {
		trouble := edges.trouble
		edges.succeeded()
		if core.Failing() {
			edges.trouble = trouble // a greeting does not end it
		}
	}
	c.drive()
	c.changed.broadcast()
}

// arriving implements arrivalWatcher.
func (s *stream) arriving() {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.current() && c.merge.Core(s.group).Arriving(c.now(), s.track) {
		c.drive()
		c.changed.broadcast()
	}
}

// Closed implements [Receiver].
func (s *stream) Closed(err error) {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.current() {
		c.merge.Core(s.group).Closed(c.now(), s.track)
		c.failed(s.group, s.track, cmp.Or(err, errors.New("the connection was closed")))
		c.drive()
	}
}
