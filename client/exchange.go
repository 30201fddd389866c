package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// exchangePatience is how late an answer may be before its connection counts
	// as dead. It doubles while answers time out, to suit a slow link.
	exchangePatience    = 5 * time.Second
	maxPatienceDoubling = 4
	minRetryPause       = 10 * time.Millisecond
	maxRetryPause       = 2 * time.Second
)

// An exchange makes one request at a time, each of which is safe to repeat, and
// replaces its connection as needed.
type exchange struct {
	stream   *stream // nil while disconnected
	cluster  *[16]byte
	commit   uint64 // the latest greeting's
	lastID   uint64
	timeouts int

	mu    sync.Mutex // lets another goroutine call explain
	edges edges
}

// A stream is one connection of an exchange, and its [Receiver].
type stream struct {
	conn   Conn
	frames chan *[]byte // from frameCopies
	ended  context.Context
	end    context.CancelCauseFunc
}

var frameCopies spare.Buffers

// Frame implements [Receiver].
func (s *stream) Frame(frame []byte) {
	if f, rest, err := wire.Split(frame, wire.MaxFrame); f == nil || len(rest) > 0 {
		s.end(errors.Join(wire.ErrMalformed, err))
		return
	}
	buf := frameCopies.Get()
	*buf = append(spare.Grow(*buf, len(frame)), frame...)
	select {
	case s.frames <- buf:
	case <-s.ended.Done():
	}
}

// Closed implements [Receiver].
func (s *stream) Closed(err error) { s.end(err) }

// receive returns the next frame for which wanted returns true.
func (s *stream) receive(ctx context.Context, wanted func(wire.Frame) bool) (*[]byte, error) {
	for {
		var buf *[]byte
		select {
		case buf = <-s.frames:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-s.ended.Done():
			if len(s.frames) == 0 {
				return nil, context.Cause(s.ended)
			}
			continue // the last frame may say why
		}
		frame := wire.Frame(*buf)
		if wanted(frame) {
			return buf, nil
		}
		if refusal := new(wire.Error); frame.Type() == wire.TypeError && refusal.Decode(frame.Body()) == nil {
			return nil, refusal
		}
	}
}

// ask sends the frame that request builds until an answer of the given type
// carries its id, and returns that answer. The edge may take wait over it.
func (x *exchange) ask(ctx context.Context, wait time.Duration, answer wire.Type, request func(id uint64) []byte) (*[]byte, error) {
	for failures, puzzled := 0, 0; ; failures++ {
		frame, err := x.try(ctx, wait, answer, request)
		if err == nil {
			x.timeouts = 0
			x.mu.Lock()
			x.edges.succeeded()
			x.mu.Unlock()
			return frame, nil
		}
		x.hangUp()
		if ctx.Err() != nil {
			return nil, x.explain(ctx.Err())
		}
		if errors.Is(err, ErrOtherCluster) {
			return nil, err
		}
		if errors.Is(err, errSilent) {
			x.timeouts++
		}
		x.mu.Lock()
		if refusal, _ := errors.AsType[*wire.Error](err); refusal != nil && refusal.Code == wire.CodeMalformed {
			puzzled++
		} else {
			puzzled = 0
		}
		if err = x.edges.failed(err); puzzled >= len(x.edges.addrs) {
			err = fmt.Errorf("%w: no edge understands this client, which may be newer than they are: %w", ErrRejected, x.edges.trouble)
		}
		x.mu.Unlock()
		if err != nil {
			return nil, err
		}
		if err := pause(ctx, failures); err != nil {
			return nil, x.explain(err)
		}
	}
}

// next returns the answer that follows the last one unasked. It carries the next
// id, so a lost one cannot be passed over. On any failure next returns nil, and
// the caller asks afresh.
func (x *exchange) next(ctx context.Context, answer wire.Type) *[]byte {
	frame, err := x.try(ctx, 0, answer, nil)
	if errors.Is(err, errSilent) {
		x.timeouts++
	}
	if err != nil {
		x.hangUp()
	}
	return frame
}

func (x *exchange) try(ctx context.Context, wait time.Duration, answer wire.Type, request func(id uint64) []byte) (*[]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, wait+exchangePatience<<min(x.timeouts, maxPatienceDoubling), errSilent)
	defer cancel()
	if x.stream == nil {
		if err := x.connect(ctx); err != nil {
			return nil, err
		}
	}
	x.lastID++
	if request != nil {
		if err := x.stream.conn.Send(request(x.lastID)); err != nil {
			return nil, err
		}
	}
	return x.stream.receive(ctx, func(f wire.Frame) bool {
		return f.Type() == answer && len(f.Body()) >= 8 && binary.LittleEndian.Uint64(f.Body()) == x.lastID
	})
}

func (x *exchange) connect(ctx context.Context) error {
	s := &stream{frames: make(chan *[]byte, 2)}
	s.ended, s.end = context.WithCancelCause(context.Background())
	x.stream = s
	x.mu.Lock()
	addr := x.edges.next()
	x.mu.Unlock()
	conn, err := x.edges.transport.Dial(ctx, addr, s)
	if ctx.Err() != nil && err != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		return err
	}
	s.conn = conn
	frame, err := s.receive(ctx, func(f wire.Frame) bool { return f.Type() == wire.TypeGreeting })
	if err != nil {
		return err
	}
	var g wire.Greeting
	if err := g.Decode(wire.Frame(*frame).Body()); err != nil {
		return err
	}
	if x.cluster != nil && *x.cluster != g.Cluster {
		return fmt.Errorf("%w: edge %s serves cluster %x, not %x", ErrOtherCluster, addr, g.Cluster, *x.cluster)
	}
	x.cluster, x.commit = &g.Cluster, max(x.commit, g.Commit)
	x.mu.Lock()
	x.edges.succeeded()
	x.mu.Unlock()
	return nil
}

func (x *exchange) hangUp() {
	if s := x.stream; s != nil {
		if s.end(ErrClosed); s.conn != nil {
			closeConn(s.conn)
		}
		x.stream = nil
	}
}

func (x *exchange) explain(err error) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	return explain(err, x.edges.trouble)
}

// pause waits for a random time that doubles with the failures so far.
func pause(ctx context.Context, failures int) error {
	wait := min(minRetryPause<<min(failures, 10), maxRetryPause)
	select {
	case <-time.After(wait/2 + rand.N(wait/2)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// refusalsPerEdge is how many retry-later answers in a row make an exchange try
// the next edge: this one may be cut off from the replicas.
const refusalsPerEdge = 8

// backOff waits after a retry-later answer.
func (x *exchange) backOff(ctx context.Context, refusals int) error {
	x.mu.Lock()
	x.edges.trouble = ErrBusy
	x.mu.Unlock()
	if (refusals+1)%refusalsPerEdge == 0 {
		x.hangUp()
	}
	if err := pause(ctx, refusals); err != nil {
		return x.explain(err)
	}
	return nil
}
