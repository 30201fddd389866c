package logindex

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// BenchmarkMerge merges runs in which each of two million meters has written once, to its own topic.
func BenchmarkMerge(b *testing.B) {
	const meters, entries = 2_000_000, 1000
	var runs []*run
	var writers [fanIn]writer
	for i := range writers {
		writers[i].run = &run{stretch: stretch{from: vsr.Op(i * entries), until: vsr.Op((i + 1) * entries)}}
		runs = append(runs, writers[i].run)
	}
	for meter := range meters {
		op := vsr.Op(rand.N(fanIn * entries))
		writers[op/entries].add(fmt.Appendf(nil, "readings/north/meter-%08d", 3*meter), []vsr.Op{op})
	}
	b.ReportAllocs()
	for b.Loop() {
		merge(nil, runs, 0)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/meters, "ns/topic")
}
