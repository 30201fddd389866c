package consumer

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestALowerCursorDoesNotDisplaceOneThatWaitsToBeStored(t *testing.T) {
	m := NewMerge(Config{Name: "n", KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, make([]wire.Place, 2), true)
	if err := errors.Join(m.Commit(nil, []wire.Place{{After: 20}, {After: 5}}), m.Commit(nil, []wire.Place{{After: 10}, {After: 7}})); err != nil {
		t.Fatal(err)
	}
	if m.Step(0); m.parts[0].commit.Commit != 20 || m.parts[1].commit.Commit != 7 {
		t.Errorf("it stores %d and %d", m.parts[0].commit.Commit, m.parts[1].commit.Commit)
	}
}

func TestNoBatchFollowsAGroupsFinalError(t *testing.T) {
	m := NewMerge(Config{KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, []wire.Place{{After: 1}, {After: 1}}, true)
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

// An idleEdge has no records, so it answers each fetch when its wait is over.
type idleEdge struct {
	fetch    uint64
	answerAt time.Duration
}

func (e *idleEdge) serve(c *Core, now time.Duration) {
	if e.fetch != 0 && now >= e.answerAt {
		c.Receive(now, 0, (&wire.Delivery{ID: e.fetch, Result: wire.OK, CaughtUp: true, Through: 1, Head: 1}).Append(nil))
		e.fetch = 0
	}
	effects, _ := c.Poll(now)
	if effects[0].Dial {
		c.Receive(now, 0, (&wire.Greeting{Commit: 1}).Append(nil))
	}
	for _, frame := range effects[0].Frames {
		if f := new(wire.Fetch); wire.Frame(frame).Type() == wire.TypeFetch && f.Decode(wire.Frame(frame).Body()) == nil {
			e.fetch, e.answerAt = f.ID, now+time.Duration(f.Wait)*time.Millisecond
		}
	}
}

// The owner spends a while on each batch, so whatever was read ahead is old when it comes back.
func TestASlowOwnerIsToldAgainThatItHasCaughtUp(t *testing.T) {
	const keepAlive, step = 2 * time.Second, 10 * time.Millisecond
	for groups := 1; groups <= 3; groups++ {
		for _, work := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
			m := NewMerge(Config{KeepAlive: keepAlive, Edges: 1, Random: func() uint64 { return 0 }}, make([]wire.Place, groups), true)
			m.Start()
			edges := make([]idleEdge, groups)
			var busyUntil time.Duration
			told := 0
			for now := step; now < 40*time.Duration(groups)*work; now += step {
				for group := range groups {
					edges[group].serve(m.Core(group), now)
				}
				if m.Step(now); now < busyUntil {
					continue
				}
				if batch, _, ok, _ := m.Take(now); ok {
					busyUntil = now + work
					if batch.CaughtUp {
						told++
					}
				}
			}
			if told < 5 {
				t.Errorf("on %d groups, with %v for each batch, it caught up %d times", groups, work, told)
			}
		}
	}
}
