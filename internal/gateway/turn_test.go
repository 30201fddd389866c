package gateway

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func (w *world) sessions() int { return w.cluster.Broker.Admission().Sessions }

func TestVisitUnderPressureIsThreeMessagesAndOneRoundTrip(t *testing.T) {
	w := leasing(t, slots(1))
	d := w.connected("gw")
	for visit := range 3 {
		d.write(numbered(fmt.Sprint(visit, "-"), 5)...)
		w.run(d.rttMax)
		d.wantOutcomes(times(5*(visit+1), Acknowledged)...)
		w.run(time.Second)
	}
	if d.messages() != 9 || w.sessions() != 0 {
		t.Errorf("%d messages and %d sessions left, want 9 and 0", d.messages(), w.sessions())
	}
}

func TestLostCloseIsMendedByTheNextRegistration(t *testing.T) {
	w := leasing(t, slots(1))
	d := w.connected("gw")
	d.write("1")
	d.out.loss = 1
	w.run(time.Second)
	d.out.loss = 0
	d.write("2")
	w.run(d.rttMax)
	d.wantOutcomes(Acknowledged, Acknowledged)
}

func TestIdleSessionIsClosedAndAHeldOneKeptAlive(t *testing.T) {
	w := leasing(t, nil)
	idle, held := w.connected("idle"), w.connected("held")
	idle.write("1")
	held.core.Register()
	held.step()
	w.run(5 * time.Minute)
	if live := w.cluster.Broker.Inspect("held").Live; live == nil || live.Lapsed || w.sessions() != 1 {
		t.Errorf("%d sessions, and the held one is %+v", w.sessions(), live)
	}
	if n := idle.core.Stats().KeepAlives; n != 0 {
		t.Errorf("the idle client sent %d keep-alives", n)
	}
	idle.write("2")
	held.write("3")
	w.run(2 * idle.rttMax)
	idle.wantOutcomes(Acknowledged, Acknowledged)
	if held.wantOutcomes(Acknowledged); held.outcomes[0].Session != held.core.LastSession() || held.core.Stats().Registrations != 1 {
		t.Errorf("the held session did not take the write: %+v", held.core.Stats())
	}
}

func TestLeaveRepeatsItsCloseUntilConfirmed(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("1")
	d.core.Leave()
	d.out.loss = 1
	w.run(time.Second)
	if d.core.Left() {
		t.Fatal("left with its close lost")
	}
	d.out.loss = 0
	w.run(2 * time.Second)
	if !d.core.Left() || w.sessions() != 0 {
		t.Errorf("left is %v with %d sessions", d.core.Left(), w.sessions())
	}
}

func TestBacklogGivesUpItsSlotInTurns(t *testing.T) {
	w := leasing(t, slots(1))
	d := w.connected("gw")
	d.write(numbered("w", 640)...)
	w.run(40 * d.rttMax) // sixteen writes in every round trip: turning over costs none
	d.wantOutcomes(times(640, Acknowledged)...)
	if n := d.core.Stats().Registrations; n != 640/turnWrites {
		t.Errorf("%d sessions, want %d", n, 640/turnWrites)
	}
}

func TestLargeWritesAreSplitAndBounded(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	for i := range 16 {
		d.add(string(bytes.Repeat([]byte{'t'}, wire.MaxTopic)), string(bytes.Repeat([]byte{byte(i)}, wire.MaxPayload)))
	}
	d.step()
	if len(d.sent) != maxBytesInFlight/wire.MaxPayload {
		t.Errorf("%d frames are in flight", len(d.sent))
	}
	w.run(time.Second)
	d.wantOutcomes(times(16, Acknowledged)...)
}

func TestOnlyAnUnsentWriteCanBeWithdrawn(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write(numbered("w", 18)...)
	if d.core.Withdraw("w16") || !d.core.Withdraw("w17") {
		t.Fatal("want w16 kept and w17 withdrawn")
	}
	w.run(time.Second)
	w.wantStored(append(numbered("w", 16), "w18")...)
}

// An edge that has no room to hold a registration's writes submits it without them.
func TestAGrantWithoutRepliesIsFollowedByTheWritesAtOnce(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.tamper = func(a *wire.Answer) { a.Replies, d.tamper = nil, nil }
	d.write("1", "2")
	w.run(2*d.rttMax + time.Millisecond)
	d.wantOutcomes(Acknowledged, Acknowledged)
}

func TestASessionFromBeforeARebootTakesNoNewWrites(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("first")
	w.run(time.Second)
	d.write("in flight")
	d.reboot()
	d.write("after")
	w.run(5 * time.Second)
	if d.wantOutcomes(times(3, Acknowledged)...); d.outcomes[2].Session == d.outcomes[1].Session {
		t.Errorf("the outcomes are %+v", d.outcomes)
	}
}
