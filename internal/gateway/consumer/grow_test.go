package consumer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// positionsSent greets a Core if it dials, and returns the operations that it sends.
func positionsSent(c *Core, now time.Duration) (sent []wire.Position) {
	for range 2 {
		effects, _ := c.Poll(now)
		if effects[0].Dial {
			c.Receive(now, 0, (&wire.Greeting{Commit: 1}).Append(nil))
		}
		for _, frame := range effects[0].Frames {
			if p := new(wire.Position); wire.Frame(frame).Type() == wire.TypePosition && p.Decode(wire.Frame(frame).Body()) == nil {
				sent = append(sent, *p)
			}
		}
	}
	return sent
}

// An open in the child would make the name anew if it had been deleted since.
func TestAWorkerDoesNotOpenAgainInTheChild(t *testing.T) {
	claim := wire.Claim{Share: wire.Share{Count: 1}, Holder: 7}
	m := NewMerge(Config{Name: "n", Claim: claim, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, nil, true)
	m.Start()
	open := positionsSent(m.Core(0), 0)[0]
	m.Core(0).Receive(0, 0, (&wire.Positioned{ID: open.ID, Result: wire.OK, Commit: 10, Made: 9}).Append(nil))
	if err := m.Commit(nil, []wire.Place{{After: 20}}); err != nil {
		t.Fatal(err)
	}
	m.Core(0).Receive(0, 0, (&wire.Groups{Count: 2, Origins: []wire.Origin{{At: 100}}}).Append(nil))
	m.Step(0)
	m.Step(0)
	for group := range 2 {
		if sent := positionsSent(m.Core(group), 0); len(sent) != 1 || sent[0].Op != wire.PositionAdvance || sent[0].Commit != 20 || sent[0].Made != 9 {
			t.Errorf("group %d was sent %+v", group, sent)
		}
	}
}

func TestAnEdgeThatLacksAGroupIsGivenTimeToHearOfIt(t *testing.T) {
	m := NewMerge(Config{KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, []wire.Place{{After: 5}, {After: 5}}, true)
	m.Start()
	for now := time.Duration(0); now <= stoppedAfter; now += stoppedAfter / 2 {
		positionsSent(m.Core(1), now)
		m.Core(1).Receive(now, 0, (&wire.Groups{Count: 1}).Append(nil))
		if _, _, _, err := m.Take(now); errors.Is(err, ErrOtherCluster) != (now == stoppedAfter) {
			t.Errorf("after %v the reading has ended with %v", now, err)
		}
	}
}

// Earlier versions refuse a cursor with a time, and a child's place takes account of it if its parent's did.
func TestASplitDoesNotPutTheTimeBackIntoACursor(t *testing.T) {
	for _, placed := range []bool{false, true} {
		m := NewMerge(Config{Since: 1, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, nil, true)
		m.Start()
		positionsSent(m.Core(0), 0)
		m.parts[0].placed = placed
		m.Core(0).Receive(0, 0, (&wire.Groups{Count: 2, Origins: []wire.Origin{{At: 100}}}).Append(nil))
		m.Step(0)
		if c := m.Cursor(nil); len(m.parts) != 2 || (c.Since == 0) != placed {
			t.Errorf("with a parent that is placed: %v, the cursor for %d groups is %v", placed, len(m.parts), c)
		}
	}
}

// A fence discards what was read ahead in the parent, and the child's batches follow that.
// See journal/bugs/fenced-worker-skipped-records-at-a-split.md.
func TestAWorkerThatTheParentHasFencedTakesNothingFromTheChild(t *testing.T) {
	claim := wire.Claim{Share: wire.Share{Count: 1}, Holder: 7}
	m := NewMerge(Config{Name: "n", Claim: claim, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, nil, true)
	m.Start()
	open := positionsSent(m.Core(0), 0)[0]
	m.Core(0).Receive(0, 0, (&wire.Positioned{ID: open.ID, Result: wire.OK, Commit: 10, Made: 9}).Append(nil))
	answer := func(group int, d wire.Delivery) {
		positionsSent(m.Core(group), 0)
		d.ID = m.Core(group).tracks[0].expected
		m.Core(group).Receive(0, 0, d.Append(nil))
	}
	answer(0, wire.Delivery{Result: wire.OK, Through: 20, Head: 90})
	m.Core(0).Receive(0, 0, (&wire.Groups{Count: 2, Origins: []wire.Origin{{At: 100}}}).Append(nil))
	m.Step(0)
	answer(1, wire.Delivery{Result: wire.OK, Through: 30, Head: 110})
	answer(0, wire.Delivery{Result: wire.Fenced})
	answer(0, wire.Delivery{Result: wire.OK, Through: 90, Head: 110}) // to its inquiry: no restore has lost its open
	if batch, group, ok, err := m.Take(0); ok || !errors.Is(err, ErrFenced) {
		t.Errorf("it was given group %d's batch after %d, with the error %v", group, batch.After, err)
	}
}

// From manyGroups on, a consumer has no room for stretches.
func TestAConsumerThatIsFarBehindReadsOnAfterTheSplitThatEndsItsStretches(t *testing.T) {
	places := slices.Repeat([]wire.Place{{After: 10}}, manyGroups-1)
	m := NewMerge(Config{KeepAlive: time.Minute, Edges: 1, StretchBytes: 100, Random: func() uint64 { return 0 }}, places, true)
	m.Start()
	record := (&wire.Record{Commit: 11, Topic: []byte("t"), Credential: []byte("c"), Payload: make([]byte, 100)}).AppendStamped(nil)
	answerAndTake := func(through wire.Commit) {
		t.Helper()
		positionsSent(m.Core(0), 0)
		d := wire.Delivery{ID: m.Core(0).tracks[0].expected, Result: wire.OK, Through: through, Head: 1000, Count: 1, Data: record}
		m.Core(0).Receive(0, 0, d.Append(nil))
		if batch, _, ok, err := m.Take(0); !ok || batch.Through != through {
			t.Fatalf("the records through %d were not given: %v", through, err)
		}
	}
	answerAndTake(20)
	m.Core(0).Receive(0, 0, (&wire.Groups{Count: manyGroups, Origins: []wire.Origin{{Parent: 1, At: 100}}}).Append(nil))
	m.Step(0)
	if _, _, ok, err := m.Take(0); ok || err != nil || m.Groups() != manyGroups {
		t.Fatalf("with %d groups, it gave a batch or the error %v", m.Groups(), err)
	}
	answerAndTake(25)
}
