package edge

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// visit sends a registration that yields, with request 1.
func (c *client) visit() {
	_, since := c.w.primary.Broker.Applied()
	m := wire.Submit{Nonce: c.nonce, Since: since, Window: 1, Tenure: wire.Yield, First: 1, Writes: []wire.Write{writeOf("t", "1")}}
	c.send(m.Append(nil))
}

func TestARegistrationThatYieldsWaitsBehindNobody(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.registered("holder")
	w.gateway("waiter").submit()
	w.settle()

	c := w.gateway("yields")
	c.visit()
	batches := w.take()
	if len(batches) != 1 || batches[0].Probe {
		t.Fatalf("the edge sent %+v", batches)
	}
	w.fromReplica(0, w.commit(batches[0]))
	if a := c.answers()[0]; !a.Ended || a.Replies[0].Result != wire.Applied {
		t.Errorf("%+v", a)
	}
}

func TestARegistrationThatYieldsIsNotQueuedAfterOverload(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.registered("holder")
	c := w.gateway("yields")
	c.visit()
	batch := w.take()[0]
	w.fromReplica(0, (&wire.Answers{ID: batch.ID, Frames: w.primary.Broker.Peek(nil, batch.Commands)}).Append(nil))
	c.expect("retry_later")
	w.requireIdle()
}

func TestOnlyAClientOfFormat2IsGivenKeptReplies(t *testing.T) {
	for speaks, want := range map[wire.Format][2]wire.RequestNum{wire.Format1: {2, 0}, wire.Format2: {1, 1}} {
		w := newWorld(t, 1, Config{})
		c := w.open(Identity{Name: "g", Role: Gateway, Speaks: speaks}, StreamTerms)
		c.visit()
		w.settle()
		session := c.answers()[0].Session
		w.registered("takes the slot")
		c.send((&wire.Submit{Session: session, First: 2, Writes: []wire.Write{writeOf("t", "2")}}).Append(nil))
		w.settle()
		if a := c.answers()[0]; a.Result != wire.SessionEnded || [2]wire.RequestNum{a.First, wire.RequestNum(len(a.Replies))} != want {
			t.Errorf("format %d: %+v", speaks, a)
		}
	}
}

// A client of format 1 would take the stay that follows the flag for other fields.
func TestOnlyAClientOfFormat2IsGivenItsFlags(t *testing.T) {
	for _, speaks := range []wire.Format{wire.Format1, wire.Format2} {
		w := newWorld(t, 1, Config{})
		c := w.open(Identity{Name: "g", Role: Gateway, Speaks: speaks}, StreamTerms)
		c.visit()
		w.settle()
		if a, want := c.answers()[0], speaks == wire.Format2; a.Yielded != want || a.Roomy != want {
			t.Errorf("format %d: %+v", speaks, a)
		}
	}
}
