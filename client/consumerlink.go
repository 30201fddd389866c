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

// largeFrames holds the memory of consumers' frames of largeFrame bytes or more.
var largeFrames spare.Buffers

const largeFrame = 128 << 10

func recycle(frame *[]byte) {
	if len(*frame) >= largeFrame {
		largeFrames.Put(frame)
	}
}

// consumerLink is how a Consumer does what its core asks. It has no goroutine
// while it is idle, other than its transport's.
type consumerLink struct {
	edges  edges
	stream *stream // nil while disconnected
	timer  *time.Timer
	due    time.Duration // when the timer fires

	reportAt time.Duration // when its trouble is next reported; 0 while it has none
	reported bool
}

// A stream is one dial of a Consumer, and its [Receiver]. What it reports once it
// is no longer the current one is ignored.
type stream struct {
	consumer *Consumer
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
	if effects.HangUp != nil {
		c.failed(effects.HangUp)
	}
	if effects.Dial {
		ctx, cancel := context.WithCancel(context.Background())
		c.stream = &stream{consumer: c, cancel: cancel}
		go c.stream.dial(ctx, c.edges.transport, c.edges.next())
	}
	if s := c.stream; s != nil {
		s.unsent = append(s.unsent, effects.Frames...)
		s.flush()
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

// failed ends the connection, and notes why.
func (c *Consumer) failed(why error) {
	c.hangUp()
	if err := c.edges.failed(why); err != nil {
		c.core.Fail(err)
		c.broadcast()
	}
}

func (c *Consumer) hangUp() {
	if s := c.stream; s != nil {
		if s.cancel(); s.conn != nil {
			go closeConn(s.conn)
		}
		c.stream = nil
	}
}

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
		go c.cfg.OnTrouble(cmp.Or(c.edges.trouble, consumer.ErrRefused))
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
	if c.stream != s {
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
	buf := new([]byte)
	if len(frame) >= largeFrame {
		buf = largeFrames.Get()
	}
	*buf = append(spare.Grow(*buf, len(frame)), frame...)

	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != s {
		return
	}
	if c.core.Receive(c.now(), *buf) {
		c.frames = append(c.frames, buf)
	}
	if wire.Frame(frame).Type() == wire.TypeGreeting || !c.core.Failing() {
		trouble := c.edges.trouble
		if c.edges.succeeded(); c.core.Failing() {
			c.edges.trouble = trouble // a greeting does not end it
		}
	}
	c.drive()
	c.broadcast()
}

// Closed implements [Receiver].
func (s *stream) Closed(err error) {
	c := s.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream == s {
		c.core.Closed(c.now())
		c.failed(cmp.Or(err, errors.New("the connection was closed")))
		c.drive()
	}
}
