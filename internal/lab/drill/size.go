package drill

import (
	"runtime"

	"corvale.example/harrowgate/internal/lab/drill/fleet"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// Good loads for a process, where there are cores to spare.
const (
	gatewaysPerEdge  = 4000
	gatewaysPerShard = 2000
	writesPerEdge    = 250_000 // a second
	writesPerShard   = 80_000
)

// shards is how many processes play the fleet on one machine.
func (p *Plan) shards() int {
	return max(p.forSockets(), min(max(p.Gateways()/gatewaysPerShard, p.peakRate()/writesPerShard), runtime.GOMAXPROCS(0)))
}

// edges is how many a cluster on the same machine is given.
func (p *Plan) edges() int {
	good := min(max(p.Gateways()/gatewaysPerEdge, p.peakRate()/writesPerEdge), runtime.GOMAXPROCS(0)/4)
	return max(2, p.forSockets(), p.EdgesNeeded(), good)
}

// forSockets is how many shards, or edges, the fleet's sockets need.
func (p *Plan) forSockets() int {
	// Gateways pick edges at random, and those of a dead edge move to the others.
	room := socketsPerProcess() * 9 / 10
	return max(1, (fleet.Sockets(p.Scenario, 0, 1)+room-1)/room)
}

// peakRate is about how many writes a second fall due when every group is at its busiest.
func (p *Plan) peakRate() int {
	total := 0.0
	for i, g := range p.Groups {
		surge := 1.0
		for _, e := range p.Events {
			if e.Action == scenario.Surge && e.Index == i {
				surge = max(surge, e.Factor)
			}
		}
		if !g.Holder {
			total += float64(g.Count) * g.Burst * surge / g.Interval
		}
	}
	return int(min(total, 1e9))
}
