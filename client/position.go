package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	groups, err := c.operate(ctx, consumer.Operation{Op: wire.PositionAdvance, Commit: wire.Commit(through)}, 1)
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
	if err != nil || len(place.Groups) == 0 {
		return err
	}
	// On one group this is the commit. Otherwise it only finds out that there are several, unless that is known.
	op := consumer.Operation{Op: wire.PositionAdvance}
	if len(place.Groups) == 1 {
		op.Cluster, op.Optional = place.Cluster, true
		op.SetPlace(place.Groups[0])
	}
	groups, err := c.operate(ctx, op, 1)
	if err != nil || groups == 1 && len(place.Groups) == 1 {
		return err
	}
	unfit, err := c.commitInAll(ctx, place)
	if unfit { // the consumer may have yet to hear of a split
		if _, err = c.operate(ctx, consumer.Operation{Op: wire.PositionAdvance}, groups); err == nil {
			_, err = c.commitInAll(ctx, place)
		}
	}
	return err
}

// commitInAll reports unfit, with an error, if the cursor is not of the groups that the consumer knows of.
func (c *Consumer) commitInAll(ctx context.Context, place cursor.Cursor) (unfit bool, err error) {
	var refusal error
	err = c.await(ctx, func() { refusal = c.merge.Commit(place.Cluster, place.Groups) }, func() (bool, error) {
		done, err := c.merge.Committed(c.now(), false)
		return done, cmp.Or(refusal, err)
	})
	return refusal != nil, err
}

// Flush waits until every group has stored the last cursor that was committed.
func (c *Consumer) Flush(ctx context.Context) error {
	return c.await(ctx, c.merge.Flush, func() (bool, error) { return c.merge.Committed(c.now(), true) })
}

// MakePosition makes the named position in every group that lacks it, as the first call of Next would, but reads nothing.
func (c *Consumer) MakePosition(ctx context.Context) error {
	_, err := c.operate(ctx, consumer.Operation{Op: wire.PositionAdvance}, wire.MaxGroups)
	return err
}

// DeletePosition removes the named position, with all its shares and from every group.
// It then holds back retention no more.
func (c *Consumer) DeletePosition(ctx context.Context) error {
	_, err := c.operate(ctx, consumer.Operation{Op: wire.PositionDelete}, wire.MaxGroups)
	return err
}

// Position returns the named position, or the empty Cursor if there is none. Unlike Next, it neither makes the position nor takes its share.
func (c *Consumer) Position(ctx context.Context) (Cursor, error) {
	groups, ops, err := c.operateInEach(ctx, consumer.Operation{Op: wire.PositionAdvance, Looks: true}, wire.MaxGroups)
	if err != nil || !slices.ContainsFunc(ops, func(op *consumer.Operation) bool { return op.Found != nil }) {
		return "", err
	}
	place := cursor.Cursor{Groups: make([]wire.Place, groups)}
	for group, op := range ops {
		if op.Found != nil {
			place.Groups[group] = *op.Found
		}
	}
	return Cursor(place.String()), nil
}

// operate runs an operation in every group, unless there are more than most. It returns how many there are.
func (c *Consumer) operate(ctx context.Context, model consumer.Operation, most int) (groups int, err error) {
	groups, _, err = c.operateInEach(ctx, model, most)
	return groups, err
}

// operateInEach is operate, and also returns each group's operation.
func (c *Consumer) operateInEach(ctx context.Context, model consumer.Operation, most int) (groups int, ops []*consumer.Operation, err error) {
	if c.cfg.Name == "" {
		return 0, nil, errNoName
	}
	var layout int
	begin := func() {
		c.merge.Abandon(ops...)
		layout, groups, ops = c.merge.Layout(), c.merge.Groups(), nil
		for group := 0; group < groups && groups <= most && c.merge.Err() == nil; group++ {
			ops = append(ops, new(model))
			c.merge.Core(group).Operate(ops[group])
		}
	}
	err = c.await(ctx, begin, func() (done bool, err error) {
		if c.merge.Layout() != layout { // it has just learned of other groups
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
	return groups, ops, err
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
	c.merge.Abandon(ops...)
	if !c.closed {
		c.drive()
	}
}
