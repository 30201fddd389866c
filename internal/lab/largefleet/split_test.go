package largefleet

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// BenchmarkSplit splits the fleet of a BenchmarkState that was given -keep. Each side then applies its half of the usual
// traffic while it prunes. It reports the slowest entry, and the memory before, afterwards, and after a restart.
func BenchmarkSplit(b *testing.B) {
	if *keptFile == "" {
		b.Skip("it needs -keep")
	}
	heap.PreferHugePages()
	heap.LimitGarbage()
	for group, side := range []string{"parent", "child"} {
		b.Run(side, func(b *testing.B) { benchmarkSide(b, group) })
	}
}

func benchmarkSide(b *testing.B, group int) {
	p := &primary{Broker: load(b, must(os.Open(*keptFile))), meters: newMeters(0, 1)}
	b.ReportMetric(heapMiB(), "before-MiB")
	before, m := p.Stats(), (&wire.Map{Roots: 1, Commands: []string{"commands/"}}).With(wire.GroupSplit{Lineup: wire.Lineup{Number: 1, Size: 5}})
	p.head = vsr.Header{Op: before.Op, Last: before.Commit, Time: before.Time + session.TakeoverIdle}
	for i := range p.meters.classes {
		c := &p.meters.classes[i]
		c.order = slices.DeleteFunc(c.order, func(meter uint32) bool { return wire.Owner(m, p.meters.name(int(meter))) != group })
	}
	p.stage(b, "fork", func() int {
		for i, command := range [][]byte{broker.AppendPlanSplit(nil, 0, m, 0), broker.AppendFork(nil, 1, vsr.Fork{}), broker.AppendSettle(nil, 1)} {
			if p.commit(1, func(dst []byte) ([]byte, int) { return append(dst, command...), 1 }); i == 1 {
				p.head.View = vsr.Lineup(group).FirstView()
			}
		}
		return 3
	})
	p.head.Time += 2 * before.Limits.Lease // for which pruning waits
	p.stage(b, "prune", func() (writes int) {
		for p.Pruning() {
			writes += p.each(entryCommands, 2, usualTraffic)
		}
		b.ReportMetric(float64(writes/entryCommands), "entries")
		return writes
	})
	after := p.Stats()
	if applied := after.Table.Counts.Applied - before.Table.Counts.Applied; applied != uint64(p.meters.writes) || p.Ownership().Group != group {
		b.Fatalf("group %d applied %d of %d writes", p.Ownership().Group, applied, p.meters.writes)
	}
	b.ReportMetric(p.slowest.Seconds()*1e3, "pause-ms")
	b.ReportMetric(heapMiB(), "pruned-MiB")
	b.ReportMetric(float64(after.Topics), "topics")
	file := must(os.Create(filepath.Join(b.TempDir(), "checkpoint")))
	b.ReportMetric(float64(must(p.Snapshot().WriteTo(file))>>20), "file-MiB")
	p.Broker = nil
	must(file.Seek(0, io.SeekStart))
	p.Broker = must(broker.Load(file))
	b.ReportMetric(heapMiB(), "loaded-MiB")
	must(p, file.Close())
	runtime.KeepAlive(p)
}

func heapMiB() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc >> 20)
}
