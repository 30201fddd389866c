package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Trouble is reported once it has lasted troubleAfter, and again every troubleEvery.
const (
	troubleAfter = 5 * time.Second
	troubleEvery = time.Minute
)

// After narrowAfter silent connections, a consumer suspects a path that drops large packets.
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
	tracks [consumer.Connections]*track // nil until first used
	bulk   bool                         // it is no gateway, and may read enough to gain by large segments
	timer  *time.Timer
	due    time.Duration // when the timer fires

	reportAt time.Duration // when its trouble is next reported; 0 while it has none
	reported bool
}

// A track is one of the connections that the core may ask for.
type track struct {
	edges    edges
	stream   *stream // nil while disconnected
	silences int     // connections in a row that ended in silence, since a frame of several segments
}

// A stream is one dial of a Consumer, and its [Receiver]. What it reports once it
// is no longer the current one is ignored.
type stream struct {
	consumer *Consumer
	track    int
	cancel   context.CancelFunc // of the dial
	conn     Conn               // nil until that is over
	unsent   [][]byte
	sending  bool
}

func (c *Consumer) now() time.Duration { return time.Since(c.born) }

// drive is the host's duty after each event. The consumer is locked and open.
func (c *Consumer) drive() {
	now := c.now()
	effects, deadline := c.core.Poll(now)
	for i := range effects {
		c.perform(i, &effects[i])
	}
	if c.watchTrouble(now); c.reportAt != 0 {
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

func (c *Consumer) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.due = consumer.Never; !c.closed {
		c.drive()
	}
}

func (c *Consumer) perform(i int, effects *consumer.Effects) {
	if effects.HangUp != nil {
		c.failed(i, effects.HangUp)
	}
	if effects.Dial {
		if c.tracks[i] == nil { // each begins at another edge
			first := &c.tracks[0].edges
			c.tracks[i] = &track{edges: edges{transport: first.transport, addrs: first.addrs, greeted: true, order: first.order, current: first.current + i - 1}}
		}
		ctx, cancel := context.WithCancel(context.Background())
		l := c.tracks[i]
		if c.bulk && l.silences < narrowAfter {
			ctx = context.WithValue(ctx, wideSegments{}, true)
		}
		addr := l.edges.next()
		if i == consumer.Lookout && addr == c.tracks[0].edges.addr() {
			addr = l.edges.next()
		}
		l.stream = &stream{consumer: c, track: i, cancel: cancel}
		go l.stream.dial(ctx, l.edges.transport, addr)
	}
	if len(effects.Frames) > 0 {
		s := c.tracks[i].stream
		s.unsent = append(s.unsent, effects.Frames...)
		s.flush()
	}
}

// failed ends a track's connection, and notes why.
func (c *Consumer) failed(i int, why error) {
	c.tracks[i].hangUp()
	if errors.Is(why, consumer.ErrSilent) {
		c.tracks[i].silences++
	}
	if err := c.tracks[i].edges.failed(why); err != nil {
		c.core.Fail(err)
		c.changed.broadcast()
	}
}

func (l *track) hangUp() {
	if s := l.stream; s != nil {
		if s.cancel(); s.conn != nil {
			go closeConn(s.conn)
		}
		l.stream = nil
	}
}

// current reports whether the stream is still its track's. The consumer is locked.
func (s *stream) current() bool { return s.consumer.tracks[s.track].stream == s }

func (c *Consumer) watchTrouble(now time.Duration) {
	switch {
	case !c.core.Failing():
		if c.reported {
			go c.cfg.OnTrouble(nil)
		}
		c.reportAt, c.reported = 0, false
	case c.reportAt == 0:
		c.reportAt = now + troubleAfter
	case now >= c.reportAt:
		c.reportAt, c.reported = now+troubleEvery, true
		go c.cfg.OnTrouble(cmp.Or(c.tracks[0].edges.trouble, consumer.ErrRefused))
	}
}

func (s *stream) dial(ctx context.Context, transport Transport, addr string) {
	conn, err := transport.Dial(ctx, addr, s)
	if err != nil {
		s.Closed(err)
		return
	}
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
	buf = append(spare.Grow(buf, len(frame)), frame...)

	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.current() {
		return
	}
	c.core.Receive(c.now(), s.track, buf)
	if len(frame) > narrowSegment {
		c.tracks[s.track].silences = 0
	}
	if edges := &c.tracks[s.track].edges; wire.Frame(frame).Type() == wire.TypeGreeting || !c.core.Failing() {
		trouble := edges.trouble
		if edges.succeeded(); c.core.Failing() {
			edges.trouble = trouble // a greeting does not end it
		}
	}
	c.drive()
	c.changed.broadcast()
}

// Closed implements [Receiver].
func (s *stream) Closed(err error) {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.current() {
		c.core.Closed(c.now(), s.track)
		c.failed(s.track, cmp.Or(err, errors.New("the connection was closed")))
		c.drive()
	}
}
