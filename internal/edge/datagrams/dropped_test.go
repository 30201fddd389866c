package datagrams

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// sendToFullPrimary returns the ID of the one batch that is due.
func (b *bench) sendToFullPrimary() uint64 {
	state := b.primary.State(1)
	state.Full = true
	b.must(b.core.Uplink.Frame(b.now, 0, state.Append(nil)))
	return b.sentBatch()
}

func (b *bench) sentBatch() uint64 {
	frame, rest, err := wire.Split(b.core.Uplink.AppendOutbound(b.now, nil, 0), wire.MaxFrame)
	for err == nil && frame != nil && frame.Type() != wire.TypeBatch {
		frame, rest, err = wire.Split(rest, wire.MaxFrame)
	}
	b.must(err)
	var batch wire.Batch
	b.must(batch.Decode(frame.Body()))
	return batch.ID
}

func TestAWriteIsCalledDroppedOnlyIfNoCopyOfItsDatagramCanRun(t *testing.T) {
	submit := write("meter", 1)
	submit.Nonce = wire.VoucherNonce([4]byte{1}, 7, 1)
	refuse := func(b *bench, batch uint64) {
		later := wire.Answer{Result: wire.RetryLater, RetryAfter: 100, Nonce: submit.Nonce, First: 1, Taken: true}
		b.must(b.core.Uplink.Frame(b.now, 0, (&wire.Answers{ID: batch, Frames: later.Append(nil)}).Append(nil)))
	}
	nothing, cutOff := func(*bench) {}, func(b *bench) { b.cutOff = true; b.pass(5 * time.Second) }
	for name, c := range map[string]struct {
		before, after   func(*bench)
		marked, dropped bool
	}{
		"the edge is cut off":                   {cutOff, nothing, true, true},
		"another edge could take the datagram":  {cutOff, nothing, false, false},
		"the edge is cut off after it took one": {nothing, cutOff, true, false},
		"the disk is full":                      {nothing, func(b *bench) { refuse(b, b.sendToFullPrimary()) }, true, true},
		"the edge has sent it twice": {nothing, func(b *bench) {
			b.sendToFullPrimary()
			b.core.Uplink.Down(0)
			refuse(b, b.sendToFullPrimary())
		}, true, false},
	} {
		b, keys := newBench(t), new(seal.Keys)
		ticket := b.desk.Ticket(b.ring, b.unix(), &edge.Identity{Name: "meter", Speaks: wire.Format5}, firstSecond+seal.Period, keys)
		pass, err := seal.NewPass(b.unix(), new(wire.Greeting), ticket, keys, random)
		b.must(err)
		g := gateway{b, seal.NewSender(pass, 1, random)}
		if c.marked {
			g.sender.Met(0, ticket.Edge)
		}
		c.before(b)
		g.arrive(g.seal(submit))
		c.after(b)
		replies, dropped := g.replies(), false
		for _, datagram := range replies {
			dropped = g.sender.Open(seal.Clock{Now: g.now, Unix: g.unix()}, datagram).Frame.Type() == wire.TypeDropped || dropped
		}
		if len(replies) == 0 || dropped != c.dropped {
			t.Errorf("when %s, that one of its %d replies calls it dropped is %t", name, len(replies), dropped)
		}
	}
}

func TestARepeatBringsNoWordOfADatagramThatAnotherEdgeCouldTake(t *testing.T) {
	b, keys, submit := newBench(t), new(seal.Keys), write("meter", 1)
	submit.Nonce = wire.VoucherNonce([4]byte{1}, 7, 1)
	ticket := b.desk.Ticket(b.ring, b.unix(), &edge.Identity{Name: "meter", Speaks: wire.Format5}, firstSecond+seal.Period, keys)
	pass, err := seal.NewPass(b.unix(), new(wire.Greeting), ticket, keys, random)
	b.must(err)
	g := gateway{b, seal.NewSender(pass, 1, random)}
	g.arrive(g.seal(submit))
	batch := b.sendToFullPrimary()
	g.sender.Met(0, ticket.Edge)
	g.arrive(g.seal(submit))
	later := wire.Answer{Result: wire.RetryLater, RetryAfter: 100, Nonce: submit.Nonce, First: 1, Taken: true}
	b.must(b.core.Uplink.Frame(b.now, 0, (&wire.Answers{ID: batch, Frames: later.Append(nil)}).Append(nil)))
	dropped := 0
	for _, datagram := range g.replies() {
		if g.sender.Open(seal.Clock{Now: g.now, Unix: g.unix()}, datagram).Frame.Type() == wire.TypeDropped {
			dropped++
		}
	}
	if dropped != 1 {
		t.Errorf("%d copies are called dropped, and only the second has this edge's mark", dropped)
	}
}

func TestOnlyAGatewayOfFormat6IsToldWhatAFullDiskDropsInItsSession(t *testing.T) {
	for _, speaks := range []wire.Format{wire.Format5, wire.Format6} {
		for _, result := range []wire.Result{wire.RetryLater, wire.Applied} {
			b, keys := newBench(t), new(seal.Keys)
			ticket := b.desk.Ticket(b.ring, b.unix(), &edge.Identity{Name: "meter", Speaks: speaks}, firstSecond+seal.Period, keys)
			pass, err := seal.NewPass(b.unix(), new(wire.Greeting), ticket, keys, random)
			b.must(err)
			g := gateway{b, seal.NewSender(pass, 1, random)}
			g.sender.Met(0, ticket.Edge)
			g.arrive(g.seal(&wire.Submit{Session: 7, First: 3, Writes: write("meter", 3).Writes}))
			answer := wire.Answer{Result: wire.OK, Session: 7, First: 3, Next: 3, Replies: []wire.Reply{{Result: result}}}
			b.must(b.core.Uplink.Frame(b.now, 0, (&wire.Answers{ID: b.sendToFullPrimary(), Frames: answer.Append(nil)}).Append(nil)))
			var got, want wire.Dropped
			for _, datagram := range g.replies() {
				if f := g.sender.Open(seal.Clock{Now: g.now, Unix: g.unix()}, datagram).Frame; f.Type() == wire.TypeDropped {
					b.must(got.Decode(f.Body()))
				}
			}
			if speaks == wire.Format6 && result == wire.RetryLater {
				want = wire.Dropped{Session: 7, First: 3, Writes: 1, Full: true}
			}
			if got != want {
				t.Errorf("after %v, a gateway of format %d is told %+v", result, speaks, got)
			}
		}
	}
}

// The registration waits for a slot, and is told so. Its gateway's repeats then get the answers.
func TestARepeatOfAWaitingRegistrationBringsNoWordOfADatagramThatAnotherEdgeCouldTake(t *testing.T) {
	for _, firstIsMarked := range []bool{false, true} {
		b, keys, submit := newBench(t), new(seal.Keys), write("meter", 1)
		submit.Nonce, submit.Tenure = wire.VoucherNonce([4]byte{1}, 7, 1), wire.Lease
		ticket := b.desk.Ticket(b.ring, b.unix(), &edge.Identity{Name: "meter", Speaks: wire.Format5}, firstSecond+seal.Period, keys)
		pass, err := seal.NewPass(b.unix(), new(wire.Greeting), ticket, keys, random)
		b.must(err)
		g := gateway{b, seal.NewSender(pass, 1, random)}
		later := wire.Answer{Result: wire.RetryLater, RetryAfter: 100, Nonce: submit.Nonce, First: 1}
		refuse := func(batch uint64) {
			b.must(b.core.Uplink.Frame(b.now, 0, (&wire.Answers{ID: batch, Frames: later.Append(nil)}).Append(nil)))
		}
		full := func(credits uint32) {
			state := b.primary.State(1)
			state.Full, state.Credits = true, credits
			b.must(b.core.Uplink.Frame(b.now, 0, state.Append(nil)))
		}
		if full(0); firstIsMarked {
			g.sender.Met(0, ticket.Edge)
		}
		g.arrive(g.seal(submit))
		refuse(b.sentBatch()) // the probe
		for end := b.now + terms.Patience; b.now <= end; b.now += edge.TickInterval {
			full(0)
			b.core.Tick(b.now)
		}
		b.core.Tick(b.now)
		g.sender.Met(0, ticket.Edge)
		g.arrive(g.seal(submit))
		refuse(b.sentBatch()) // another probe
		full(1)
		later.Taken = true
		refuse(b.sentBatch())
		dropped := 0
		for _, datagram := range g.replies() {
			if g.sender.Open(seal.Clock{Now: g.now, Unix: g.unix()}, datagram).Frame.Type() == wire.TypeDropped {
				dropped++
			}
		}
		if want := 1 + int(wire.Flag(firstIsMarked, 1)); dropped != want {
			t.Errorf("%d of two copies are called dropped, and %d have this edge's mark", dropped, want)
		}
	}
}
