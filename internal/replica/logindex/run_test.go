package logindex

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A testWriter works out how much each topic shares with the one before.
type testWriter struct {
	writer
	previous []byte
}

func (w *testWriter) add(topic []byte, ops []vsr.Op) {
	shared := 0
	for shared < min(len(topic), len(w.previous)) && topic[shared] == w.previous[shared] {
		shared++
	}
	w.beginItem(topic, shared)
	w.endItem(ops)
	w.previous = topic
}

func writeRun(from, until vsr.Op, items map[string][]vsr.Op) *run {
	w := testWriter{writer: writer{run: &run{stretch: stretch{from: from, until: until}}}}
	for _, topic := range slices.Sorted(maps.Keys(items)) {
		w.add([]byte(topic), items[topic])
	}
	return w.run
}

// Few letters make topics that are equal, are prefixes of each other, or differ only at their ends.
func TestAMergedRunIsTheOneThatAllItsItemsWouldMake(t *testing.T) {
	const entries = 300
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		stems := []string{"", "", "meters/north/", strings.Repeat("x", 245)}[:1+r.IntN(4)]
		all, runs := map[string][]vsr.Op{}, make([]*run, 1+r.IntN(fanIn))
		for i := range runs {
			from, items := vsr.Op(1+i*entries), map[string][]vsr.Op{}
			for range r.IntN(3) * r.IntN(1000) {
				topic := stems[r.IntN(len(stems))]
				for range r.IntN(11) {
					topic += []string{"\x00", "a", "\xff"}[r.IntN(3)]
				}
				items[topic] = []vsr.Op{from + vsr.Op(r.IntN(100)), from + vsr.Op(100+r.IntN(200))}[:1+r.IntN(2)]
			}
			for topic, ops := range items {
				all[topic] = append(all[topic], ops...)
			}
			runs[i] = writeRun(from, from+entries, items)
		}
		got, want := merge(nil, runs, 0), writeRun(1, runs[len(runs)-1].until, all)
		if !bytes.Equal(got.data, want.data) || fmt.Sprint(got.pages) != fmt.Sprint(want.pages) {
			t.Fatalf("seed %d: %d runs of %d topics made %d bytes, and not the %d expected", seed, len(runs), len(all), len(got.data), len(want.data))
		}
	}
}

// BenchmarkMerge merges runs in which each of two million meters has written once, to its own topic.
func BenchmarkMerge(b *testing.B) {
	const meters, entries = 2_000_000, 1000
	var runs []*run
	var writers [fanIn]testWriter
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
