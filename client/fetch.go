package client

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// longPoll is how long a replica holds a read that has nothing to return.
	longPoll = 2 * time.Second
	// settling is how long a new consumer reads before it counts as caught up.
	// A write acknowledged just before it started reaches the backups in less.
	settling = 100 * time.Millisecond
	// maxBehind is how long the cluster may seem not to have reached the
	// starting position before that position is taken to be wrong.
	maxBehind = 3 * time.Second
)

// fetched is the answer to one read.
type fetched struct {
	frame *[]byte
	head  wire.Records
	batch Batch // but for its records
}

// fetch reads until it fails or the consumer is closed.
func (c *Consumer) fetch() error {
	position := c.cfg.After
	if c.cfg.Name != "" {
		stored, err := c.position(c.ctx, &c.reads, wire.PositionOpen, position)
		if err != nil {
			return err
		}
		if position == 0 {
			position = stored
		}
	}
	began, behindSince := time.Now(), time.Time{}
	wait, reached, more := settling, false, false
	for {
		f, err := c.read(position, wait, more)
		if err != nil {
			return err
		}
		more = f.head.More()
		if reached = reached || f.head.Head >= c.cfg.After; !reached {
			if behindSince = cmp.Or(behindSince, time.Now()); time.Since(behindSince) > maxBehind {
				return fmt.Errorf("%w: it is %d, and this one has reached only %d", ErrOtherCluster, c.cfg.After, f.head.Head)
			}
			continue
		}
		position = max(position, f.head.Through)
		f.batch = Batch{
			Through: position, Cluster: hex.EncodeToString(c.reads.cluster[:]),
			CaughtUp: position >= f.head.Head && time.Since(began) >= settling,
		}
		if f.batch.CaughtUp {
			wait = longPoll
		}
		select {
		case c.fetched <- f:
		case <-c.ctx.Done():
			return ErrClosed
		}
	}
}

// read returns the records after a position. If more is set, the edge is already
// sending them.
func (c *Consumer) read(after uint64, wait time.Duration, more bool) (f fetched, err error) {
	ctx, x := c.ctx, &c.reads
	read := wire.Read{Follow: true, After: after, Wait: uint32(wait.Milliseconds()), Prefix: []byte(c.cfg.Prefix)}
	if c.cfg.Replica != nil {
		read.Replica = uint8(*c.cfg.Replica + 1)
	}
	for refusals := 0; ; refusals++ {
		if f.frame = nil; more && refusals == 0 {
			f.frame = x.next(ctx, wire.TypeRecords)
		}
		if f.frame == nil {
			f.frame, err = x.ask(ctx, wait, wire.TypeRecords, func(id uint64) []byte {
				read.ID, read.AtLeast = id, x.commit
				return read.Append(nil)
			})
		}
		if err == nil {
			err = f.head.Decode(wire.Frame(*f.frame).Body())
		}
		switch {
		case err != nil || f.head.Result == wire.OK:
			return f, err
		case f.head.Result == wire.Truncated:
			return f, fmt.Errorf("%w: the position is %d, and retention has passed %d", ErrTruncated, after, f.head.Floor)
		case f.head.Result == wire.Invalid && c.cfg.Replica != nil:
			return f, fmt.Errorf("the cluster has no replica %d", *c.cfg.Replica)
		case f.head.Result != wire.RetryLater:
			return f, fmt.Errorf("%w: reading prefix %q is %s", ErrRejected, c.cfg.Prefix, f.head.Result)
		}
		if err := x.backOff(ctx, refusals); err != nil {
			return f, err
		}
	}
}
