package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// readyControlRoom returns a control room that has read the cluster's clock, and whose first two valves listen.
func (w *World) readyControlRoom() *controlRoom {
	c := w.addControlRoom(1)
	for _, v := range c.valves[:2] {
		v.identity.Speaks = wire.Format5
		v.start()
	}
	c.ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: []byte("none")})
	c.settle()
	return c
}

func TestACancellationOutlastsItsPrimary(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		c := w.readyControlRoom()
		c.valves[1].slow = true
		o := c.send(0)
		w.until("two valves have the command", func() bool { return o.recipients[0].had && o.recipients[1].had })
		c.cancel(o)
		c.settle()
		cast[0].crash(true)
		c.valves[1].stop()
		w.cleanups = append(w.cleanups, func() {
			for i, want := range []wire.Fate{wire.FateDelivered, wire.FateMayHaveHad, wire.FateCancelled, wire.FateCancelled} {
				if got := o.recipients[i].told; got != want {
					t.Errorf("the fate at valve %d is %v, want %v", i, got, want)
				}
			}
		})
	})
}

func TestACancellationThatNamesAnotherSenderStopsNothingThroughAFailover(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		c := w.readyControlRoom()
		cancelAnothers := func(id string) {
			c.ask(&wire.FleetRequest{Op: wire.FleetCancel, ID: []byte(id), SentBy: []byte("another")})
			c.settle()
		}
		o := c.send(0)
		cancelAnothers(o.id) // its parts may be on their way
		w.until("two valves have the command", func() bool { return o.recipients[0].had && o.recipients[1].had })
		cast[0].crash(true)
		cancelAnothers(o.id)
		c.list(o) // the oracle refuses the fate "cancelled"
		c.settle()
	})
}

func TestACommandExpiresWhileAFrozenEdgeHoldsItsPermit(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		c := w.readyControlRoom()
		o, edge := c.send(time.Second), w.edges[0].proc
		w.until("the edge asks for a permit", func() bool { return c.permits > 0 })
		edge.paused = true
		w.runFor(1200 * ms)
		o.expiredAt = w.now - 100*ms
		edge.resume()
		w.runFor(time.Second)
		w.expect(!o.recipients[0].had && !o.recipients[1].had, "no valve had the command")
	})
}

func TestFleetCommandsUnderFaults(t *testing.T) {
	t.Parallel()
	run, err := Focused("commands")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(24) {
		if result := run(seed, nil); result.Err != nil {
			t.Fatalf("-focus commands -replay %d: %v", seed, result.Err)
		}
	}
}

// The valve's clock gains, which ends the command's life early, as a fetch that was held up does.
func TestACommandThatRunsOutInTheClientIsNotDelivered(t *testing.T) {
	t.Parallel()
	upgrading := calmPlan() // so that the valve opens its position in format 4
	upgrading.UpgradeBy = year
	for _, p := range []plan{calmPlan(), upgrading} {
		script(t, p, func(w *World, cast []*machine) {
			c := w.addControlRoom(1)
			c.valves[1].identity.Speaks = wire.Format5
			c.valves[1].start()
			w.runFor(time.Second)
			if p.UpgradeBy != 0 {
				each(cast, (*machine).upgradeNow)()
				w.until("the format was raised", func() bool { return cast[0].node.Format() == wire.LatestFormat })
			}
			c.ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: []byte("none")})
			c.settle()
			v, o := c.valves[1], c.send(20*time.Second)
			v.busyUntil = w.now + time.Second
			w.until("the payload reaches the client", func() bool { return o.recipients[1].arrived })
			w.runFor(200 * ms) // the first copy may answer a read that the client has replaced
			v.proc.skew += 20 * time.Second
			w.runFor(3 * time.Second)
			c.listAll()
			w.expect(!o.recipients[1].had && o.recipients[1].told == wire.FateMayHaveHad, "the fate was may_have_had")
		})
	}
}

func TestACommandThatIsConfirmedAfterItsExpiryIsDelivered(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		c := w.readyControlRoom()
		v, o := c.valves[1], c.send(3*time.Second)
		v.slow = true
		w.until("the valve has the command", func() bool { return o.recipients[1].had })
		w.runFor(4 * time.Second)
		v.slow = false
		w.runFor(time.Second)
		c.listAll()
		w.expect(o.recipients[1].told == wire.FateDelivered, "the fate was delivered")
	})
}

func TestACommandBetweenTwoThatRunOutInTheClientIsDelivered(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		c := w.readyControlRoom()
		w.runFor(time.Second)
		v := c.valves[1]
		v.slow = true
		for _, busy := range []time.Duration{2 * time.Second, 0, 2 * time.Second} {
			c.ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: []byte("none")})
			c.settle()
			c.send(time.Second)
			v.busyUntil = w.now + busy
			w.runFor(2500 * ms)
		}
		v.slow = false
		w.runFor(time.Second)
		c.listAll()
		for i, want := range []wire.Fate{wire.FateMayHaveHad, wire.FateDelivered, wire.FateMayHaveHad} {
			w.expect(c.orders[i].recipients[1].told == want, "the fate was "+want.String())
		}
	})
}
