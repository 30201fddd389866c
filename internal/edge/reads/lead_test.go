package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An awaiter is the gateway of a lead.
type awaiter struct {
	sleeper
	gone    bool
	brought []wire.Record
}

func (a *awaiter) MayBring(int) bool { return !a.gone }

func (a *awaiter) Bring(frame wire.Frame) bool {
	var m wire.Delivery
	var r wire.Record
	if m.Decode(frame.Body()) == nil {
		_, _ = r.NextStamped(m.Data)
	}
	a.brought = append(a.brought, r)
	return true
}

func (w *world) await(revocations uint64) *awaiter {
	a := new(awaiter)
	w.core.Listen(w.now, &Registration{
		Reader: 1, After: w.head(), Lasts: wire.MaxListen, Prefix: "commands/", Stem: "commands/", Reliable: true,
		Lead: Lead{Bringer: a, Place: wire.Place{After: w.head()}, Revocations: revocations},
	}, a)
	w.pass(2 * tick)
	return a
}

func (w *world) grant(permit wire.Permit) {
	if w.handOver.Len() > 0 {
		w.handOver = nil
		w.core.Permitted(w.now, &wire.FleetAnswer{Result: wire.OK, Clock: w.clock(), Data: []byte{byte(permit)}})
	}
}

func TestALeadIsBroughtOneCommandOnceTheLogPermitsAndIsThenWokenUntilItRegistersAgain(t *testing.T) {
	for _, permit := range []wire.Permit{wire.PermitGranted, wire.PermitWithdrawn} {
		w := newWorld(t)
		a := w.await(0)
		w.fleetCommand("a", 0)
		w.fleetCommand("b", 0)
		if w.pass(10 * tick); len(a.brought) > 0 || len(a.news) != 1 || w.handOver.Len() != 1 {
			t.Fatalf("before its permit it has %+v and %+v", a.brought, a.news)
		}
		w.grant(permit)
		if len(a.brought) != 1 || (string(a.brought[0].Payload) == "a") != (permit == wire.PermitGranted) || w.core.Stats().HeldBytes != 0 {
			t.Fatalf("with permit %d it has %+v", permit, a.brought)
		}
		if w.pass(time.Second); len(a.news) != 2 || a.last().Registered || !a.last().Seen || len(a.brought) != 1 {
			t.Errorf("a second later it is told %+v", a.news)
		}
	}
}

func TestNoPermitIsAskedForAGatewayThatMayHaveLostPowerSinceItRegistered(t *testing.T) {
	for _, foreseen := range []bool{true, false} {
		w := newWorld(t)
		a := w.await(0)
		w.pass(freshLead)
		if w.fleetCommand("a", 0); !foreseen { // the read finds another record than the one that it was begun for
			w.core.bring(w.core.listeners.byReader[1])
		}
		if w.pass(10 * tick); w.handOver.Len() > 0 || len(a.brought) > 0 || len(a.news) != 2 || w.core.Stats().HeldBytes != 0 {
			t.Errorf("the edge asks for %d permits, and gives it %+v and %+v", w.handOver.Len(), a.brought, a.news)
		}
	}
}

func TestABroughtCommandsLifeCountsFromTheRegistrationAndAShortOneIsNotBrought(t *testing.T) {
	const waited = 100 * time.Second
	for life, brought := range map[time.Duration]int{time.Minute: 1, 10 * time.Second: 0} {
		w := newWorld(t)
		a := w.await(0)
		w.pass(waited)
		w.command("a", life)
		w.pass(10 * tick)
		if len(a.brought) != brought || len(a.news) != 2-brought {
			t.Fatalf("with a life of %v it has %+v and %+v", life, a.brought, a.news)
		}
		if most := life + waited - waited/driftShare + 2*tick; brought == 1 && (a.brought[0].Life > most || a.brought[0].Life < most-10*tick) {
			t.Errorf("the command lasts for %v", a.brought[0].Life)
		}
	}
}

func TestNothingIsBroughtToAGatewayThatIsGoneOrMayBeRevoked(t *testing.T) {
	revoke := func(w *world) {
		w.cluster.Revoked, w.cluster.Revocations = []uint64{1}, 1
		w.pass(tick)
		w.cluster.Revoked = nil
	}
	for name, story := range map[string]func(*world) *awaiter{
		"gone":                    func(w *world) *awaiter { a := w.await(0); a.gone = true; return a },
		"revoked":                 func(w *world) *awaiter { a := w.await(0); revoke(w); return a },
		"revoked as it registers": func(w *world) *awaiter { revoke(w); return w.await(0) },
	} {
		w := newWorld(t)
		a := story(w)
		w.fleetCommand("a", 0)
		if w.pass(10 * tick); w.handOver.Len() > 0 || len(a.news) != 2 {
			t.Errorf("%s: the edge asks for %d permits, and tells it %+v", name, w.handOver.Len(), a.news)
		}
	}
	w := newWorld(t)
	a := w.await(0)
	w.fleetCommand("a", 0)
	w.pass(10 * tick)
	revoke(w)
	if w.grant(wire.PermitGranted); len(a.brought) > 0 {
		t.Errorf("revoked while its permit was on its way, it has %+v", a.brought)
	}
}

func TestAStandbyWakesItsGatewayUnlessThatHasEveryRecord(t *testing.T) {
	for had, wakeUps := range []int{1, 1, 0} {
		w, s := newWorld(t), new(sleeper)
		w.core.Listen(w.now, &Registration{Reader: 1, ID: 2, After: w.head(), Lasts: time.Hour, Prefix: "commands/", Stem: "commands/", Standby: true}, s)
		w.pass(2 * tick)
		before := w.head()
		w.write("commands/a", 10)
		w.write("commands/b", 10)
		w.pass(shortStart / 2)
		if w.core.Have(1, wire.Have{ID: 2, After: before + wire.Commit(had)}); len(s.news) != 1 {
			t.Fatalf("it has not let the lead go first: %+v", s.news)
		}
		if w.pass(shortStart); len(s.news) != 1+wakeUps {
			t.Errorf("with %d of two records it is told %+v", had, s.news)
		}
	}
}
