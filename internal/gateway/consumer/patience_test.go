package consumer

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOneSilenceIsNotTakenForASlowLink(t *testing.T) {
	c := New(Config{Edges: 2, KeepAlive: time.Second, Random: func() uint64 { return 0 }})
	c.Start()
	var now time.Duration
	for i, want := range []time.Duration{5 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second} {
		effects, due := c.Poll(now)
		if !effects[0].Dial || due-now != want {
			t.Fatalf("after %d silences it dials: %v, and waits %v; want %v", i, effects[0].Dial, due-now, want)
		}
		effects, now = c.Poll(due)
		if !errors.Is(effects[0].HangUp, ErrSilent) {
			t.Fatalf("silence %d ended with %v", i+1, effects[0].HangUp)
		}
	}
}

// An outage has a consumer meet many silences. With greeted set, its edges greet it and then say nothing.
type outage struct {
	*Core
	now time.Duration
}

func afterSilences(greeted bool) *outage {
	o := &outage{Core: New(Config{Edges: 3, KeepAlive: time.Second, Random: func() uint64 { return 0 }})}
	o.Start()
	for range 8 {
		if o.dial(); greeted {
			o.greet(time.Second)
		}
		o.leaves()
	}
	return o
}

func (o *outage) dial() {
	for effects, due := o.Poll(o.now); !effects[0].Dial; effects, due = o.Poll(o.now) {
		o.now = due
	}
}

func (o *outage) receive(after time.Duration, m wire.Message) {
	o.now += after
	o.Receive(o.now, 0, m.Append(nil))
}

// greet returns the id of the fetch that follows.
func (o *outage) greet(after time.Duration) uint64 {
	o.receive(after, &wire.Greeting{Commit: 1})
	o.Poll(o.now)
	return o.tracks[0].expected
}

// leaves returns how long the consumer stays at an edge that now freezes.
func (o *outage) leaves() time.Duration {
	from := o.now
	for effects, due := o.Poll(o.now); effects[0].HangUp == nil; effects, due = o.Poll(o.now) {
		o.now = due
	}
	return o.now - from
}

func TestAnOutageLeavesNoLongPatience(t *testing.T) {
	const quick = 200 * time.Millisecond
	for name, c := range map[string]struct {
		greeted bool
		then    func(o *outage)
	}{
		"a quick greeting": {false, func(o *outage) { o.greet(quick) }},
		"a quick answer":   {true, func(o *outage) { o.receive(quick, &wire.Delivery{ID: o.greet(quick), Result: wire.OK}) }},
		"a quick refusal":  {true, func(o *outage) { o.receive(quick, &wire.Delivery{ID: o.greet(quick), Result: wire.RetryLater}) }},
		"word to wait": {true, func(o *outage) {
			o.receive(quick, &wire.Wait{Reason: "no primary"})
			o.greet(quick)
		}},
	} {
		o := afterSilences(c.greeted)
		o.dial()
		c.then(o)
		if stay := o.leaves(); stay > patience+maxPause {
			t.Errorf("after %s, it stays at a frozen edge for %v", name, stay)
		}
	}
	o := afterSilences(false)
	if o.dial(); o.leaves() != 40*time.Second {
		t.Errorf("it waits for a greeting for longer than an edge allows a handshake")
	}
}

func TestASlowLinkKeepsItsPatience(t *testing.T) {
	o := afterSilences(false)
	o.dial()
	o.greet(15 * time.Second)
	if stay := o.leaves(); stay < 40*time.Second {
		t.Errorf("after a handshake of 15 s, it waits %v for an answer", stay)
	}
	// A handshake is small, and needs no replica.
	o = afterSilences(true)
	o.dial()
	o.receive(30*time.Second, &wire.Delivery{ID: o.greet(time.Millisecond), Result: wire.OK})
	if stay := o.leaves(); !o.tracks[0].served || stay < time.Minute {
		t.Errorf("after an answer that took 30 s, it waits %v for the next", stay)
	}
}

func TestAfterAnOutageItLeavesAFrozenEdgeSoonAndWaitsAtOneThatAnswersPings(t *testing.T) {
	for _, pongs := range []int{0, 10, 1000} {
		o := afterSilences(true)
		o.dial()
		o.Arriving(o.now, 0) // part of the handshake
		o.greet(time.Millisecond)
		from, left := o.now, pongs
		for effects, due := o.Poll(o.now); effects[0].HangUp == nil; effects, due = o.Poll(o.now) {
			if len(effects[0].Frames) > 0 && left > 0 {
				left--
				o.receive(0, &wire.Pong{})
			} else {
				o.now = due
			}
		}
		if want := min(patience+time.Duration(pongs)*patience/2, patience<<maxDoubling); o.now-from != want {
			t.Errorf("at an edge that answers %d pings it stays for %v, and not %v", pongs, o.now-from, want)
		}
	}
}
