package capacity

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

const gib = 1 << 30

func empty() (gs Gauges) {
	for t, limit := range Defaults() {
		gs[t].Limit = limit
	}
	return gs
}

// fill adds elements in steps, as far as the limits allow, and follows each plan. It returns how many there were.
func (gs *Gauges) fill(to Sizes, memory int64) (plans int) {
	for step := 1; step <= 1000; step++ {
		for t := range gs {
			gs[t].Used = max(gs[t].Used, min(gs[t].Limit, to[t]/1000*step))
		}
		if limits, ok := gs.Plan(memory); ok {
			plans++
			for t := range gs {
				gs[t].Limit = limits[t]
			}
		}
	}
	return plans
}

func TestDefaultsGrowToTenMillionInTheMemoryThatInitAsksFor(t *testing.T) {
	fleet := Fleet{Gateways: 10_000_000, Groups: 1, WriteEvery: time.Minute}
	memory, use := ForTables(fleet.Needs().ReplicaMemory), fleet.use()
	together, inTurn := empty(), empty()
	plans := together.fill(use, memory)
	for table := range Tables {
		var one Sizes
		one[Tables-1-table] = use[Tables-1-table]
		plans = max(plans, inTurn.fill(one, memory))
	}
	for table := range Tables {
		if together[table].Used != use[table] || inTurn[table].Used != use[table] {
			t.Errorf("%v: %+v when all tables fill together, and %+v when they fill in turn", table, together[table], inTurn[table])
		}
	}
	if plans > 20 {
		t.Errorf("it took %d commands", plans)
	}
}

// bench/target/thirty.toml is the layout that has carried this fleet's peak.
func TestTenMillionGatewaysAreGivenFourGroupsAndThirtyEdges(t *testing.T) {
	needs := Fleet{Gateways: 10_000_000, WriteEvery: 50 * time.Second}.Needs()
	if needs.WritesPerSecond*PeakFactor != 1_000_000 || needs.Groups != 4 || needs.EdgeMachines != 30 {
		t.Errorf("%+v", needs)
	}
}

func TestAnExcessEarnsNoRoom(t *testing.T) {
	gs := empty()
	gs[Topics].Used, gs[Topics].Excess = gs[Topics].Limit/2+100, gs[Topics].Limit/2
	if limits, ok := gs.Plan(100 * gib); ok {
		t.Errorf("the limits became %v", limits)
	}
}

func TestPlansKeepTheirRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var gs Gauges
		for table := range gs {
			g := &gs[table]
			g.Limit = rapid.IntRange(0, Largest()[table]).Draw(t, "limit")
			g.Used = g.Limit * rapid.IntRange(0, 8).Draw(t, "eighths") / 8
			g.Fixed = rapid.Bool().Draw(t, "fixed")
		}
		memory := gs.Bytes() * rapid.Int64Range(0, 50).Draw(t, "tenths") / 10
		limits, ok := gs.Plan(memory)
		if !ok {
			return
		}
		var reachable Sizes
		for table, g := range gs {
			if limit := limits[table]; g.Fixed && limit != g.Limit || limit < g.Used || limit > Largest()[table] {
				t.Fatalf("%v: %+v got the limit %d", Table(table), g, limit)
			}
			if reachable[table] = g.Used; limits[table] > max(g.Limit, 4) {
				reachable[table] = limits[table]
			}
			gs[table].Limit = limits[table]
			if Table(table) == Receipts && limits[table] < g.Limit {
				t.Fatalf("the receipts fell from %d to %d", g.Limit, limits[table])
			}
		}
		if reachable.Bytes() > memory {
			t.Fatalf("the limits %v need %d bytes of %d", limits, reachable.Bytes(), memory)
		}
		if again, ok := gs.Plan(memory); ok {
			t.Fatalf("the plan %v was at once followed by %v", limits, again)
		}
	})
}

func TestEveryHourThatIsAdvisedFitsBeforeWritesAreRefused(t *testing.T) {
	n := Fleet{Gateways: 10_000_000, WriteEvery: 50 * time.Second}.Needs()
	for _, hours := range []int64{1, 72, 720} {
		budget, log := n.ReplicaDisk+(hours-1)*n.DiskPerHour, hours*3600*int64(n.WritesPerSecond/n.Groups)*logBytesPerWrite
		if log > budget*4/5 {
			t.Errorf("%d hours take %d bytes of a budget of %d", hours, log, budget)
		}
	}
}

func TestTheArchivesCacheLeavesRoomForTheRestOfASmallReplica(t *testing.T) {
	const mib, readsFromDisk = 1 << 20, 300 << 20 // what a replica takes without an archive
	for _, memory := range []int64{512 * mib, 768 * mib, 1024 * mib, 2048 * mib} {
		if cache := ForArchive(memory); readsFromDisk+2*cache > memory {
			t.Errorf("of %d MiB the cache takes %d", memory/mib, cache/mib)
		}
	}
}
