package route

import (
	"testing"
	"time"
)

// An edge that restarts forgets what it held, and only a repeat finds that out.
func TestAWindowIsRepeatedSoonAfterALongHold(t *testing.T) {
	var d datagrams
	d.timeHold(time.Second, Held, 0)
	d.timeHold(21*time.Second, Answer, 0)
	heldAt := 22 * time.Second
	d.timeHold(heldAt, Held, heldAt)
	if wait := d.expectedUntil() - heldAt; wait <= leastHeldWait || wait > 5*time.Second {
		t.Fatalf("after a hold of 20 s the next window waits %v for its repeat", wait)
	}
}

// heldRouter has backed off as far as it can on a fast link, and has been told Held at the time 0.
func heldRouter() *Router {
	r := new(Router)
	r.Init(1, true, Memory{Trip: 20 * time.Millisecond}, func() uint64 { return 0 })
	r.path, r.pace.backoff, r.datagrams.held = Path{Datagram: true}, maxBackoffSteps, true
	return r
}

func TestBackingOffDoesNotLengthenAHoldBeyondItsLimit(t *testing.T) {
	if wait := heldRouter().RepeatAt(0); wait < maxBackedOff || wait > mostHeldWait {
		t.Fatalf("the window waits %v for its repeat", wait)
	}
}

func TestAHintEndsTheBeliefThatAWindowIsHeld(t *testing.T) {
	r := heldRouter()
	r.DoubtTicket(0)
	if wait := r.RepeatAt(0); wait != maxBackedOff {
		t.Fatalf("the window waits %v for its repeat", wait)
	}
}

func TestAQuickTicketCorrectsASlowHandshake(t *testing.T) {
	r := new(Router)
	r.Init(1, true, Memory{}, func() uint64 { return 0 })
	r.Link(0)
	r.Greeted(9*time.Second, 0, true)
	r.SetTicket(9050*time.Millisecond, Ticket{Renew: time.Hour, End: time.Hour})
	if r.Trip() != 50*time.Millisecond {
		t.Fatalf("the round trip is taken to be %v", r.Trip())
	}
}

func TestTheWaitAfterRefusalsLeavesRoomForItsJitter(t *testing.T) {
	r := heldRouter()
	var wait time.Duration
	for range maxRefusedSteps {
		wait = r.Refused(0)
	}
	if most := wait + wait/2; most < 4*time.Second || most > 5*time.Second {
		t.Fatalf("a gateway may wait %v", most)
	}
}

func TestADialThatWasGivenUpDoesNotPutOffTheNext(t *testing.T) {
	r := new(Router)
	r.Init(2, true, Memory{Trip: 3 * time.Second}, func() uint64 { return 0 })
	first, _ := r.Link(0)
	r.SetTicket(0, Ticket{Renew: time.Hour, End: time.Hour})
	second, _ := r.Link(0)
	r.DropTicket()
	if third, _ := r.Link(maxRedial); first != Dial || second != Release || third != Dial {
		t.Fatalf("the actions were %d, %d and %d", first, second, third)
	}
}

// wokenRouter has slept for so long on a link of 80 ms, and has just sent a datagram.
func wokenRouter(pause time.Duration) *Router {
	r := new(Router)
	r.Init(9, true, Memory{}, func() uint64 { return 0 })
	r.Wake(RestingOn(80 * time.Millisecond))
	r.SetTicket(pause, Ticket{Renew: Never, End: Never, MaxFrame: 1000})
	r.Update(pause, Need{Awaiting: true, Bytes: 200, Largest: 200})
	r.Pick()
	r.Sent(pause, 200, 1, 200)
	return r
}

func TestAGatewayThatWritesRarelyBearsALongerSilenceBeforeItDials(t *testing.T) {
	for _, c := range []struct{ pause, least, most time.Duration }{
		{time.Second, 0, 2 * time.Second}, {time.Minute, 0, 2 * time.Second}, {2 * time.Minute, lossyPatience, lossyPatience + maxSilentWait},
	} {
		r, now := wokenRouter(c.pause), c.pause
		for r.streamWantedAt() > now {
			now = r.RepeatAt(now)
			r.Advance(now)
			r.Overdue(now)
			r.Pick()
			r.Sent(now, 200, 1, 200)
		}
		if silence := now - c.pause; silence < c.least || silence > c.most {
			t.Errorf("after a pause of %v it dialled in %v", c.pause, silence)
		}
	}
}

func TestHeldHasTimeToCrossALinkThatIsLittleKnown(t *testing.T) {
	if wait := wokenRouter(time.Hour).RepeatAt(0); wait < (120+60)*time.Millisecond { // a slow trip, and the latest Held
		t.Errorf("it repeats after %v", wait)
	}
}

func TestOnlyAQuickLinkLeavesItsSecondEdgeAsSoonAsItsFirst(t *testing.T) {
	for _, c := range []struct {
		trip  time.Duration
		edges int
		grows bool
	}{{20 * time.Millisecond, 3, false}, {20 * time.Millisecond, 2, true}, {60 * time.Millisecond, 3, true}} {
		r := wokenRouter(0)
		r.edges, r.pace = newEdges(c.edges, 0, r.random), pacer{}
		r.pace.sample(c.trip)
		var waits [3]time.Duration
		var now time.Duration
		for i := range waits {
			waits[i] = r.RepeatAt(now) - now
			now += waits[i]
			r.Overdue(now)
		}
		if waits[1] > waits[0] != c.grows || waits[2] != waits[0]*9/4 {
			t.Errorf("with %d edges and a link of %v the timeouts are %v", c.edges, c.trip, waits)
		}
	}
}

func TestAnAnswerThatFollowsARefusalIsNotTakenForTheRoundTrip(t *testing.T) {
	r := heldRouter()
	r.Heard(1020*time.Millisecond, r.path, Answer, time.Second)
	r.Refused(1020 * time.Millisecond)
	if r.Heard(9*time.Second, r.path, Answer, time.Second); r.Trip() != 20*time.Millisecond {
		t.Fatalf("the round trip is taken to be %v", r.Trip())
	}
}
