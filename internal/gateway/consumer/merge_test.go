package consumer

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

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
