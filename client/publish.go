package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The limits of a write, in bytes.
const (
	MaxTopic   = wire.MaxTopic
	MaxPayload = wire.MaxPayload
)

// A call is one write in the client's care.
type call struct {
	write wire.Write // slices of buf
	buf   []byte
	seq   uint64
	size  int // as counted among the queued bytes

	done func(Result, error) // nil for Publish, which waits on wake instead
	wake chan struct{}
	// These are guarded by the client's lock.
	result  Result
	err     error // set before the outcome only if the outbox has lost or refused the write
	settled bool  // the outcome is set, and wake is or will be signalled
	forgot  bool  // Publish has returned without the outcome
}

var calls = sync.Pool{New: func() any { return new(call) }}

// newCall checks a write and copies it.
func newCall(w Write, done func(Result, error)) (*call, error) {
	if len(w.Payload) > MaxPayload {
		return nil, fmt.Errorf("%w: a payload of %d bytes, and the limit is %d", ErrInvalid, len(w.Payload), MaxPayload)
	}
	if size := headersSize(w.Headers); size > MaxHeaders {
		return nil, fmt.Errorf("%w: headers of %d bytes, and the limit is %d", ErrInvalid, size, MaxHeaders)
	}
	k := calls.Get().(*call)
	buf := append(append(slices.Grow(k.buf[:0], len(w.Topic)+len(w.Payload)), w.Topic...), w.Payload...)
	*k = call{write: w.onWire(buf[:len(w.Topic)], buf[len(w.Topic):]), buf: buf, done: done}
	if err := k.write.CheckContent(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return k, nil
}

// onWire returns the write as it is sent, given lasting copies of its topic and payload.
func (w *Write) onWire(topic, payload []byte) wire.Write {
	m := wire.Write{Topic: topic, Payload: payload, Tag: w.Tag}
	m.Headers = encodeHeaders(nil, w.Headers)
	m.Checksum = m.Sum()
	return m
}

func (k *call) release() {
	*k = call{buf: k.buf}
	calls.Put(k)
}

// Publish appends one record and waits for its acknowledgement. Concurrent
// calls share frames. It does not keep the payload.
//
// If ctx ends first, the write is withdrawn if it can be, and the error's
// outcome is DidNotRun. Otherwise it is MayHaveRun, and the client carries on
// with the write, so do not publish it again.
func (c *Client) Publish(ctx context.Context, topic string, payload []byte) (Result, error) {
	return c.PublishWrite(ctx, Write{Topic: topic, Payload: payload})
}

// PublishWrite is [Client.Publish] for a write with a tag, a deadline, an expiry or headers.
func (c *Client) PublishWrite(ctx context.Context, w Write) (Result, error) {
	k, err := c.enqueue(ctx, w, nil)
	if err != nil {
		return Result{}, err
	}
	k.wake = c.takeWake()
	c.pumpHere(false)
	c.mu.Unlock()

	select {
	case <-k.wake:
	case <-ctx.Done():
		if err := c.forget(k, ctx.Err()); err != nil {
			return Result{}, err
		}
		<-k.wake
	}
	result, err := k.result, k.err
	c.mu.Lock()
	if len(c.wakes) < wire.MaxWindow {
		c.wakes = append(c.wakes, k.wake)
	}
	c.waking--
	if c.waking == 0 && c.gathering {
		// A new goroutine usually runs only once this one blocks, so the frame
		// also takes this caller's next write.
		c.gathering = false
		c.kick()
	}
	c.mu.Unlock()
	k.release()
	return result, err
}

// takeWake reuses channels within the client only: one from a global pool
// would break a program's tests that run under testing/synctest.
func (c *Client) takeWake() chan struct{} {
	if len(c.wakes) == 0 {
		return make(chan struct{}, 1)
	}
	wake := c.wakes[len(c.wakes)-1]
	c.wakes = c.wakes[:len(c.wakes)-1]
	return wake
}

// forget gives up waiting for a call, unless its outcome is in.
func (c *Client) forget(k *call, cause error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.settled {
		return nil
	}
	err := &Error{Outcome: MayHaveRun, Err: explain(cause, c.trouble())}
	if c.outbox == nil && c.core.Withdraw(k) {
		err.Outcome = DidNotRun
		c.uncount(k)
		c.changed.broadcast()
	}
	k.forgot = true
	return err
}

// PublishAsync queues a copy of a write, and waits only while the queue is
// full; ctx bounds that wait alone. If it returns nil, done is called once with
// the outcome. Otherwise the write did not run.
//
// Callbacks run one at a time, in the order of the writes, and never inside a
// publishing call. The client sends nothing while one runs. A callback must not
// wait for the client. It may call PublishAsync if the queue is sure to have
// room, and its own write no longer counts then. PublishAsync and LinkUp never call the Transport on the
// caller's goroutine.
func (c *Client) PublishAsync(ctx context.Context, w Write, done func(Result, error)) error {
	if done == nil {
		done = func(Result, error) {}
	}
	if _, err := c.enqueue(ctx, w, done); err != nil {
		return err
	}
	c.kick()
	c.mu.Unlock()
	return nil
}

// enqueue hands a write to the core. Unless it fails, it returns with the lock.
func (c *Client) enqueue(ctx context.Context, w Write, done func(Result, error)) (*call, error) {
	k, err := newCall(w, done)
	if err = cmp.Or(err, w.checkDeadline(), ctx.Err()); err != nil {
		return nil, &Error{Outcome: DidNotRun, Err: err}
	}
	c.mu.Lock()
	w.Deadline, w.Expires = c.toStore(w.Deadline), c.toStore(w.Expires)
	if err = c.await(ctx, c.hasRoom); err == nil && c.closing {
		err = cmp.Or(c.cause, ErrClosed)
	}
	if err != nil {
		c.mu.Unlock()
		return nil, &Error{Outcome: DidNotRun, Err: err}
	}
	c.count(k)
	if !w.Deadline.IsZero() || !w.Expires.IsZero() {
		c.timetable.Added(k.seq)
	}
	if c.backlog != nil {
		c.backlog.push(k, w)
		return k, nil
	}
	c.core.Add(c.forCore(k, w.Deadline, w.Expires))
	if c.outbox != nil {
		k.buf = nil // the outbox may keep the payload
		w.Payload, w.Headers = k.write.Payload, decodeHeaders(k.write.Headers)
		c.unsaved = append(c.unsaved, w)
	}
	return k, nil
}

func (c *Client) hasRoom() bool {
	return c.closing || c.queued < c.maxQueued && c.queuedBytes < maxQueuedBytes &&
		(c.backlog == nil || c.backlog.newBytes < maxNewBytes || c.reporting)
}

func (c *Client) count(k *call) {
	c.newest++
	k.seq = c.newest
	c.queued++
	c.callbacks += int(wire.Flag(k.done != nil, 1))
	k.size = k.write.Size()
	c.queuedBytes += k.size
}

func (c *Client) uncount(k *call) {
	c.queued--
	c.callbacks -= int(wire.Flag(k.done != nil, 1))
	c.queuedBytes -= k.size
	if c.backlog != nil {
		c.backlog.held -= k.size
	}
}

// report hands out outcomes. The caller holds the lock, which report lets go.
func (c *Client) report(finished []gateway.Finished) {
	for i := range finished {
		k := finished[i].Ref.(*call)
		if k.err == nil {
			k.result, k.err = c.resultOf(&finished[i].Outcome)
		}
		k.settled = true
		c.uncount(k)
		if k.done == nil && !k.forgot {
			c.waking++
		}
	}
	c.reporting, c.gathering = true, c.gathering || c.waking > 1
	c.mu.Unlock()
	for i := range finished {
		switch k := finished[i].Ref.(*call); {
		case k.done != nil:
			k.done(k.result, k.err)
			k.release()
		case !k.forgot:
			k.wake <- struct{}{}
		}
	}
	c.mu.Lock()
	c.reporting = false
}

func (c *Client) resultOf(o *gateway.Outcome) (Result, error) {
	switch o.Status {
	case gateway.Acknowledged, gateway.ReplyLost:
		return Result{
			Commit: uint64(o.Commit), Offset: o.Offset, Session: uint64(o.Session), Request: uint64(o.Request),
			ReplyLost: o.Status == gateway.ReplyLost,
		}, nil
	case gateway.Refused:
		return Result{}, &Error{Outcome: DidNotRun, Err: refusal(o.Reason)}
	case gateway.Unknown:
		return Result{}, &Error{Outcome: MayHaveRun, Err: ErrUnknown}
	}
	if o.Status == gateway.Unsent && c.outbox == nil {
		return Result{}, &Error{Outcome: DidNotRun, Err: cmp.Or(c.cause, c.rejection)}
	}
	return Result{}, &Error{Outcome: MayHaveRun, Err: c.cause}
}

func refusal(reason uint64) error {
	switch reason {
	case wire.RefusedForbidden:
		return fmt.Errorf("%w: the credential has no right to the topic", ErrRefused)
	case wire.RefusedTopicLimit:
		return fmt.Errorf("%w: the topic is new, and the cluster or this credential has as many as it may", ErrRefused)
	case wire.RefusedLate:
		return ErrLate
	case wire.RefusedTimeUnknown:
		return ErrTimeUnknown
	case wire.RefusedTooSlow:
		return fmt.Errorf("%w: commits are slow, and too little time was left to store it by its deadline", ErrRefused)
	case gateway.RefusedOldFormat:
		return ErrOldCluster
	}
	return fmt.Errorf("%w by the broker, for a reason that is no longer held", ErrRefused)
}
