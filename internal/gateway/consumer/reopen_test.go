package consumer

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A restore has lost the worker's open. Its fetch learns of the restore while its commit is on the way.
func TestACommitThatCrossesTheNewsOfARestoreIsNotFenced(t *testing.T) {
	claim := wire.Claim{Share: wire.Share{Count: 1}, Holder: 7}
	c := New(Config{Name: "n", Claim: claim, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }})
	held := false
	sent := func() (positions []wire.Position) {
		effects, _ := c.Poll(0)
		for _, frame := range effects[0].Frames {
			if p := (wire.Position{}); wire.Frame(frame).Type() == wire.TypePosition && p.Decode(wire.Frame(frame).Body()) == nil {
				positions = append(positions, p)
			}
		}
		return positions
	}
	answer := func(positions []wire.Position) {
		for _, p := range positions {
			m := wire.Positioned{ID: p.ID, Result: wire.Fenced}
			if held = held || p.Op == wire.PositionOpen; held {
				m.Result, m.Commit, m.Made = wire.OK, max(10, p.Commit), 5
			}
			c.Receive(0, 0, m.Append(nil))
		}
	}
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 60}).Append(nil))
	answer(sent())
	fetch := fetchOn(t, c, 0, 0)
	c.Receive(0, 0, (&wire.Delivery{ID: fetch, Result: wire.OK, Through: 62, Head: 63}).Append(nil))

	held = false
	commit := &Operation{Op: wire.PositionAdvance, Commit: 20}
	c.Operate(commit)
	crossing := sent()
	c.Receive(0, 0, (&wire.Delivery{ID: fetch + 1, Result: wire.Invalid, Foreign: true, Floor: 50}).Append(nil))
	answer(crossing)
	for range 5 {
		answer(sent())
	}
	if len(crossing) != 1 || !commit.Done || commit.Err != nil {
		t.Errorf("%d commits crossed, and the commit is %+v", len(crossing), commit)
	}
}

// See journal/bugs/worker-fenced-by-restore-before-first-read.md.
func TestAWorkerWhoseOpenIsLostBeforeItsFirstReadIsNotFenced(t *testing.T) {
	const copyEnds, openedAt = 50, 61
	c := New(Config{Name: "n", Claim: wire.Claim{Share: wire.Share{Count: 1}, Holder: 7}, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: openedAt - 1}).Append(nil))
	opens := 0
	for range 5 {
		effects, _ := c.Poll(0)
		for _, frame := range slices.Clone(effects[0].Frames) {
			var p wire.Position
			var f wire.Fetch
			switch frame := wire.Frame(frame); {
			case frame.Type() == wire.TypePosition && p.Decode(frame.Body()) == nil:
				opens++
				c.Receive(0, 0, (&wire.Positioned{ID: p.ID, Result: wire.OK, Commit: 10, Made: 5, View: 1, Answered: wire.Place{View: 2, After: openedAt}}).Append(nil))
			case frame.Type() != wire.TypeFetch || f.Decode(frame.Body()) != nil || opens > 1:
			case f.After > copyEnds:
				c.Receive(0, 0, (&wire.Delivery{ID: f.ID, Result: wire.Invalid, Foreign: true, Floor: copyEnds}).Append(nil))
			case f.Holder != 0:
				c.Receive(0, 0, (&wire.Delivery{ID: f.ID, Result: wire.Fenced}).Append(nil))
			default:
				c.Receive(0, 0, (&wire.Delivery{ID: f.ID, Result: wire.OK, Through: f.After, Head: copyEnds}).Append(nil))
			}
		}
	}
	_, _, err := c.Take(0)
	if err != nil || opens < 2 {
		t.Errorf("it has opened its share %d times, and ends with %v", opens, err)
	}
}
