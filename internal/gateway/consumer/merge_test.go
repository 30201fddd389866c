package consumer

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAGroupThatIsReachedAfterTheReadingBeganGetsALateOpen(t *testing.T) {
	claim := wire.Claim{Share: wire.Share{Count: 2}, Holder: 7}
	m := NewMerge(Config{Name: "n", Claim: claim, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, []wire.Commit{0, 0}, true)
	m.Start()
	reach := func(now time.Duration, group int) (open wire.Position) {
		c := m.Core(group)
		c.Poll(now)
		c.Receive(now, 0, (&wire.Greeting{Commit: 60}).Append(nil))
		effects, _ := c.Poll(now)
		frames := effects[0].Frames
		if err := open.Decode(wire.Frame(frames[len(frames)-1]).Body()); err != nil || open.Op != wire.PositionOpen {
			t.Fatalf("group %d was sent %+v: %v", group, open, err)
		}
		c.Receive(now, 0, (&wire.Positioned{ID: open.ID, Result: wire.OK, Commit: 10, Made: 5, Everywhere: true}).Append(nil))
		m.Step(now)
		return open
	}
	first := reach(time.Second, 0)
	m.Step(time.Second + stoppedAfter)
	if second := reach(time.Second+stoppedAfter, 1); first.Late || !second.Late {
		t.Errorf("the opens were %+v and %+v, and only the second should be late", first, second)
	}
}

func TestALowerCursorDoesNotDisplaceOneThatWaitsToBeStored(t *testing.T) {
	m := NewMerge(Config{Name: "n", KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, []wire.Commit{0, 0}, true)
	m.Commit(nil, []wire.Commit{20, 5})
	m.Commit(nil, []wire.Commit{10, 7})
	if m.Step(0); m.parts[0].commit.Commit != 20 || m.parts[1].commit.Commit != 7 {
		t.Errorf("it stores %d and %d", m.parts[0].commit.Commit, m.parts[1].commit.Commit)
	}
}

func TestNoBatchFollowsAGroupsFinalError(t *testing.T) {
	m := NewMerge(Config{KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, []wire.Commit{1, 1}, true)
	m.Start()
	for group, result := range []wire.Result{wire.OK, wire.Truncated} {
		c := m.Core(group)
		c.Poll(0)
		c.Receive(0, 0, (&wire.Greeting{Commit: 2}).Append(nil))
		c.Receive(0, 0, (&wire.Delivery{ID: fetchOn(t, c, 0, 0), Result: result, Through: 2, Head: 2}).Append(nil))
	}
	for range 2 {
		if _, group, ok, err := m.Take(0); ok || !errors.Is(err, ErrTruncated) {
			t.Errorf("it gave a batch of group %d: %t, and %v", group, ok, err)
		}
	}
}
