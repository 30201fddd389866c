package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAWriteIsTakenBackOnlyIfEveryCopyIsKnownToBeDropped(t *testing.T) {
	for name, c := range map[string]struct {
		copies, dropped            uint32
		outbox, stream, otherNonce bool
		takenBack                  bool
	}{
		"its only copy":        {copies: 1, dropped: 1, takenBack: true},
		"both copies":          {copies: 2, dropped: 2, takenBack: true},
		"one of two copies":    {copies: 2, dropped: 1},
		"another registration": {copies: 1, dropped: 1, otherNonce: true},
		"on a stream":          {copies: 1, dropped: 1, stream: true, takenBack: true},
		"with an outbox":       {copies: 1, dropped: 1, outbox: true},
	} {
		w := newWorld(t, 1, nil)
		w.transient = !c.outbox
		d := w.withTicket("gw")
		d.timed("first")
		w.run(time.Minute)
		d.out.loss = 1
		for d.write("second"); d.core.queue.at(0).sends < c.copies; {
			w.run(ms)
		}
		m := wire.Dropped{Nonce: d.core.state.Nonce, Writes: 1}
		m.Nonce[15] += wire.Flag(c.otherNonce, 1)
		for range c.dropped {
			var err error
			if c.stream {
				err = d.core.Receive(w.now, 0, m.Append(nil))
			} else {
				err = d.core.ReceiveDatagram(w.now, 0, w.now, m.Append(nil))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if d.step(); (d.core.state.Numbered == 0) != c.takenBack {
			t.Errorf("%s: %d writes are in flight", name, d.core.state.Numbered)
		}
		d.out.loss = 0
		w.run(time.Minute)
		d.wantOutcomes(Acknowledged, Acknowledged)
		w.wantStored("first", "second")
	}
}

func TestAWriteInALiveSessionIsTakenBackIfNoCopyHasLeftTheHost(t *testing.T) {
	for _, oneHasLeft := range []bool{false, true} {
		w := newWorld(t, 1, nil)
		w.transient = true
		d := w.withTicket("gw")
		d.timed("first")
		d.out.loss = 1
		for d.write("second"); d.core.queue.at(0).sends <= uint32(wire.Flag(oneHasLeft, 1)); {
			w.run(ms)
		}
		s := &d.core.state
		d.core.Unsent((&wire.Submit{Session: s.Session, First: s.Done + 1, Writes: []wire.Write{d.core.queue.at(0).Write.Write}}).Append(nil))
		d.core.pause(w.now, &wire.Answer{Result: wire.RetryLater}) // a late answer to an earlier request
		if d.step(); s.Session == 0 || (s.Numbered == 0) == oneHasLeft {
			t.Errorf("a copy has left: %v; session %d has %d writes in flight", oneHasLeft, s.Session, s.Numbered)
		}
		d.out.loss = 0
		w.run(time.Minute)
		d.wantOutcomes(Acknowledged, Acknowledged)
		w.wantStored("first", "second")
	}
}

func TestAWriteInALiveSessionIsWithdrawnOnlyIfEveryCopyWasDropped(t *testing.T) {
	for _, full := range []bool{false, true} {
		for dropped := range 3 {
			w := newWorld(t, 1, nil)
			w.transient = true
			d := w.withTicket("gw")
			d.timed("first")
			d.out.loss = 1
			for d.write("second"); d.core.queue.at(0).sends < 2; {
				w.run(ms)
			}
			s := d.core.state
			words := []wire.Dropped{{Session: s.Session + 1, First: s.Done + 1}, {Session: s.Session, First: s.Done}, {Session: s.Session, First: s.Done + 2}}
			for range dropped {
				words = append(words, wire.Dropped{Session: s.Session, First: s.Done + 1})
			}
			for _, m := range words {
				m.Writes, m.Full = 1, full
				if err := d.core.ReceiveDatagram(w.now, 0, w.now, m.Append(nil)); err != nil {
					t.Fatal(err)
				}
			}
			withdrawn := d.core.Withdraw(d.core.queue.at(0).Ref)
			if withdrawn != (dropped == 2) {
				t.Errorf("with %d of two copies dropped, that it is withdrawn is %v", dropped, withdrawn)
			}
			d.out.loss = 0
			d.write("third")
			if w.run(time.Minute); withdrawn {
				w.wantStored("first", "third")
			} else {
				w.wantStored("first", "second", "third")
			}
		}
	}
}
