package consumer

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// silenceBorne answers a consumer's fetches with a record each, so far apart, and
// then no more. It returns how long the consumer stays after the last.
func silenceBorne(t *testing.T, edges int, gap time.Duration) time.Duration {
	t.Helper()
	c := New(Config{KeepAlive: time.Minute, Edges: edges, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 1}).Append(nil))
	var now time.Duration
	for commit := wire.Commit(1); commit < 20; commit++ {
		effects, _ := c.Poll(now)
		var m wire.Fetch
		if err := m.Decode(wire.Frame(effects[0].Frames[0]).Body()); err != nil {
			t.Fatal(err)
		}
		now += gap
		c.Receive(now, 0, (&wire.Delivery{ID: m.ID, Result: wire.OK, CaughtUp: true, Through: commit, Head: commit, Count: 1}).Append(nil))
		if _, ok, err := c.Take(now); !ok {
			t.Fatalf("no batch: %v", err)
		}
	}
	_, due := c.Poll(now)
	effects, next := c.Poll(due)
	for effects[0].HangUp == nil && next != Never { // a lookout has deadlines too
		due = next
		effects, next = c.Poll(due)
	}
	if !errors.Is(effects[0].HangUp, ErrSilent) {
		t.Fatalf("at its deadline it did %+v", effects[0])
	}
	return due - now
}

func TestOnlyABusyConsumerWithAnotherEdgeLeavesAfterASecond(t *testing.T) {
	for _, c := range []struct {
		edges     int
		gap, want time.Duration
	}{
		{2, 10 * time.Millisecond, time.Second},
		{1, 10 * time.Millisecond, time.Minute + patience},
		{2, time.Second, time.Minute + patience},
	} {
		if got := silenceBorne(t, c.edges, c.gap); got != c.want {
			t.Errorf("with %d edges and records %v apart it stayed %v, want %v", c.edges, c.gap, got, c.want)
		}
	}
}

func TestAnIdleConsumerSoonLeavesANearbyEdgeThatFallsSilent(t *testing.T) {
	const keepAlive = 2 * time.Second
	for _, c := range []struct {
		edges           int
		handshake, want time.Duration
	}{
		{2, 10 * time.Millisecond, 2750 * time.Millisecond},
		{1, 10 * time.Millisecond, keepAlive + patience},
		{2, 200 * time.Millisecond, keepAlive + patience},
	} {
		core, now := New(Config{KeepAlive: keepAlive, Edges: c.edges, Random: func() uint64 { return 0 }}), c.handshake
		core.Start()
		core.Poll(0)
		core.Receive(now, 0, (&wire.Greeting{Commit: 1}).Append(nil))
		effects, _ := core.Poll(now)
		var m wire.Fetch
		if err := m.Decode(wire.Frame(effects[0].Frames[0]).Body()); err != nil {
			t.Fatal(err)
		}
		core.Receive(now, 0, (&wire.Delivery{ID: m.ID, Result: wire.OK, CaughtUp: true, Through: 1, Head: 1}).Append(nil))
		_, due := core.Poll(now)
		if effects, _ = core.Poll(due); !errors.Is(effects[0].HangUp, ErrSilent) || due-now != c.want {
			t.Errorf("with %d edges and a handshake of %v it did %+v after %v, want to leave after %v", c.edges, c.handshake, effects[0], due-now, c.want)
		}
	}
}
