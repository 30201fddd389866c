package httpsdoor

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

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
	wire.Truncated: cursor.Missed(false),
	wire.Refused:   "the cluster has its most positions",
}

func (c *call) position(op wire.PositionOp) error {
	m := wire.Position{Op: op, Name: []byte(c.r.PathValue("name")), Prefix: c.prefix(), Made: wire.MadeWhenever, Claim: c.claim(), Unhanded: c.skipped()}
	var place cursor.Merge
	if op != wire.PositionDelete {
		place = c.place("commit")
	}
	if len(m.Name) == 0 || len(m.Name) > wire.MaxName {
		c.complain("a position's name has 1 to %d bytes, not %d", wire.MaxName, len(m.Name))
	}
	if m.Share.Count != 0 {
		m.Holder = cmp.Or(m.Holder, rand.Uint64()|1)
	}
	result, r, err := c.inEveryGroup(m, &place)
	if err != nil {
		return err
	}
	if result == wire.OK && op == wire.PositionOpen && len(place.Groups) > 1 {
		m.Op = wire.PositionSettle // it only spares later readers a wait, so its outcome is not needed
		_, _, _ = c.inEveryGroup(m, new(cursor.Merge))
	}
	if result == wire.OK && op != wire.PositionDelete {
		c.positioned, r.Cursor = len(place.Groups) > 1, place.String()
		if len(place.Groups) == 1 {
			r.Commit = &place.Groups[0].After
		}
		if m.Holder != 0 {
			r.Holder = fmt.Sprintf("%016x", m.Holder)
		}
	}
	c.answer(result, &r)
	return nil
}

// skipped returns the commit numbers whose fleet commands the caller says that its program has not had.
func (c *call) skipped() (ranges wire.Unhanded) {
	if !c.query.Has("skipped") {
		return nil
	}
	for item := range strings.SplitSeq(c.query.Get("skipped"), ",") {
		first, last, isRange := strings.Cut(item, "-")
		if !isRange {
			last = first
		}
		from := c.number("a number in skipped", first, 0, math.MaxUint64)
		ranges = ranges.With(wire.Commit(max(from, 1)-1), wire.Commit(c.number("the end of a range in skipped", last, from, math.MaxUint64)))
	}
	return ranges
}

// positionRefusal describes one group's refusal of a cursor, and gives the cursor to go on with if there is one.
func positionRefusal(answer *wire.Positioned, given cursor.Cursor, group int) (r response) {
	if r.Error = positionErrors[answer.Result]; len(given.Groups) > 1 {
		r.Group = &group
	}
	from := given.Groups[group].After
	switch {
	case answer.Foreign():
		r.Shared, r.Error, r.Cursor = answer.Place().Shared(), cursor.Lost(from, answer.Place().Shared(), answer.Sure), given.With(group, answer.Place()).String()
	case answer.Result == wire.Truncated && answer.View != 0:
		r.Unsure, r.Error, r.Cursor = !answer.Sure, cursor.Missed(answer.Sure)+skipHint, given.With(group, answer.Place()).String()
	}
	return r
}

// inEveryGroup runs an operation in each group with that group's place, which it replaces by the
// position there. It begins again if a group is split meanwhile, since the new one may lack the change.
func (c *call) inEveryGroup(m wire.Position, place *cursor.Merge) (wire.Result, response, error) {
	for c.regroup(); c.err == nil; {
		if err := c.widen(place); err != nil {
			return 0, response{}, err
		}
		positions := cursor.Cursor{Cluster: place.Cluster, Groups: slices.Clone(place.Groups), Since: place.Since}
		if result, r, err := c.inKnownGroups(m, positions); !c.regroup() {
			place.Cursor = positions
			return result, r, err
		}
	}
	return 0, response{}, c.err
}

// inKnownGroups is one round of that. A group that does not answer keeps none of the others from it.
func (c *call) inKnownGroups(m wire.Position, place cursor.Cursor) (result wire.Result, r response, err error) {
	result, several, given := wire.OK, len(place.Groups) > 1, cursor.Cursor{Cluster: place.Cluster, Groups: slices.Clone(place.Groups)}
	for c.group = range place.Groups {
		answer := &wire.Positioned{Result: wire.RetryLater}
		m.SetPlace(place.Groups[c.group])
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
			place.Groups[c.group] = answer.Place()
			if c.identity.Role != edge.Gateway {
				c.heard[c.group] = max(c.heard[c.group], answer.Answered.After) // its next call follows this answer, in any child too
			}
			if answer.View == 0 && answer.Commit == m.Commit { // format 4 keeps only the number
				place.Groups[c.group] = given.Groups[c.group]
			}
		default:
			return answer.Result, positionRefusal(answer, given, c.group), nil
		}
	}
	return result, r, nil
}
