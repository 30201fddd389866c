package consumer

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// listening returns a listener that has caught up, at the time when its lookout has just dialled.
func listening(t *testing.T) (c *Core, now time.Duration) {
	t.Helper()
	c = New(Config{KeepAlive: 210 * time.Second, Edges: 2, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 1}).Append(nil))
	c.Receive(0, 0, (&wire.Delivery{ID: fetchOn(t, c, 0, 0), Result: wire.OK, CaughtUp: true, Through: 1, Head: 1}).Append(nil))
	c.Poll(0)
	if effects, _ := c.Poll(lookoutDelay); !effects[Lookout].Dial {
		t.Fatal("it keeps no lookout")
	}
	return c, lookoutDelay
}

// fetchOn returns the ID of the fetch that is due on a connection.
func fetchOn(t *testing.T, c *Core, now time.Duration, connection int) uint64 {
	t.Helper()
	var m wire.Fetch
	effects, _ := c.Poll(now)
	if frames := effects[connection].Frames; len(frames) == 0 || m.Decode(wire.Frame(frames[len(frames)-1]).Body()) != nil {
		t.Fatalf("connection %d was given %+v in place of a fetch", connection, effects[connection])
	}
	return m.ID
}

// The host would otherwise keep the connection, and report its events to a Core that has no lookout.
func TestALookoutThatIsDroppedAsItLeavesItsEdgeIsHungUp(t *testing.T) {
	c, now := listening(t)
	c.Receive(now, Lookout, (&wire.Greeting{Commit: 1}).Append(nil))
	id := fetchOn(t, c, now, Lookout)

	now += 5 * time.Minute // the program was paused, so the main connection's answer is overdue
	c.Receive(now, Lookout, (&wire.Delivery{ID: id, Result: wire.RetryLater, Elsewhere: true}).Append(nil))
	if effects, _ := c.Poll(now); effects[0].HangUp == nil || effects[Lookout].HangUp == nil {
		t.Errorf("the main connection ends with %v, and the lookout with %v", effects[0].HangUp, effects[Lookout].HangUp)
	}
}

func TestALookoutKeepsTryingAnEdgeThatIsDown(t *testing.T) {
	for _, fault := range []string{"refuses", "is silent"} {
		c, now := listening(t)
		for dialled, dialling := now, true; now < 3*time.Minute; {
			if dialling && fault == "refuses" {
				c.Closed(now, Lookout)
			}
			_, now = c.Poll(now)
			effects, _ := c.Poll(now)
			if now-dialled > 15*time.Second {
				t.Fatalf("an edge that %s was not dialled from %v to %v", fault, dialled, now)
			}
			if dialling = effects[Lookout].Dial; dialling {
				dialled = now
			}
		}
	}
}
