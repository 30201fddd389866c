package consumer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An Operation is a change to the named position. It is repeated until it is answered.
type Operation struct {
	Op     wire.PositionOp
	Commit uint64
	// Done is set when it has finished, and Err if it failed.
	Done bool
	Err  error

	id          uint64 // 0 while it is not sent
	sentAt      time.Duration
	places      bool       // its answer is where reading starts
	unlessMoved error      // ends the reading if that is no further on
	serves      *Operation // it opens the position for this one
}

// Operate queues an operation.
func (c *Core) Operate(op *Operation) {
	if op.Op == wire.PositionAdvance && !c.opened {
		c.operations = append(c.operations, &Operation{Op: wire.PositionOpen, Commit: c.config.After, serves: op})
	}
	if op.Op == wire.PositionDelete {
		op.Commit = askWhenMade
	}
	c.operations = append(c.operations, op)
}

// A delete spares a position that was made after its Commit, and answers with when
// that was. So the first only asks, and the second names that very position: no
// copy of either can delete one that is made later.
const askWhenMade = 1

// Abandon stops repeating an operation. It may still take effect.
func (c *Core) Abandon(op *Operation) {
	c.operations = slices.DeleteFunc(c.operations, func(other *Operation) bool { return other == op || other.serves == op })
}

func (c *Core) sentOperation() *Operation {
	if len(c.operations) > 0 && c.operations[0].id != 0 {
		return c.operations[0]
	}
	return nil
}

func (c *Core) sendOperation() {
	if len(c.operations) > 0 && c.operations[0].id == 0 {
		op := c.operations[0]
		op.id, op.sentAt = c.newID(), c.now
		c.send(&wire.Position{ID: op.id, Op: op.Op, Commit: op.Commit, Name: []byte(c.config.Name), Prefix: []byte(c.config.Prefix)})
	}
}

func (c *Core) positioned(body []byte) error {
	var m wire.Positioned
	op := c.sentOperation()
	if err := m.Decode(body); err != nil || op == nil || m.ID != op.id {
		return err
	}
	switch m.Result {
	case wire.OK:
		c.succeeded(c.now - op.sentAt)
		if op.Op == wire.PositionDelete && op.Commit == askWhenMade && m.Commit != 0 {
			op.id, op.Commit = 0, m.Commit
			break
		}
		if op.unlessMoved != nil && m.Commit <= c.position {
			c.finish(op.unlessMoved)
			break
		}
		if c.opened = true; op.places && c.config.After == 0 {
			c.position = m.Commit
		}
		c.placed = c.placed || op.places
		c.finish(nil)
	case wire.RetryLater:
		op.id = 0
		c.refused(false)
	default:
		c.finish(fmt.Errorf("position %q: %w", c.config.Name, c.positionError(m.Result, op.Commit)))
	}
	return nil
}

// finish ends the first operation.
func (c *Core) finish(err error) {
	op := c.operations[0]
	op.Done, op.Err, c.operations = true, err, c.operations[1:]
	if err != nil && op.places {
		c.stopReading(err)
	}
	if err != nil && op.serves != nil {
		c.finish(err)
	}
}

func (c *Core) positionError(result wire.Result, commit uint64) error {
	switch result {
	case wire.NotFound:
		return errors.New("it has been deleted")
	case wire.Conflict:
		return errors.New("it exists with another prefix")
	case wire.Invalid:
		return fmt.Errorf("the cluster has not reached commit number %d", commit)
	case wire.Truncated:
		return ErrTruncated
	case wire.Refused:
		return errors.New("the cluster, or this credential, holds as many positions as it may")
	}
	return fmt.Errorf("%w: %s", c.config.Rejected, result)
}
