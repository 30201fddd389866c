package largefleet

import (
	"flag"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
)

var release = flag.String("release", "", "the `executable` of the last release, from which BenchmarkUpgrade starts")

// BenchmarkUpgrade has the last release install the fleet. Under the usual traffic it then upgrades one node after another, waits for the
// switch of format, and then for a checkpoint of each replica. No step may stop writes for over 2 s, or take more memory than init asks for.
func BenchmarkUpgrade(b *testing.B) {
	if *release == "" {
		b.Skip("it needs -release")
	}
	today, options := *executable, threeReplicas
	if today == "" {
		today = localtest.Binary(b)
	}
	options.Binary = *release
	g := startGroup(b, options)
	g.install()
	if format := g.primary().Format; format >= int(wire.LatestFormat) {
		b.Fatalf("%s is no earlier release: it writes format %d", *release, format)
	}
	upgrade := func(n *local.Node) {
		must(0, n.Stop())
		n.Command[0] = today
		must(0, n.Start())
		must(0, g.WaitReady(b.Context()))
	}
	g.upgradeStep("release", g.awaitCheckpoints)
	g.upgradeStep("restarts", func() {
		for _, r := range g.Replicas {
			upgrade(r.Node)
			g.await(r.Index, hasCommit(g.primary().Commit))
		}
	})
	g.upgradeStep("switch", func() {
		upgrade(g.Edges[0])
		for i := range g.Replicas {
			g.await(i, func(s admin.Status) bool { return s.Format == int(wire.LatestFormat) })
		}
	})
	g.upgradeStep("checkpoint", g.awaitCheckpoints)
	must(0, g.allApplied())
	b.ReportMetric(0, "ns/op")
}

// upgradeStep runs the usual traffic for as long as a step takes.
func (g *group) upgradeStep(name string, step func()) {
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		step()
	}()
	gap, peak := g.run(stage{name: name, share: 1000, do: usualTraffic, done: &done}), uint64(0)
	for _, r := range g.Replicas {
		peak = max(peak, r.Usage().PeakMemory)
	}
	g.report(gap.Seconds()*1e3, name+"-gap-ms")
	g.report(float64(peak>>20), name+"-MiB")
	asked := capacity.Fleet{Gateways: *gateways, Groups: 1, WriteEvery: time.Minute}.Needs().ReplicaMemory
	if gap > 2*time.Second || int64(peak) > asked {
		g.b.Errorf("%s: writes stopped for %v, and a replica took %d MiB of the %d that init asks for", name, gap, peak>>20, asked>>20)
	}
}

// awaitCheckpoints returns once every replica has one that is newer than the present state.
func (g *group) awaitCheckpoints() {
	op := g.primary().Op
	for i := range g.Replicas {
		g.await(i, func(s admin.Status) bool { return s.Checkpoint > op })
	}
}
