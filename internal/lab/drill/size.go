package drill

import (
	"cmp"
	"math"
	"runtime"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/drill/fleet"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/session"
)

// Good loads for a process, where there are cores to spare.
const (
	gatewaysPerEdge  = 4000
	gatewaysPerShard = 2000
	writesPerEdge    = 500_000 // a second
	writesPerShard   = 120_000
	// In a warm run nearly every write is a gateway's only one for some time, and comes in datagrams of its own.
	warmWritesPerEdge    = 30_000
	warmWritesPerShard   = 18_000
	warmGatewaysPerShard = 1_000_000
)

// shards is how many processes play the fleet on one machine.
func (p *Plan) shards() int {
	if p.Warm {
		return max(p.forSockets(), min(max(p.Gateways()/warmGatewaysPerShard, p.peakRate()/warmWritesPerShard)+1, runtime.GOMAXPROCS(0)/2))
	}
	return max(p.forSockets(), min(max(p.Gateways()/gatewaysPerShard, p.peakRate()/writesPerShard), runtime.GOMAXPROCS(0)))
}

// edges is how many a cluster on the same machine is given.
func (p *Plan) edges() int {
	good := min(max(p.Gateways()/gatewaysPerEdge, p.peakRate()/writesPerEdge), runtime.GOMAXPROCS(0)/4)
	if p.Warm {
		good = min(p.peakRate()/warmWritesPerEdge, runtime.GOMAXPROCS(0)/4)
	}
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
		span := g.Interval
		if g.Periodic && p.Warm {
			span = min(span, max(g.Spread, 1))
		}
		if !g.Holder {
			total += float64(g.Count) * g.Burst * surge / span
		}
	}
	return int(min(total, 1e9))
}

// scaleLimits has a new cluster's receipts and topics follow the scale, so that a small run meets
// them where the full one would. Topics whose number is the same at any scale keep their room.
func (p *Plan) scaleLimits(l *config.Limits) {
	scaled := func(n, most int) int {
		return int(min(float64(most), max(1, math.Round(float64(n)*cmp.Or(p.run.Overrides.Scale, 1)))))
	}
	fixed := min(p.FixedTopics(), l.Topics-1)
	l.Receipts, l.Topics = scaled(l.Receipts, session.MaxReceipts), fixed+scaled(l.Topics-fixed, broker.MaxTopics-fixed)
}

// checkpointRoom is the disk budget that the fleet's checkpoints need, in whole gibibytes. The default has room for those of a million gateways.
func (p *Plan) checkpointRoom() config.Size { return config.Size(p.Gateways()>>20) * config.GiB }

// heavyRate is the rate from which reading every replica during a run would slow the cluster on its machine.
const heavyRate = 50_000

// budgetForWholeLog returns a disk budget that holds all of a heavy run's log twice over, or 0 if the
// replicas must be read as it goes: one of them may be lost, or their logs would not fit in dir.
func (p *Plan) budgetForWholeLog(dir string, replicas int) config.Size {
	free, err := vfs.OS(dir).Free()
	disturbed := slices.ContainsFunc(p.clusterEvents(), func(e scenario.Event) bool { return e.Action != scenario.Cap })
	if err != nil || disturbed || p.Archive > 0 || p.peakRate() < heavyRate {
		return 0
	}
	// About what the log spends beside payloads, on a write and on a frame with a registration.
	const perWrite, perFrame = 32, 100
	var bytes float64
	for d := range p.Devices(0, 1) {
		g := &p.Groups[d.ID.Group()]
		largest := slices.MaxFunc(g.Payload, func(a, b scenario.Range) int { return cmp.Compare(a.Hi, b.Hi) })
		bytes += float64(d.Writes()) * (largest.Hi + perWrite + perFrame/max(1, g.Burst))
		if bytes*float64(replicas) > float64(free)*3/4 {
			return 0
		}
	}
	return max(config.DefaultDiskBudget, config.Size(2.5*bytes))
}
