package edge

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestManyGatewaysShareOneBatch(t *testing.T) {
	w := newWorld(t, 100, Config{})
	a, b := w.gateway("a"), w.gateway("b")
	a.submit(1, 2)
	b.submit(1)
	batches := w.take()
	if len(batches) != 1 {
		t.Fatalf("%d batches, want 1", len(batches))
	}
	w.fromReplica(0, w.commit(batches[0]))
	a.expect("1:applied 2:applied")
	b.expect("1:applied")
	w.requireIdle()
}

func TestFailoverIsOneSlowReply(t *testing.T) {
	w := newWorld(t, 100, Config{MaxBatchBytes: 1})
	g := w.registered("g")
	g.submit(1)
	g.submit(2)
	g.submit(3)
	// The primary commits the first of three batches, and dies before it answers.
	lateAnswer := w.commit(w.take()[0])
	w.core.Uplink.Down(0)
	g.submit(4)
	if _, ok := w.core.Uplink.Due(); ok || w.core.Uplink.Ready(w.now) == nil {
		t.Fatal("the edge carries on without a primary")
	}

	w.view++
	w.now += 100 * time.Millisecond
	w.announce()
	w.settle()
	g.expect("1:replayed 2:applied 3:applied 4:applied")
	if h := w.core.Stats(w.now).AnswerTimes; h.Count != 5 || h.Counts[0] != 1 || h.Counts[8] != 4 || h.Bound(8) != 128*time.Millisecond {
		t.Fatalf("the registration was quick and four writes took 100 ms, not %+v", h)
	}
	w.fromReplica(0, lateAnswer)
	g.expect("")
	w.requireIdle()
}

func TestResubmitsWhenTheLinkOrTheViewChangesUnderTheSamePrimary(t *testing.T) {
	for name, change := range map[string]func(*world){
		"link": func(w *world) { w.core.Uplink.Down(0) },
		"view": func(w *world) { w.view += testReplicas },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, Config{})
			g := w.registered("g")
			g.submit(1)
			w.take()
			change(w)
			w.announce()
			w.settle()
			g.expect("1:applied")
			w.requireIdle()
		})
	}
}

func TestADeposedPrimaryIsNotFollowedAgain(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	outdated := w.primary.State(0)
	w.view = 1
	w.announce()
	w.core.Uplink.Down(1)
	w.fromReplica(0, outdated.Append(nil))
	g.submit(1)
	if frames := w.core.Uplink.AppendOutbound(w.now, nil, 0); len(frames) > 0 {
		t.Fatal("a batch went to the primary of an older view")
	}
}

func TestAnswersThatDoNotFitTheirBatchReachNobody(t *testing.T) {
	w := newWorld(t, 100, Config{})
	a, b := w.registered("a"), w.registered("b")
	a.submit(1)
	b.submit(1)
	short := wire.Answers{ID: w.take()[0].ID, Frames: (&wire.Answer{Result: wire.OK}).Append(nil)}
	if err := w.core.Uplink.Frame(w.now, 0, short.Append(nil)); err == nil {
		t.Fatal("one answer to two commands was accepted")
	}
	a.expect("")
	w.core.Uplink.Down(0)
	w.announce()
	w.settle()
	a.expect("1:applied")
	b.expect("1:applied")
}

func TestPastSaturationTheExcessRetriesLater(t *testing.T) {
	const limit = 64 << 10
	w := newWorld(t, 1000, Config{MaxPendingBytes: limit})
	urgent := w.open(Identity{Name: "urgent", Role: Gateway, Priority: true}, StreamTerms)
	var refused *client
	for i := range 200 {
		g := w.gateway(strings.Repeat("g", 1+i%100) + string(rune('a'+i/100)))
		g.submitWrites(1, writeOf("t", strings.Repeat("x", 1000)))
		if g.heard() == "retry_later" {
			refused = g
		}
	}
	if pending := w.core.Stats(w.now).PendingBytes; refused == nil || pending > limit {
		t.Fatalf("%d bytes pending under a limit of %d", pending, limit)
	}
	urgent.submit(1)
	w.settle()
	urgent.expect("1:applied")
	refused.submit(1)
	w.settle()
	refused.expect("1:applied")
	w.requireIdle()
}

func TestOnlyTheLogPassesABarrier(t *testing.T) {
	w := newWorld(t, 100, Config{})
	var got []wire.Commit
	ask := func() wire.Batch {
		w.core.Barrier(w.now, func(c reads.Confirmation) { got = append(got, c.Commit) })
		return w.take()[0]
	}

	batch := ask()
	fromState := wire.Answers{ID: batch.ID, Frames: w.primary.Broker.Peek(nil, batch.Commands)}
	w.fromReplica(0, fromState.Append(nil))
	_, before := w.primary.Broker.Applied()
	batch = ask()
	if w.fromReplica(0, w.commit(batch)); len(got) != 2 || got[0] != 0 || got[1] <= before || !batch.Control {
		t.Fatalf("got %v after commit %d", got, before)
	}
	w.requireIdle()
}
