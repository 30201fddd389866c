package httpsdoor

import (
	"math"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (c *call) openPosition() error { return c.position(wire.PositionOpen) }

func (c *call) deletePosition() error { return c.position(wire.PositionDelete) }

func (c *call) advancePosition() error {
	if !c.query.Has("commit") {
		c.complain("parameter commit is missing")
	}
	return c.position(wire.PositionAdvance)
}

var positionErrors = map[wire.Result]string{
	wire.NotFound:  "no position has this name",
	wire.Forbidden: "the prefix is outside this credential's topics, or the position is another credential's",
	wire.Conflict:  "this position follows another prefix",
	wire.Invalid:   "commit is above every commit number so far, or from a history that a restore or a salvage has lost",
	wire.Truncated: "records after this position are no longer retained",
	wire.Refused:   "the cluster has its most positions",
}

func (c *call) position(op wire.PositionOp) error {
	m := wire.Position{Op: op, Name: []byte(c.r.PathValue("name")), Prefix: c.prefix(), Commit: wire.Commit(c.queryNumber("commit", 0, math.MaxUint64))}
	if len(m.Name) == 0 || len(m.Name) > wire.MaxName {
		c.complain("a position's name has 1 to %d bytes, not %d", wire.MaxName, len(m.Name))
	}
	answer, _, err := ask[wire.Positioned](c, (*edge.Request).SetPosition, &m)
	if err != nil {
		return err
	}
	r := response{Error: positionErrors[answer.Result]}
	if answer.Result == wire.OK && op != wire.PositionDelete {
		r.Commit = &answer.Commit
	}
	c.answer(answer.Result, &r)
	return nil
}
