package logindex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

func gathered(count int, topic func() string) *Builder {
	b := &Builder{}
	for i := range count {
		start := len(b.text)
		b.text = append(b.text, topic()...)
		b.writes = append(b.writes, write{start: uint32(start), end: uint32(len(b.text)), op: vsr.Op(1 + i/100)})
	}
	return b
}

func TestSortOrdersByTopicAndThenByOp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		b := gathered(random.IntN(3000), func() string {
			topic := bytes.Repeat([]byte("a"), random.IntN(24))
			for range random.IntN(4) {
				topic = append(topic, "\x00ab\xff"[random.IntN(4)])
			}
			return string(topic)
		})
		want := slices.Clone(b.writes)
		slices.SortStableFunc(want, func(v, w write) int { return bytes.Compare(b.topic(v), b.topic(w)) })
		b.spare = make([]write, len(b.writes))
		if b.sort(b.writes, 0); !slices.EqualFunc(b.writes, want, func(v, w write) bool { return v.start == w.start && v.op == w.op }) {
			t.Fatalf("%d writes are out of order", len(want))
		}
	}
}

// BenchmarkSeal makes a run of as many writes as 4 MiB of log holds.
func BenchmarkSeal(b *testing.B) {
	const writes = 12_000
	for _, topics := range []int{1000, 300_000} {
		b.Run(fmt.Sprint(topics, " topics"), func(b *testing.B) {
			source := gathered(writes, func() string {
				if rand.IntN(100) == 0 {
					return "valves/7"
				}
				return fmt.Sprintf("meters/gw-%d/power", rand.IntN(topics))
			})
			builder := &Builder{}
			for b.Loop() {
				builder.index, builder.text, builder.writes = New(nil), source.text, append(builder.writes, source.writes...)
				builder.seal()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writes), "ns/write")
		})
	}
}
