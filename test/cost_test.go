package test

import (
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
)

// costHold is the time between the steps of a measured fault.
const costHold = time.Second

// BenchmarkFaultCost reports, for each fault, the longest time in which no write
// was acknowledged, and how long after the fault's end every node served again.
// Both are the worst over the iterations; give -benchtime as a count, such as 5x.
func BenchmarkFaultCost(b *testing.B) {
	for _, f := range replicaFaults {
		b.Run(f.name+"/primary", func(b *testing.B) {
			measureCost(b, func(o *round) []action { primary, _ := o.roles(); return f.steps(o, primary) })
		})
		b.Run(f.name+"/backup", func(b *testing.B) {
			measureCost(b, func(o *round) []action { _, backups := o.roles(); return f.steps(o, backups[0]) })
		})
	}
	for _, f := range edgeFaults {
		b.Run(f.name, func(b *testing.B) { measureCost(b, func(o *round) []action { return f.steps(o.Edges[0]) }) })
	}
	b.Run("power_loss_all", func(b *testing.B) {
		measureCost(b, func(o *round) []action { return o.crashAll((*local.Replica).PowerLoss) })
	})
	b.Run("none", func(b *testing.B) {
		measureCost(b, func(*round) []action { return []action{nothing, nothing} })
	})
}

func measureCost(b *testing.B, draw func(*round) []action) {
	c := &cluster{localtest.Start(b, local.Options{Faults: true}), b}
	l := c.startLoad(traffic{gateways: 32, rate: 4000})
	rng := rand.New(rand.NewPCG(1, 0))
	var gap, mend time.Duration
	for b.Loop() {
		l.advance(2000)
		o := &round{cluster: c, rng: rng}
		for i, do := range draw(o) {
			o.steps = append(o.steps, step{at: time.Duration(i) * costHold, do: do})
		}
		l.takeLongestGap()
		var last time.Time
		o.run(func(string) { last = time.Now() })
		mend = max(mend, time.Since(last))
		l.progress()
		gap = max(gap, l.takeLongestGap())
	}
	l.finish()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(gap.Milliseconds()), "gap-ms")
	b.ReportMetric(float64(mend.Milliseconds()), "mend-ms")
}
