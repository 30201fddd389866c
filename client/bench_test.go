package client

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func dialMany(b *testing.B, cluster *local.Cluster, n int) (clients []*Client) {
	for i := range n {
		c, err := Dial(b.Context(), Config{Edges: cluster.Gateways(), Credential: issue(b, cluster.Authority, fmt.Sprint("gw", i), pki.RoleGateway)})
		check(b, err)
		b.Cleanup(c.Kill)
		clients = append(clients, c)
	}
	return clients
}

// publishFor has each client's callers publish 256-byte writes in a closed
// loop, and returns how long each took.
func publishFor(b *testing.B, clients []*Client, callers int, length time.Duration) (waits []time.Duration) {
	var mu sync.Mutex
	var group sync.WaitGroup
	end := time.Now().Add(length)
	for i, c := range clients {
		topic, payload := fmt.Sprint("bench/", i%1024), make([]byte, 256)
		ctx, cancel := context.WithCancel(b.Context()) // a shared one is contended
		defer cancel()
		for range callers {
			group.Go(func() {
				var mine []time.Duration
				for began := time.Now(); began.Before(end); began = time.Now() {
					if _, err := c.Publish(ctx, topic, payload); err != nil {
						b.Error(err)
						return
					}
					mine = append(mine, time.Since(began))
				}
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, mine...)
			})
		}
	}
	group.Wait()
	return waits
}

// BenchmarkPublish runs blocking calls against real processes for 3 s. The CPU
// time is the clients' alone.
func BenchmarkPublish(b *testing.B) {
	for _, shape := range [][2]int{{1, 1}, {1, 16}, {2000, 1}, {2000, 16}} {
		b.Run(fmt.Sprintf("clients=%d/callers=%d", shape[0], shape[1]), func(b *testing.B) {
			clients := dialMany(b, localtest.Start(b, local.Options{}), shape[0])
			cpu := cpuTime(b)
			var waits []time.Duration
			for b.Loop() {
				waits = append(waits, publishFor(b, clients, shape[1], 3*time.Second)...)
			}
			writes, frames := float64(len(waits)), uint64(0)
			b.ReportMetric(float64((cpuTime(b)-cpu).Nanoseconds())/writes, "cpu-ns/write")
			for _, c := range clients {
				frames += c.Stats().FramesSent
			}
			slices.Sort(waits)
			b.ReportMetric(writes/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(writes/float64(frames), "writes/frame")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkCatchUp reads a log of 256-byte records from its start.
func BenchmarkCatchUp(b *testing.B) {
	cluster := localtest.Start(b, local.Options{})
	written := len(publishFor(b, dialMany(b, cluster, 500), 16, 3*time.Second))
	cfg := ConsumerConfig{Edges: cluster.Gateways(), Credential: issue(b, cluster.Authority, "reader", pki.RoleConsumer)}
	cpu := cpuTime(b)
	for b.Loop() {
		c, err := NewConsumer(cfg)
		check(b, err)
		for read := 0; read < written; {
			batch, err := c.Next(b.Context())
			check(b, err)
			read += len(batch.Records)
		}
		check(b, c.Close())
	}
	records := float64(written * b.N)
	b.ReportMetric(records/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64((cpuTime(b)-cpu).Nanoseconds())/records, "cpu-ns/record")
}

// BenchmarkIdleClient reports the heap and stack of a connected client that has
// written once, its credential included.
func BenchmarkIdleClient(b *testing.B) {
	const n = 2000
	cluster := localtest.Start(b, local.Options{})
	inUse := func() float64 {
		var m runtime.MemStats
		for range 3 { // stacks halve at each collection
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	before, goroutines := inUse(), runtime.NumGoroutine()
	clients := dialMany(b, cluster, n)
	for b.Loop() {
		publishFor(b, clients, 1, 100*time.Millisecond)
	}
	b.ReportMetric((inUse()-before)/n, "B/client")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutines)/n, "goroutines/client")
}
