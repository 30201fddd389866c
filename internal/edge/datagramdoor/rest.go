package datagramdoor

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A busy reader rests until about gatherCount datagrams should have come, since waking it costs more than
// several of them do. Patient writes would wait for others at the uplink anyway, so it may rest that long, for patientCount.
// If some sender is in a hurry, it rests for at most maxGather, the uplink's leeway, and
// gatherPerGateway for each gateway that the edge knows, since a few would only be waiting for it.
const (
	gatherCount  = 48
	patientCount = 2 * batchSize
	// A turn that brings up to gatheredAtMost has only found what a rest gathered, and is no sign of a backlog.
	gatheredAtMost   = 3 * batchSize
	gatherPerGateway = 500 * time.Nanosecond
	maxGather        = time.Millisecond
	// A rest is not worth taking if it is shorter than minRest, or fewer than minGathered datagrams would come.
	minRest     = 30 * time.Microsecond
	minGathered = 3
)

// A pace is the recent rate of arrivals at one reader.
type pace struct {
	began        time.Time // the latest turn
	time, number float64   // sums that fade
}

// turn takes a turn's count, and returns the usual time between two datagrams.
func (p *pace) turn(began time.Time, count int) time.Duration {
	const fading = 7.0 / 8
	p.time, p.number, p.began = p.time*fading+float64(began.Sub(p.began)), p.number*fading+float64(count), began
	return time.Duration(p.time / max(p.number, 1))
}

// rest returns how long a reader should rest that has emptied its sockets in so much time, or 0.
// If it is the only reader, that ends the edge's turns which are due.
func (d *Door) rest(gap, worked time.Duration, only bool) time.Duration {
	var gateways, leeway int64
	patience := wire.MaxPatience
	for _, c := range d.counters() {
		gateways, leeway = gateways+c.clients.Load(), max(leeway, c.leeway.Load())
		patience = min(patience, time.Duration(c.patience.Load()))
	}
	if patience > 0 && minGathered*gap <= patience {
		rest := max(min(patientCount*gap, patience)-worked, timerStep)
		if until := d.untilTurn(only); until > 0 {
			rest = min(max(patientCount*gap-worked, timerStep), max(until-worked, minRest))
		}
		return rest
	}
	rest := min(gatherCount*gap, maxGather, time.Duration(gateways)*gatherPerGateway, time.Duration(leeway)) - worked
	if rest < minRest || minGathered*gap > maxGather {
		return 0
	}
	return rest
}

// untilTurn tells the uplinks that the sockets are empty, and returns how soon they want more. It is 0 if none sends in turns.
func (d *Door) untilTurn(only bool) time.Duration {
	until, turns := wire.MaxPatience, false
	for _, c := range d.counters() {
		left := time.Duration(c.patience.Load())
		if only && c.takesTurns.Load() {
			left, turns = c.hub.Core.Uplink.Gathered(c.hub.Lock()), true
			c.hub.Unlock()
		}
		until = min(until, left)
	}
	if !turns {
		return 0
	}
	return until
}

// notePatience is called with the hub locked.
func (c *counter) notePatience(now time.Duration) {
	u := c.hub.Core.Uplink
	c.patience.Store(int64(u.DoorPatience(now)))
	c.takesTurns.Store(u.TakesTurns(now))
}

// timerStep is what Go's timers round up to in a process that is idle.
const timerStep = time.Millisecond
