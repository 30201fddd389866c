package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/wire"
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
	// maxScouts is how many reads a consumer that is far behind has under way.
	maxScouts = 4
	// scoutBytes is the least answer that counts as full. After a smaller one
	// there is too little left to read for scouts to help.
	scoutBytes = 512 << 10
)

// fetched is the answer to one read.
type fetched struct {
	frame     *[]byte
	head      wire.Records
	after     uint64 // where the read began
	delivered uint64 // records up to here were in earlier batches
	batch     Batch  // but for its records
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
	var ahead scouts
	defer ahead.recall()
	began, behindSince := time.Now(), time.Time{}
	wait, reached := settling, false
	for {
		f, ok := ahead.take(position)
		if !ok {
			var err error
			if f, err = c.read(c.ctx, &c.reads, position, wait); err != nil {
				return err
			}
		}
		if reached = reached || f.head.Head >= c.cfg.After; !reached {
			if behindSince = cmp.Or(behindSince, time.Now()); time.Since(behindSince) > maxBehind {
				return fmt.Errorf("%w: it is %d, and this one has reached only %d", ErrOtherCluster, c.cfg.After, f.head.Head)
			}
			continue
		}
		f.delivered, position = position, max(position, f.head.Through)
		f.batch = Batch{
			Through: position, Cluster: hex.EncodeToString(c.reads.cluster[:]),
			// A scout's answer may have waited long, and its head is then old.
			CaughtUp: !ok && position >= f.head.Head && time.Since(began) >= settling,
		}
		if f.batch.CaughtUp {
			wait = longPoll
			ahead.recall()
		}
		ahead.send(c, &f)
		select {
		case c.fetched <- f:
		case <-c.ctx.Done():
			return ErrClosed
		}
	}
}

func (c *Consumer) read(ctx context.Context, x *exchange, after uint64, wait time.Duration) (f fetched, err error) {
	read := wire.Read{After: after, Wait: uint32(wait.Milliseconds()), Prefix: []byte(c.cfg.Prefix)}
	if c.cfg.Replica != nil {
		read.Replica = uint8(*c.cfg.Replica + 1)
	}
	f.after = after
	for refusals := 0; ; refusals++ {
		f.frame, err = x.ask(ctx, wait, wire.TypeRecords, func(id uint64) []byte {
			read.ID, read.AtLeast = id, x.commit
			return read.Append(nil)
		})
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

// scouts read ahead of a consumer that is far behind, each on a connection of
// its own. Where a read will end is known only from its answer, so each scout
// starts a little before where the one in front is expected to. An overlap is
// dropped; a gap, or a scout's failure, is left to an ordinary read.
type scouts struct {
	out    []*scout // by where they start
	idle   []*scout
	ctx    context.Context // nil while there are none
	cancel context.CancelFunc
}

type scout struct {
	exchange
	after  uint64
	busy   sync.WaitGroup
	answer fetched
	err    error
}

// send sends out scouts beyond the latest answer.
func (s *scouts) send(c *Consumer, latest *fetched) {
	step := (latest.head.Through - latest.after) / 16 * 15
	if latest.after == 0 || len(latest.head.Data) < scoutBytes || step == 0 {
		return
	}
	for len(s.out) < maxScouts {
		after := latest.batch.Through
		if n := len(s.out); n > 0 {
			after = max(after, s.out[n-1].after+step)
		}
		if after+step > latest.head.Head {
			return
		}
		k := s.recruit(c)
		ctx := s.ctx
		k.after, s.out = after, append(s.out, k)
		k.busy.Go(func() { k.answer, k.err = c.read(ctx, &k.exchange, after, 0) })
	}
}

func (s *scouts) recruit(c *Consumer) (k *scout) {
	if s.ctx == nil {
		s.ctx, s.cancel = context.WithCancel(c.ctx)
	}
	if n := len(s.idle); n > 0 {
		k, s.idle = s.idle[n-1], s.idle[:n-1]
		return k
	}
	c.reads.mu.Lock()
	defer c.reads.mu.Unlock()
	k = &scout{exchange: exchange{edges: c.reads.edges, cluster: c.reads.cluster}}
	k.edges.current += len(s.out)
	return k
}

// take returns a scout's answer that goes on from position without a gap.
func (s *scouts) take(position uint64) (fetched, bool) {
	for len(s.out) > 0 && s.out[0].after <= position {
		k := s.out[0]
		k.busy.Wait()
		s.out, s.idle = s.out[1:], append(s.idle, k)
		if k.err == nil && k.answer.head.Through > position {
			return k.answer, true
		}
	}
	return fetched{}, false
}

// recall ends the scouts and their connections.
func (s *scouts) recall() {
	if s.ctx == nil {
		return
	}
	s.cancel()
	for _, k := range append(s.out, s.idle...) {
		k.busy.Wait()
		k.hangUp()
	}
	*s = scouts{}
}
