package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// slowTrip is a round trip beyond which a lease pays: with one, a write need
// not wait for the answer to the write before it.
const slowTrip = time.Second

// A forecast is what the cluster last said of how long it keeps things.
type forecast struct {
	stay time.Duration // of an idle session that has yielded; Never until it is heard
}

func (f *forecast) hear(m *wire.Answer) {
	if m.Yielded || m.Ended {
		f.stay = time.Duration(m.Stay) * time.Millisecond
	}
}

// chooseTenure returns what a new registration asks for.
func (c *Core) chooseTenure() wire.Tenure {
	switch {
	case c.hold || c.cfg.Lease:
		return wire.Lease
	case c.queue.len() > c.cfg.Window && !c.route.Congested() || c.route.Trip() > max(slowTrip, c.forecast.stay):
		return wire.LeaseOrYield
	default:
		return wire.Yield
	}
}

// mayHaveYielded reports that the session may well have lost its slot by the time
// another write reaches it. That write would then cost a second round trip.
//
// Behind writes in flight it would otherwise wait for their answers, so it goes
// for as long as the odds are good. With none in flight a new registration
// costs no time at all, so the session has to be much more certain. So it has
// too when those in flight are queued at an edge, since the next wait may be longer.
func (c *Core) mayHaveYielded(now time.Duration) bool {
	v, a := &c.visit, &c.state.Attempt
	if !v.used || !a.Yielded && (a.Session != 0 || c.visit.tenure == wire.Lease) {
		return false
	}
	if a.Yielded && v.bare.sends > 0 && a.Done == 0 && a.Numbered == 0 && c.queue.len() > 1 {
		return true // a backlog may be queued for long, and a registration that goes with it cannot lapse
	}
	if a.Numbered > 0 && now-v.usedAt < 2*c.route.Trip() {
		return now-v.usedAt >= c.forecast.stay/10*9
	}
	return now-v.usedAt >= c.forecast.stay/2
}
