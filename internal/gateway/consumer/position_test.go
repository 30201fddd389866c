package consumer

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The position is at 10 when the consumer opens it. Then it is deleted, and
// retention passes 50, which is where another open would make it anew.
func TestACommitDoesNotRemakeADeletedPositionBeyondUnreadRecords(t *testing.T) {
	const position, floor = 10, 50
	c := New(Config{Name: "n", KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }})
	c.Start()
	commit := &Operation{Op: wire.PositionAdvance, Commit: position}
	c.Operate(commit) // before the open is answered
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 60}).Append(nil))

	opens := 0
	for range 10 {
		effects, _ := c.Poll(0)
		for _, bytes := range effects[0].Frames {
			var p wire.Position
			var f wire.Fetch
			switch frame := wire.Frame(bytes); {
			case frame.Type() == wire.TypePosition && p.Decode(frame.Body()) == nil:
				answer := wire.Positioned{ID: p.ID, Result: wire.OK, Commit: floor}
				if p.Op == wire.PositionOpen {
					opens++
				}
				if opens == 1 && p.Op == wire.PositionOpen {
					answer.Commit = position
				} else if opens == 1 {
					answer.Result, answer.Commit = wire.NotFound, 0
				}
				c.Receive(0, 0, answer.Append(nil))
			case frame.Type() == wire.TypeFetch && f.Decode(frame.Body()) == nil:
				if f.After != position {
					t.Fatalf("it was at %d, and went on after %d without a word", position, f.After)
				}
				c.Receive(0, 0, (&wire.Delivery{ID: f.ID, Result: wire.Truncated, Floor: floor, Head: 60}).Append(nil))
			}
		}
	}
	if _, _, err := c.Take(0); err == nil || commit.Err == nil {
		t.Errorf("the reading ended with %v and the commit with %v, want an error from both", err, commit.Err)
	}
}

// An earlier run's last commit moves the position from 10 to 30, after this run has accepted the losses up to 55.
func TestAReaderThatFollowsALateCommitKeepsTheLossesThatItHasAccepted(t *testing.T) {
	c := New(Config{Name: "n", KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 60}).Append(nil))
	for range 20 {
		_, _, _ = c.Take(0)
		effects, _ := c.Poll(0)
		for _, bytes := range effects[0].Frames {
			var p wire.Position
			var f wire.Fetch
			switch frame := wire.Frame(bytes); {
			case frame.Type() == wire.TypePosition && p.Decode(frame.Body()) == nil:
				answer := wire.Positioned{ID: p.ID, Result: wire.OK, Commit: 30, Made: 5, View: 1, Answered: wire.Place{View: 1, After: 60}}
				if p.Op == wire.PositionOpen {
					answer.Commit = 10
				}
				c.Receive(0, 0, answer.Append(nil))
			case frame.Type() != wire.TypeFetch || f.Decode(frame.Body()) != nil:
			case f.After == 10:
				c.Receive(0, 0, (&wire.Delivery{ID: f.ID, Result: wire.OK, Through: 20, Head: 60, View: 1, Accepted: 55}).Append(nil))
				c.Receive(0, 0, (&wire.Delivery{ID: f.ID + 1, Result: wire.Truncated, Through: 20, Floor: 50, Head: 60, View: 1, Accepted: 58}).Append(nil))
			case f.After == 30 && f.Accepted == 55:
				return
			default:
				t.Fatalf("it reads after %d, and has accepted the losses up to %d", f.After, f.Accepted)
			}
		}
	}
	t.Error("it never reads at the position")
}
