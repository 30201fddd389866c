package httpsdoor

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (c *call) openPosition() error { return c.position(wire.PositionOpen) }

func (c *call) deletePosition() error { return c.position(wire.PositionDelete) }

func (c *call) advancePosition() error {
	if !c.query.Has("commit") && !c.query.Has("cursor") {
		c.complain("parameter commit is missing, and so is cursor")
	}
	if c.query.Has("share") && !c.query.Has("holder") {
		c.complain("parameter holder is missing: give the one that opening the share gave")
	}
	return c.position(wire.PositionAdvance)
}

var positionErrors = map[wire.Result]string{
	wire.NotFound:  "no position has this name",
	wire.Forbidden: "the prefix is outside this credential's topics, or the position is another credential's",
	wire.Conflict:  "this position follows another prefix, or has another number of shares",
	wire.Fenced:    "another reader has taken this share, or its name has been deleted",
	wire.Invalid:   "commit is above every commit number so far, or from a history that a restore or a salvage has lost",
	wire.Truncated: "records after this position are no longer retained",
	wire.Refused:   "the cluster has its most positions",
}

func (c *call) position(op wire.PositionOp) error {
	m := wire.Position{Op: op, Name: []byte(c.r.PathValue("name")), Prefix: c.prefix(), Claim: c.claim()}
	place := cursor.Cursor{After: make([]wire.Commit, c.groupsRead())}
	if op != wire.PositionDelete {
		place = c.place("commit")
	}
	if len(m.Name) == 0 || len(m.Name) > wire.MaxName {
		c.complain("a position's name has 1 to %d bytes, not %d", wire.MaxName, len(m.Name))
	}
	if m.Share.Count != 0 {
		m.Made, m.Holder = wire.MadeWhenever, cmp.Or(m.Holder, rand.Uint64()|1)
	}
	given := slices.Clone(place.After)
	result, r, err := c.inEveryGroup(m, place.After)
	if err != nil {
		return err
	}
	for group, marked := range place.Marked {
		place.Marked[group] = marked && place.After[group] == given[group]
	}
	if result == wire.OK && op == wire.PositionOpen && len(place.After) > 1 {
		m.Op = wire.PositionSettle // it only spares later readers a wait, so its outcome is not needed
		_, _, _ = c.inEveryGroup(m, make([]wire.Commit, len(place.After)))
	}
	if result == wire.OK && op != wire.PositionDelete {
		c.positioned = len(place.After) > 1
		if len(place.After) == 1 {
			r.Commit = &place.After[0]
		}
		if c.query.Has("cursor") {
			r.Cursor = place.String()
		}
		if m.Holder != 0 {
			r.Holder = fmt.Sprintf("%016x", m.Holder)
		}
	}
	c.answer(result, &r)
	return nil
}

// inEveryGroup runs an operation in each group with that group's number, which it replaces by the
// position there. A group that does not answer keeps none of the others from it.
func (c *call) inEveryGroup(m wire.Position, numbers []wire.Commit) (result wire.Result, r response, err error) {
	result, several := wire.OK, len(numbers) > 1
	for c.group = range numbers {
		answer := &wire.Positioned{Result: wire.RetryLater}
		m.Commit = numbers[c.group]
		if !several || c.err != nil || !c.isStopped(c.group) {
			answer, _, err = ask[wire.Positioned](c, (*edge.Request).SetPosition, &m)
		}
		busy, _ := errors.AsType[*wire.Error](err)
		switch {
		case several && (err == nil && answer.Result == wire.RetryLater || busy != nil && busy.Code == wire.CodeBusy):
			result, r.Missing, err = wire.RetryLater, append(r.Missing, c.group), nil
			r.Error = "some groups did not answer; the others have done it"
		case err != nil:
			return 0, r, err
		case answer.Result == wire.OK:
			numbers[c.group] = answer.Commit
		case several:
			return answer.Result, response{Error: positionErrors[answer.Result], Group: new(c.group)}, nil
		default:
			return answer.Result, response{Error: positionErrors[answer.Result]}, nil
		}
	}
	return result, r, nil
}
