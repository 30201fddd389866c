package consumer

import (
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
