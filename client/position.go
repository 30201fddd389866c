package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// closePatience is how long Close waits for a commit that a full disk has declined.
const closePatience = 2 * time.Second

var errNoName = errors.New("the consumer has no named position")

// Commit raises the named position to through, a [Batch.Through] or a
// [Record.Commit]. It never lowers it. After an error the position may or may
// not have moved, and repeating the call is safe. A cluster of several groups
// needs CommitCursor.
//
// It returns nil only once the position is stored. On a full disk, a program that calls it after each small
// record makes the log grow, and may have to wait. CommitCursor does neither.
func (c *Consumer) Commit(ctx context.Context, through uint64) error {
	return c.commitIn(ctx, nil, wire.Place{After: wire.Commit(through)}, false)
}

func (c *Consumer) commitIn(ctx context.Context, cluster *[16]byte, through wire.Place, optional bool) error {
	op := consumer.Operation{Op: wire.PositionAdvance, Cluster: cluster, Optional: optional}
	op.SetPlace(through)
	groups, err := c.operate(ctx, op, 1)
	if err == nil && groups > 1 {
		return fmt.Errorf("%w: one commit number cannot say where it is in %d, so use CommitCursor", ErrGroups, groups)
	}
	return err
}

// CommitCursor is Commit, for a [Batch.Cursor] or the result of [Batch.CursorAt]. Another
// cluster's cursor is refused with [ErrOtherCluster].
//
// One of several groups may have stopped, and must not hold up the reading of the others.
// So it waits only two seconds for each, and the consumer goes on trying any that has not
// answered. A full disk may decline a commit that would free too little, and the consumer goes on trying that too.
// Until it succeeds, a later run may repeat that group's records. Flush waits for it.
func (c *Consumer) CommitCursor(ctx context.Context, through Cursor) error {
	place, err := cursor.Parse(string(through))
	switch {
	case err != nil || len(place.Groups) == 0:
		return err
	case len(place.Groups) == 1:
		return c.commitIn(ctx, place.Cluster, place.Groups[0], true)
	}
	// This finds out how many groups there are, unless it is known that there are several.
	groups, err := c.operate(ctx, consumer.Operation{Op: wire.PositionAdvance}, 1)
	if err != nil {
		return err
	}
	if groups != len(place.Groups) {
		return fmt.Errorf("%w: it is of %d groups, and this one has %d", ErrOtherCluster, len(place.Groups), groups)
	}
	return c.await(ctx, func() { c.merge.Commit(place.Cluster, place.Groups) }, func() (bool, error) { return c.merge.Committed(c.now(), false) })
}

// Flush waits until every group has stored the last cursor that was committed.
func (c *Consumer) Flush(ctx context.Context) error {
	return c.await(ctx, c.merge.Flush, func() (bool, error) { return c.merge.Committed(c.now(), true) })
}

// DeletePosition removes the named position, with all its shares and from every group.
// It then holds back retention no more.
func (c *Consumer) DeletePosition(ctx context.Context) error {
	_, err := c.operate(ctx, consumer.Operation{Op: wire.PositionDelete}, wire.MaxGroups)
	return err
}

// operate runs an operation in every group, unless there are more than most. It returns how many there are.
func (c *Consumer) operate(ctx context.Context, model consumer.Operation, most int) (groups int, err error) {
	if c.cfg.Name == "" {
		return 0, errNoName
	}
	var ops []*consumer.Operation
	begin := func() {
		groups, ops = c.merge.Groups(), nil
		for group := 0; group < groups && groups <= most && c.merge.Err() == nil; group++ {
			ops = append(ops, new(model))
			c.merge.Core(group).Operate(ops[group])
		}
	}
	err = c.await(ctx, begin, func() (done bool, err error) {
		if c.merge.Groups() != groups { // it has just learned that there are several
			begin()
			c.drive()
		}
		done, err = true, c.merge.Err()
		for _, op := range ops {
			done, err = done && op.Done, cmp.Or(err, op.Err)
		}
		return done, err
	})
	if err == nil && len(ops) == 1 && ops[0].Deferred {
		c.keep(ops[0])
	}
	if err != nil {
		c.abandon(ops)
	}
	return groups, err
}

func (c *Consumer) keep(op *consumer.Operation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.merge.Keep(c.now(), op)
		c.drive()
	}
}

// flushDeclined tries once more to store a commit that a full disk has declined.
func (c *Consumer) flushDeclined() error {
	c.mu.Lock()
	declined := !c.closed && c.merge.Declined()
	c.mu.Unlock()
	if !declined {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	if err := c.Flush(ctx); err != nil {
		return fmt.Errorf("the cluster's disk is full and the last commit is not stored, so a later run will repeat records: %w", err)
	}
	return nil
}

func (c *Consumer) abandon(ops []*consumer.Operation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for group, op := range ops {
		c.merge.Core(group).Abandon(op)
	}
	if !c.closed {
		c.drive()
	}
}
