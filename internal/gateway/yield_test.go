package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// holdEverySlot returns a world whose one slot is leased and kept alive.
func holdEverySlot(t *testing.T) *world {
	w := newWorld(t, 1, slots(1))
	holder := wire.Submit{Nonce: wire.Nonce{1}, Window: 1}
	var keepAlive func()
	keepAlive = func() {
		w.cluster.Handle(w.now, "holder", holder.Append(nil))
		w.after(time.Second, keepAlive)
	}
	keepAlive()
	return w
}

func (d *device) tenures() (asked []wire.Tenure) {
	for _, f := range d.sent {
		var m wire.Submit
		if f.Type() == wire.TypeSubmit && m.Decode(f.Body()) == nil && m.Session == 0 {
			asked = append(asked, m.Tenure)
		}
	}
	return asked
}

func TestAVisitIsTwoMessagesAndOneRoundTripWhoeverHasTheSlots(t *testing.T) {
	for name, w := range map[string]*world{"others yield": newWorld(t, 1, slots(1)), "all are leased": holdEverySlot(t)} {
		fleet := []*device{w.connected("a"), w.connected("b")}
		for visit := range 6 {
			d := fleet[visit%2]
			d.write(numbered(fmt.Sprint(visit, "-"), 5)...)
			w.run(d.rttMax)
			d.wantOutcomes(times(5*(visit/2+1), Acknowledged)...)
			w.run(time.Second)
		}
		if d := fleet[0]; d.messages() != 6 || d.core.Stats().SessionsLost != 0 {
			t.Errorf("%s: %+v", name, d.core.Stats())
		}
	}
}

func TestWithSlotsToSpareAYieldedSessionIsUsedAgain(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	for i := range 5 {
		d.write(fmt.Sprint(i))
		w.run(2 * time.Second)
	}
	if d.wantOutcomes(times(5, Acknowledged)...); d.core.Stats().Registrations != 1 || d.messages() != 10 {
		t.Errorf("%+v", d.core.Stats())
	}
}

func TestALostAnswerEndsInTheOriginalReplies(t *testing.T) {
	for _, w := range []*world{newWorld(t, 1, slots(1)), holdEverySlot(t)} {
		d, other := w.connected("gw"), w.connected("other")
		d.add("t", "1")
		d.add(standin.DeniedPrefix, "2")
		d.unheard("3")
		other.write("takes the slot")
		w.run(time.Second)
		d.reboot()
		d.write("4")
		d.heal()
		d.wantOutcomes(Acknowledged, Refused, Acknowledged, Acknowledged)
		d.wantOriginalReplies()
		if d.outcomes[1].Reason != wire.RefusedForbidden || d.core.Stats().Refusals != 0 {
			t.Errorf("%+v after %+v", d.outcomes[1].Outcome, d.core.Stats())
		}
		w.wantStored("1", "3", "takes the slot", "4")
	}
}

func TestANewClientIsServedWithoutASlot(t *testing.T) {
	w := holdEverySlot(t)
	d := w.connected("gw")
	d.core.emptyDue = emptyRegistrations
	d.write("1")
	w.run(2 * d.rttMax)
	d.wantOutcomes(Acknowledged)
}

func TestWithoutASlotAnOvertakingWriteOpensNothing(t *testing.T) {
	w := holdEverySlot(t)
	d := w.connected("gw")
	d.out.loss = 1
	d.write("1")
	d.out.loss = 0
	d.write("2")
	w.run(3 * d.rttMax)
	d.wantOutcomes(Acknowledged, Acknowledged)
	if n := d.core.Stats().Registrations; n != 1 {
		t.Errorf("%d sessions", n)
	}
}

func TestAWriteThatRodeTooLateGoesOnAtOnce(t *testing.T) {
	w := holdEverySlot(t)
	d := w.connected("gw")
	d.write("1")
	w.run(d.rttMax / 4)
	d.write("2")
	w.run(2 * d.rttMax)
	d.wantOutcomes(Acknowledged, Acknowledged)

	// Now it knows that sessions do not stay, and waits for the next visit.
	d.sent = nil
	d.write("3")
	w.run(d.rttMax / 4)
	d.write("4")
	w.run(2 * d.rttMax)
	if d.wantOutcomes(times(4, Acknowledged)...); len(d.sent) != 2 {
		t.Errorf("%d frames for two writes", len(d.sent))
	}
}

func TestLeavingLetsTheNextClientInAtOnce(t *testing.T) {
	for _, w := range []*world{newWorld(t, 1, nil), holdEverySlot(t)} {
		d := w.connected("gw")
		d.write("1")
		d.core.Leave()
		w.run(3 * d.rttMax)
		next := w.connected("gw")
		next.write("2")
		w.run(2 * d.rttMax)
		if next.wantOutcomes(Acknowledged); !d.core.Left() {
			t.Error("it has not left")
		}
	}
}

func TestWhatARegistrationAsksFor(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*device)
		want    wire.Tenure
	}{
		"a reading":   {func(d *device) { d.write("1") }, wire.Yield},
		"a backlog":   {func(d *device) { d.write(numbered("w", 17)...) }, wire.LeaseOrYield},
		"to hold one": {func(d *device) { d.core.Register(); d.step() }, wire.Lease},
	} {
		w := newWorld(t, 1, nil)
		d := w.connected("gw")
		c.prepare(d)
		if w.run(time.Second); !slices.Equal(d.tenures(), []wire.Tenure{c.want}) {
			t.Errorf("%s: asked for %v, want %v", name, d.tenures(), c.want)
		}
	}
}

func TestRegisterTradesAYieldedSessionForALease(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.write("1")
	w.run(time.Second)
	if session := d.core.Register(); session != 0 || d.core.LastSession() != 0 {
		t.Fatalf("session %d has no lease", session)
	}
	d.step()
	w.run(time.Second)
	if live := w.cluster.Broker.Inspect("gw").Live; live.Yielded || live.ID != d.core.LastSession() {
		t.Errorf("%+v", live)
	}
}

func TestAFirstBacklogGoesWithARegistrationOfItsOwn(t *testing.T) {
	for writes, registrations := range map[int]int{1: 1, 9: 2} {
		w := newWorld(t, 1, nil)
		d := &device{world: w, name: "gw", window: 16, rttMin: 40 * ms, rttMax: 120 * ms}
		d.reboot()
		d.write(numbered("w", writes)...)
		w.run(5 * time.Second)
		if d.wantOutcomes(times(writes, Acknowledged)...); len(d.tenures()) != registrations {
			t.Errorf("%d first writes took %d registrations", writes, len(d.tenures()))
		}
	}
}

func TestAHintToWaitForASlotIsNotSpreadAgain(t *testing.T) {
	w := newWorld(t, 1, nil)
	for i := range 20 {
		d := w.connected(fmt.Sprint("gw", i))
		d.tamper = func(a *wire.Answer) {
			*a = wire.Answer{Result: wire.RetryLater, RetryAfter: 6000, Pressure: true, Nonce: a.Nonce}
		}
		d.write("1")
		w.run(6*time.Second + maxOwnPause/2 + 2*d.rttMax)
		if asked := d.tenures(); !slices.Equal(asked, []wire.Tenure{wire.Yield, wire.Yield}) {
			t.Fatalf("%s has asked for %v", d.name, asked)
		}
	}
}

func TestWritesRideAfterALeaseThatEndedBeforeTheyCame(t *testing.T) {
	w := leasing(t, func(l *broker.Limits) { l.Sessions, l.Lease = 1, time.Second })
	d := w.connected("gw")
	d.core.emptyDue = emptyRegistrations
	d.write("1")
	d.out.loss = 1 // from the write on
	w.run(2 * time.Second)
	rival := wire.Submit{Nonce: wire.Nonce{1}, Since: d.core.state.Commit, Window: 1}
	w.cluster.Handle(w.now, "rival", rival.Append(nil))
	d.out.loss = 0
	w.run(10 * time.Second)
	d.wantOutcomes(Acknowledged)
	if s := d.core.Stats(); s.SessionsLost != 1 || d.core.emptyDue != emptyRegistrations-1 {
		t.Errorf("%d registrations had no writes; %+v", emptyRegistrations-d.core.emptyDue, s)
	}
}
