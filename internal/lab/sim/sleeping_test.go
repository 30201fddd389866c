package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/wire"
)

// sleepingValves returns a control room whose valves have all fallen asleep, and the first of which is woken by its writes.
func (w *World) sleepingValves() *controlRoom {
	w.air.calm = true
	c := w.addControlRoom(1)
	for i, v := range c.valves {
		v.identity.Speaks, v.way = wire.Format5, []listen.Way{listen.ByWrites, listen.ByTCP, listen.ByUDP, listen.ByTCP}[i]
		v.start()
	}
	w.runFor(5 * time.Second)
	return c
}

func (c *controlRoom) requireHeardWithin(d time.Duration) {
	o := c.send(0)
	c.w.until("the command is stored", func() bool { return o.recipients[0].commit != 0 && o.recipients[valveCount-1].commit != 0 })
	c.w.runFor(d)
	for _, r := range o.recipients {
		c.w.expect(r.had, r.valve.identity.Name+" had its command in time")
	}
}

// stayAt has the control room keep a connection to one edge.
func (c *controlRoom) stayAt(e *edgeHost) {
	for c.conn == nil || c.conn.edge != e {
		c.conn = nil
		c.ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: []byte("none")})
		c.settle()
	}
	c.dialledAt = longLife
}

func TestNoTwoEdgesDelayACommandByFiveSeconds(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 3, 1
	freeze := func(e *edgeHost) { e.proc.paused = true }
	for sound, faults := range [][2]func(*edgeHost){{freeze, freeze}, {freeze, (*edgeHost).cutOff}, {(*edgeHost).crash, (*edgeHost).cutOff}} {
		script(t, p, func(w *World, _ []*machine) {
			c := w.sleepingValves()
			c.stayAt(w.edges[sound])
			faults[0](w.edges[(sound+1)%3])
			faults[1](w.edges[(sound+2)%3])
			c.requireHeardWithin(5 * time.Second)
			c.requireHeardWithin(5 * time.Second)
			w.enduring.cutEdge, c.dialledAt = nil, 0
		})
	}
}

func TestSleepingValvesAreWokenThroughTheDeathOfEachReplica(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.ClockRate = 1
	script(t, p, func(w *World, cast []*machine) {
		c := w.sleepingValves()
		for _, m := range cast {
			m.restartOn(func(*machine) {})
			c.requireHeardWithin(3 * time.Second)
		}
	})
}

func TestAValveIsWokenForACommandFromBeforeItsEdgeRestarted(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.ClockRate = 1
	script(t, p, func(w *World, _ []*machine) {
		c := w.sleepingValves()
		for _, v := range c.valves {
			if v.proc.paused = true; v.lines[0] != nil {
				v.lines[0].down.free = w.now + time.Hour // its wake-up never arrives
			}
		}
		c.send(0)
		w.runFor(time.Second)
		w.edges[0].crash()
		w.edges[0].start()
		w.runFor(time.Second)
		for _, v := range c.valves {
			v.proc.resume()
		}
	})
}

func TestAValveIsWokenForACommandThatOvertakesItsRegistration(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.ClockRate = 1
	script(t, p, func(w *World, _ []*machine) {
		c := w.sleepingValves()
		line, began := c.valves[1].lines[0], w.now
		c.send(0)
		w.until("the valve asks for the first command", func() bool { return line.up.free > began })
		line.down.free = w.now + time.Second // so the answer says "caught up" when that is no longer so
		w.runFor(300 * ms)
		c.requireHeardWithin(2 * time.Second)
	})
}

func TestAValveCollectsEveryCommandThatCameWhileItWasPaused(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.ClockRate = 1
	script(t, p, func(w *World, _ []*machine) {
		c := w.sleepingValves()
		c.requireHeardWithin(2 * time.Second)
		w.runFor(10 * time.Second) // until the edge has dropped the watches of their reads over TLS
		for _, v := range c.valves {
			v.proc.paused = true
		}
		c.send(0)
		c.send(0)
		w.runFor(time.Second)
		for _, v := range c.valves {
			v.proc.resume()
		}
		c.requireHeardWithin(2 * time.Second)
	})
}

// The restarted edge has not seen the command, and knows only that the valve may have missed one.
// A valve that had lost every line would read unasked, so this one keeps a line that has stalled.
func TestARestartedEdgeTellsAValveThatItMayHaveMissedACommand(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 2, 1
	script(t, p, func(w *World, _ []*machine) {
		c := w.sleepingValves()
		v, stalling, restarting := c.valves[1], w.edges[0], w.edges[1]
		c.stayAt(stalling)
		restarting.crash()
		w.runFor(2 * time.Second)
		for _, l := range v.lines {
			if l != nil && l.edge == stalling {
				l.down.free = w.now + time.Hour // its wake-up never arrives
			}
		}
		o := c.send(0)
		w.until("the command is stored", func() bool { return o.recipients[1].commit != 0 })
		restarting.start()
		w.runFor(5 * time.Second)
		w.expect(o.recipients[1].had, "the valve had its command within 5 s")
		c.dialledAt = 0
	})
}

func TestPacingLosesNoWakeUpAndPutsTheSenderOff(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 3, 1
	script(t, p, func(w *World, _ []*machine) {
		w.wakeRateOfStory = 2
		for _, e := range w.edges {
			e.crash()
			e.start()
		}
		c := w.sleepingValves()
		for range mostOrders / 2 {
			c.send(0)
			w.runFor(200 * ms)
		}
		w.runFor(300 * ms)
		var putOff []*recipient // which of the waiting parts goes next is chance
		for _, o := range c.orders {
			putOff = append(putOff, slices.DeleteFunc(slices.Clone(o.recipients), func(r *recipient) bool { return r.commit != 0 })...)
		}
		w.expect(len(putOff) >= len(c.orders)*valveCount/2, "the control room was put off")
		for _, r := range putOff {
			w.until("each command that was put off is heard", func() bool { return r.had })
		}
	})
}

// At so low a rate, every command is a broadcast.
func TestValvesWithoutALeadHearBroadcastsThoughTwoEdgesFail(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 3, 1
	for sound := range 3 {
		script(t, p, func(w *World, _ []*machine) {
			w.wakeRateOfStory, w.leadless = 50, true
			for _, e := range w.edges {
				e.crash()
				e.start()
			}
			c := w.sleepingValves()
			c.stayAt(w.edges[sound])
			for range 5 {
				c.requireHeardWithin(2 * time.Second)
			}
			kept := w.Paths["sleep: a wake-up by UDP keeps its registration"]
			w.expect(kept == 4, "a registration by UDP outlasted three wake-ups, and the next one more")
			w.edges[(sound+1)%3].proc.paused = true
			w.edges[(sound+2)%3].proc.paused = true
			c.requireHeardWithin(5 * time.Second)
			c.requireHeardWithin(5 * time.Second)
			c.dialledAt = 0
		})
	}
}

func TestACommandIsBroughtByOneEdgeAndTheOthersAreToldSo(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 3, 1
	script(t, p, func(w *World, _ []*machine) {
		c := w.sleepingValves()
		c.requireHeardWithin(time.Second)
		w.expect(w.Paths["sleep: a command is brought"] == 0, "no valve that had been silent for seconds was brought a fleet command")
		for range 3 {
			brought, told := w.Paths["sleep: a command is brought"], w.Paths["sleep: a standby is told"]
			c.requireHeardWithin(time.Second)
			w.expect(w.Paths["sleep: a command is brought"] == brought+3, "each valve that registers was brought its command")
			w.expect(w.Paths["sleep: a standby is told"] == told+2, "the valve that is woken by UDP told its other two edges")
		}
		for range 3 { // a lead is brought the first of several
			c.send(0)
			c.send(0)
			c.requireHeardWithin(time.Second)
		}
	})
}

// The link holds up what each valve sends after a command, until the valve has given up on that and registered again.
func TestAValveWhoseRegistrationsChangePlacesHearsItsNextCommand(t *testing.T) {
	t.Parallel()
	for _, edges := range []int{1, 3} {
		p := calmPlan()
		p.Edges, p.ClockRate = edges, 1
		script(t, p, func(w *World, _ []*machine) {
			c := w.sleepingValves()
			for _, heldUp := range []time.Duration{2500 * ms, 18 * time.Second} {
				overtaken := w.Paths["sleep: a registration is overtaken"]
				for _, v := range c.valves {
					v.heldUp = heldUp
				}
				c.requireHeardWithin(1500 * ms)
				for _, v := range c.valves {
					v.heldUp = 0
				}
				w.runFor(heldUp + 2*time.Second)
				w.expect(w.Paths["sleep: a registration is overtaken"] > overtaken, "a registration arrived after a later one")
				c.requireHeardWithin(hearWithin)
			}
		})
	}
}

func TestAValveWhoseNewTicketIsDeadAtEveryEdgeGetsAnother(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 1, 1
	script(t, p, func(w *World, _ []*machine) {
		c := w.sleepingValves()
		w.air.ring = w.air.ring.InEpoch(w.air.ring.Epoch+1).Draw(w.unix(), w.fill)
		c.requireHeardWithin(hearWithin)
	})
}

func TestTwoFrozenEdgesDoNotDelayAValveWhoseUDPIsBlocked(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 3, 1
	for sound := range p.Edges {
		script(t, p, func(w *World, _ []*machine) {
			w.air.blocked = true
			c := w.sleepingValves()
			w.runFor(10 * time.Second)
			c.stayAt(w.edges[sound])
			w.edges[(sound+1)%3].proc.paused, w.edges[(sound+2)%3].proc.paused = true, true
			for range 2 {
				o := c.send(0)
				w.runFor(hearWithin)
				w.expect(o.recipients[2].had, "the valve that is woken by UDP had its command in time")
			}
			w.edges[(sound+1)%3].proc.resume()
			w.edges[(sound+2)%3].proc.resume()
			c.dialledAt = 0
		})
	}
}

func TestAnEdgeThatHasReturnedSoonWakesTheValves(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.ClockRate = 3, 1
	script(t, p, func(w *World, _ []*machine) {
		w.edges[0].crash()
		c := w.sleepingValves()
		w.runFor(100 * time.Second)
		w.edges[0].start()
		c.stayAt(w.edges[0])
		w.runFor(3 * time.Second)
		w.edges[1].proc.paused, w.edges[2].proc.paused = true, true
		c.requireHeardWithin(hearWithin)
		c.dialledAt = 0
	})
}
