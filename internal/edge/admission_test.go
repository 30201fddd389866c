package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestAFullTableIsEnteredOldestFirstAndPriorityBeforeThat(t *testing.T) {
	w := newWorld(t, 1, Config{})
	holder := w.registered("holder")
	logged := w.primary.Logged
	first, second := w.gateway("first"), w.gateway("second")
	urgent := w.open(Identity{Name: "urgent", Role: Gateway, Priority: true}, StreamTerms)
	for _, g := range []*client{first, second, urgent} {
		g.submit(1)
		g.submit(2)
		w.pass(20 * time.Millisecond)
	}
	if stats := w.core.Stats(w.now); stats.Waiting != 3 || w.primary.Logged != logged {
		t.Fatalf("%d wait, and %d commands were logged; want 3 and 0", stats.Waiting, w.primary.Logged-logged)
	}
	for _, next := range []*client{urgent, first, second} {
		next.expect("")
		holder.close()
		w.settle()
		next.expect("1:applied 2:applied")
		holder = next
	}
	w.requireIdle()
}

// The first gateway has waited for 5 s at an edge that has gone, and comes here with the same registration.
func TestAGatewayKeepsItsPlaceWhenItChangesEdges(t *testing.T) {
	gone, w := newWorld(t, 1, Config{}), newWorld(t, 1, Config{})
	gone.primary = w.primary
	holder, there, first := w.registered("holder"), gone.gateway("first"), w.gateway("first")
	first.nonce, first.since = there.nonce, there.since
	gone.announce()
	there.submit(1)
	gone.settle()
	w.pass(5 * time.Second)
	holder.submit(1)
	w.settle()
	later := w.gateway("later")
	for _, g := range []*client{later, first} {
		g.submit(1)
		w.pass(100 * time.Millisecond)
	}
	holder.close()
	w.settle()
	first.expect("1:applied")
	later.expect("")
}

// The edge that the gateway has left still has its registration, and gets it the slot.
func TestAGatewayLearnsOfTheSessionThatItsFormerEdgeGotForIt(t *testing.T) {
	former, present := newWorld(t, 1, Config{}), newWorld(t, 1, Config{})
	present.primary = former.primary
	holder, there, here := former.registered("holder"), former.gateway("gateway"), present.gateway("gateway")
	here.nonce, here.since = there.nonce, there.since
	present.announce()
	there.submit(1)
	former.pass(time.Second)
	here.submit(1)
	present.pass(time.Second)
	holder.close()
	former.settle()
	if heard := there.heard(); !strings.HasSuffix(heard, "1:applied") {
		t.Fatalf("the former edge answered %q", heard)
	}
	for range 3 {
		here.submit(1)
		present.pass(time.Second)
	}
	if heard := here.heard(); !strings.Contains(heard, "1:replayed") {
		t.Errorf("the gateway holds the slot, and is told %q", heard)
	}
}

func TestThePrimaryIsToldOfTheLongestWait(t *testing.T) {
	w := newWorld(t, 1, Config{})
	holder, waiter := w.registered("holder"), w.gateway("waiter")
	waiter.submit(1)
	w.pass(2 * time.Second)
	if waited := w.demand.Waited; waited < 1500 || waited > 2000 || w.demand.Priority {
		t.Errorf("after 2 s the demand is %+v", w.demand)
	}
	holder.close()
	w.settle()
	if w.demand != (wire.Demand{}) {
		t.Errorf("with nobody waiting the demand is %+v", w.demand)
	}
}

func TestWhatNeedsNoSlotPassesTheQueue(t *testing.T) {
	w := newWorld(t, 1, Config{})
	holder := w.registered("holder")

	w.core = New(Config{Replicas: testReplicas}) // an edge that never saw it
	w.announce()
	w.gateway("waiter").submit(1)
	moved := w.gateway("holder")
	moved.nonce, moved.since = holder.nonce, holder.since
	moved.submit(1)
	w.settle()
	moved.expect("1:applied")
}

func TestALongWaitIsAnnouncedAndKeepsItsPlace(t *testing.T) {
	w := newWorld(t, 1, Config{})
	holder, old, young := w.registered("holder"), w.gateway("old"), w.gateway("young")
	old.submit(1)
	w.pass(StreamTerms.Patience + TickInterval)
	old.expect("retry_later")
	young.submit(1)
	w.pass(100 * time.Millisecond)
	old.submit(1)
	holder.close()
	w.settle()
	old.expect("1:applied")
	young.expect("")
}

func TestASilentApplicantLeavesTheQueue(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.registered("holder")
	silent, gone := w.gateway("silent"), w.gateway("gone")
	silent.submit(1)
	gone.submit(1)
	w.settle()
	w.core.Closed(w.now, gone.conn)
	w.pass(grace + 2*time.Second)
	w.requireIdle()
}

func TestACallThatWasToldToRetryGetsNoSessionBehindItsBack(t *testing.T) {
	w := newWorld(t, 1, Config{})
	holder := w.registered("holder")
	caller := w.open(Identity{Name: "caller", Role: Gateway}, CallTerms)
	caller.submit()
	w.pass(CallTerms.Patience + TickInterval)
	caller.expect("retry_later")
	w.requireIdle()

	// When it returns it is ahead of those who came meanwhile.
	later := w.gateway("later")
	later.submit()
	w.pass(50 * time.Millisecond)
	caller.submit()
	w.settle()
	holder.close()
	w.settle()
	caller.expect("registered")
	later.expect("")
}

func TestARegistrationThatLosesTheRaceForASlotWaitsInstead(t *testing.T) {
	w := newWorld(t, 1, Config{})
	outdated := w.primary.State(0)
	holder := w.registered("holder")
	w.fromReplica(0, outdated.Append(nil))

	loser := w.gateway("loser")
	loser.submit(1)
	loser.submit(2)
	w.settle()
	for range 3 {
		w.fromReplica(0, outdated.Append(nil))
		w.settle()
	}
	loser.expect("")
	holder.close()
	w.settle()
	loser.expect("1:applied 2:applied")
	w.requireIdle()
}

func TestHintsSpreadAHerd(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.registered("holder")
	var herd []*client
	for i := range 200 {
		herd = append(herd, w.gateway(fmt.Sprint("g", i)))
		herd[i].submit(1)
	}
	w.pass(StreamTerms.Patience + TickInterval)
	hints := make(map[uint32]bool)
	for _, g := range herd {
		hints[g.answers()[0].RetryAfter] = true
	}
	if len(hints) < 50 {
		t.Fatalf("200 gateways were given only %d different times", len(hints))
	}
}

// withoutReceipts returns a world of one slot, in which nobody may yield, and
// the end of a session makes every registration from before it stale.
func withoutReceipts(t *testing.T) *world {
	w := newWorld(t, 1, Config{})
	w.primary.Control(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldReceipts))
	w.announce()
	return w
}

// offer sends a registration that is willing to yield.
func (c *client) offer() {
	c.send((&wire.Submit{Nonce: c.nonce, Since: c.since, Window: 1, Tenure: wire.Yield}).Append(nil))
}

func TestOneThatMayNotYieldIsToldThatItWaitsForASlot(t *testing.T) {
	w := withoutReceipts(t)
	w.registered("holder")
	g := w.gateway("g")
	g.offer()
	w.pass(StreamTerms.Patience + 2*TickInterval)
	if got := g.answers(); len(got) != 1 || got[0].Result != wire.RetryLater || !got[0].Pressure {
		t.Fatalf("it was told %+v", got)
	}
}

func TestOneThatWasStaleAtTheFrontIsToldToReturnSoon(t *testing.T) {
	w := withoutReceipts(t)
	g, holder := w.gateway("g"), w.registered("holder")
	for range 20 {
		holder.submit()
		g.submit()
		w.pass(time.Second)
	}
	holder.close()
	w.settle()
	if got := g.answers(); got[len(got)-1].Result != wire.Stale {
		t.Fatalf("at its turn it was told %+v", got[len(got)-1])
	}
	w.pass(StreamTerms.Patience)
	w.registered("quicker")
	g.redraw()
	g.submit()
	w.pass(StreamTerms.Patience + TickInterval)
	if got := g.answers(); len(got) != 1 || got[0].Result != wire.RetryLater || got[0].RetryAfter > 500 {
		t.Fatalf("after that it was told %+v", got)
	}
}

func TestASlotWaitsBrieflyForOneThatWasStaleAtTheFront(t *testing.T) {
	for _, returns := range []bool{true, false} {
		w := withoutReceipts(t)
		first, holder := w.gateway("first"), w.registered("holder")
		first.submit()
		holder.close()
		w.settle()
		first.expect("stale")
		second := w.gateway("second")
		second.submit()
		w.pass(100 * time.Millisecond)
		second.expect("")
		winner := second
		if returns {
			winner = first
			first.redraw()
			first.submit()
		}
		w.pass(StreamTerms.Patience - 100*time.Millisecond)
		winner.expect("registered")
	}
}

func TestWhileNobodyMayYieldAnOfferToDoesNotPassTheQueue(t *testing.T) {
	w := withoutReceipts(t)
	holder, first, later := w.registered("holder"), w.gateway("first"), w.gateway("later")
	first.offer()
	w.settle()
	holder.close()
	later.offer()
	w.settle()
	first.expect("registered")
	later.expect("")
}

func TestAFullQueueAnswersAtOnce(t *testing.T) {
	w := newWorld(t, 1, Config{MaxWaitingBytes: 250})
	w.registered("holder")
	queued, refused := w.gateway("queued"), w.gateway("refused")
	queued.submit(1)
	refused.submit(1)
	w.settle()
	queued.expect("")
	refused.expect("retry_later")
}

func TestBacklogsTooLargeToHoldStillWaitInLine(t *testing.T) {
	w := newWorld(t, 1, Config{MaxWaitingBytes: 1200})
	holder := w.registered("holder")
	held, bare := w.gateway("held"), w.gateway("bare")
	for _, g := range []*client{held, bare} {
		g.submitWrites(1, writeOf("t", strings.Repeat("x", 600)))
		w.pass(20 * time.Millisecond)
		g.expect("")
	}
	holder.close()
	w.settle()
	held.expect("1:applied")
	held.close()
	w.settle()
	bare.expect("registered")
	bare.submit(1)
	w.settle()
	bare.expect("1:applied")
	w.requireIdle()
}

func TestAWindowThatGrowsInTheQueueIsLoggedOnce(t *testing.T) {
	w := newWorld(t, 1, Config{})
	g, holder := w.gateway("g"), w.registered("holder")
	for _, window := range [][]wire.RequestNum{{1}, {2}, {1, 2, 3}, {1, 2, 3, 4}, {5}} {
		g.submit(window...)
		w.settle()
	}
	g.submit(1, 2, 3, 4, 5)
	if dropped := w.core.stats.RetriesDropped; dropped != 1 {
		t.Fatalf("%d retries were dropped, want the last one", dropped)
	}
	holder.close()
	w.settle()
	g.expect("1:applied 2:applied 3:applied 4:applied 5:applied")
	w.requireIdle()
}

func TestAFleetLargerThanTheTableTakesEvenTurns(t *testing.T) {
	const fleet, rounds = 50, 500
	w := newWorld(t, 5, Config{})
	turns := make([]int, fleet)
	var gateways []*client
	for i := range fleet {
		gateways = append(gateways, w.gateway(fmt.Sprint("g", i)))
		gateways[i].submit(1)
	}
	for range rounds {
		w.pass(TickInterval)
		for i, g := range gateways {
			for _, a := range g.answers() {
				if a.Result == wire.Registered {
					turns[i]++
					g.close()
					w.settle()
					g.redraw()
					g.submit(1)
				}
			}
		}
	}
	for i, n := range turns {
		if n < turns[0]-2 || n > turns[0]+2 || n < 10 {
			t.Fatalf("gateway %d had %d turns and gateway 0 had %d", i, n, turns[0])
		}
	}
}
