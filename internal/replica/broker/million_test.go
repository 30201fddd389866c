package broker

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/heap"
)

var hugePages = sync.OnceFunc(heap.PreferHugePages) // as a replica's process does

// newMillion returns a broker that remembers a million gateways, which yield and
// make 600,000 writes a second. Each visit takes the slot of another.
func newMillion(topics, writes int, tagged bool) *bench {
	hugePages()
	f := newFleet(1_000_000, topics).yield(true)
	f.rate, f.writes, f.tagged = 600_000/writes, writes, tagged
	x := newBench(f, DefaultLimits())
	x.run(max(2_000_000, 4_000_000/writes))
	return x
}

// BenchmarkMillion is the primary's apply loop under that load. An op is a write.
// A replica decodes its entries ahead, on another core, whenever they have to wait.
func BenchmarkMillion(b *testing.B) {
	for _, c := range []struct {
		topics, writes int
		tagged, ahead  bool
	}{{10_000, 1, false, false}, {10_000, 1, false, true}, {10_000, 4, false, true}, {1_000_000, 1, true, true}} {
		b.Run(fmt.Sprintf("topics=%d/writes=%d/tagged=%t/ahead=%t", c.topics, c.writes, c.tagged, c.ahead), func(b *testing.B) {
			x := newMillion(c.topics, c.writes, c.tagged)
			x.elsewhere, x.decodeAhead = true, c.ahead
			spent, from := time.Duration(0), x.turn
			for b.Loop() {
				spent += x.applyNext()
			}
			x.requireAllApplied(b)
			b.ReportMetric(float64(spent)/float64((x.turn-from)*c.writes), "ns/op")
		})
	}
}

// BenchmarkMillionCheckpoint writes checkpoints under that load. An entry falls
// due every millisecond, and its wait is from then until it has been applied.
func BenchmarkMillionCheckpoint(b *testing.B) {
	x := newMillion(10_000, 1, false)
	var capture, write, wait []time.Duration
	var size int64
	for b.Loop() {
		start, written := time.Now(), make(chan time.Duration, 1)
		snapshot := x.Snapshot()
		late := time.Since(start)
		capture = append(capture, late)
		go func() {
			size, _ = snapshot.WriteTo(io.Discard)
			written <- time.Since(start)
		}()
		worst := late
		for due := start; len(written) == 0; due = due.Add(time.Millisecond) {
			time.Sleep(time.Until(due))
			late += x.applyNext()
			worst, late = max(worst, late), max(0, late-time.Millisecond)
		}
		write, wait = append(write, <-written), append(wait, worst)
		x.run(300_000)
	}
	x.requireAllApplied(b)
	for name, times := range map[string][]time.Duration{"capture": capture, "write": write, "wait": wait} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-ms")
	}
	s := x.table.Stats()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(wait[len(wait)-1].Seconds()*1000, "worst-wait-ms")
	b.ReportMetric(float64(size)/(1<<20), "file-MiB")
	b.ReportMetric(float64(s.TableBytes+s.ReceiptBytes)/(1<<20), "memory-MiB")
}
