package edge

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// BenchmarkDivide gives the time for which a split holds the lock of an edge with 200,000 connections.
func BenchmarkDivide(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		w, m := newWorld(b, 1, Config{}), (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 1})
		for i := range 200_000 {
			w.gateway(fmt.Sprint("meter-", i))
		}
		child := New(Config{Replicas: 3, Group: wire.Group{Index: 1, Count: 1}, Map: m})
		w.core.LearnMap(m)
		b.StartTimer()
		w.core.Divide(w.now, child)
	}
}
