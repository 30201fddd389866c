//go:build linux

// Command swarm measures what one edge carries from a fleet of millions, over loopback.
//
// It starts a cluster of its own, and sends sealed datagrams at a fixed rate. Each gateway has its own
// name, keys and ticket, and each write registers anew, as a meter does that has slept. A write is
// repeated until it is answered. Afterwards every record is read back, and compared with the answers.
//
//	go build -o bin/harrowgate ./cmd/harrowgate
//	taskset -c 4-31 go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -edge-cores 0-3 -rate 300000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/local"
)

type options struct {
	binary, edgeCores, profile, backup string
	replicas, gateways, rate, workers  int
	listeners, edges                   int
	warmup, length                     time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.binary, "harrowgate", "harrowgate", "the executable")
	flag.StringVar(&o.edgeCores, "edge-cores", "", "run the edge on these cores, such as 0-3; it needs taskset")
	flag.StringVar(&o.profile, "profile", "", "save the edge's CPU profile in this file")
	flag.StringVar(&o.backup, "backup", "", "run a following backup meanwhile, and leave it in this new folder")
	flag.IntVar(&o.replicas, "replicas", 5, "3 or 5")
	flag.IntVar(&o.edges, "edges", 1, "the workers are divided among so many; -edge-cores, -profile and -listeners concern the first")
	flag.IntVar(&o.gateways, "gateways", 10_000_000, "the size of the fleet")
	flag.IntVar(&o.rate, "rate", 100_000, "writes that fall due in a second")
	flag.IntVar(&o.workers, "workers", 8, "goroutines that play the gateways; each manages about 80,000 writes a second")
	flag.IntVar(&o.listeners, "listeners", 0, "in place of writes, send fleet commands to so many gateways that are woken by TCP")
	flag.DurationVar(&o.warmup, "warmup", 3*time.Second, "load that is checked but not measured")
	flag.DurationVar(&o.length, "length", 10*time.Second, "load that is measured")
	flag.Parse()
	if o.workers < 1 || o.rate < o.workers || o.gateways < o.workers*busyShare || o.length < time.Second {
		log.Fatalf("it needs a length of 1s, a worker, and for each worker a write a second and %d gateways", busyShare)
	}
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, &o)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o *options) (err error) {
	c, err := startCluster(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	ring, err := ticketKeys(ctx, c)
	if err != nil {
		return err
	}
	if o.listeners > 0 {
		return broadcast(ctx, o, c, ring)
	}
	workers := make([]*worker, o.workers)
	for i := range workers {
		if workers[i], err = newWorker(ctx, o, i, ring, c.Gateways()[i%len(c.Edges)]); err != nil {
			return err
		}
	}
	group, running := errgroup.WithContext(ctx)
	began := time.Now()
	for _, w := range workers {
		group.Go(func() error { return w.run(running, began) })
	}
	if o.backup != "" {
		group.Go(func() error { return followWithBackup(running, c, o, began) })
	}
	usageAt := func(at time.Duration) []local.Usage {
		select {
		case <-running.Done():
		case <-time.After(at - time.Since(began)):
		}
		return c.Usage()
	}
	before := usageAt(o.warmup)
	if o.profile != "" {
		group.Go(func() error { return saveProfile(running, c, o) })
	}
	after := usageAt(o.warmup + o.length)
	if err := group.Wait(); err != nil {
		return err
	}
	var all tally
	for _, w := range workers {
		all.join(&w.tally)
	}
	if err := errors.Join(printWaits(ctx, c), audit(ctx, c, all.acknowledged)); err != nil {
		return err
	}
	return report(o, &all, before, after)
}

func report(o *options, t *tally, before, after []local.Usage) error {
	if t.measured == 0 || len(t.waits) == 0 {
		return errors.New("no write was measured")
	}
	slices.Sort(t.waits)
	wait := func(percent int) float64 { return t.waits[(len(t.waits)-1)*percent/100].Seconds() * 1000 }
	cost := func(node int) float64 {
		return (after[node].CPU - before[node].CPU).Seconds() * 1e6 / float64(t.measured)
	}
	edge, edges, replicas := o.replicas, 0.0, 0.0
	for node := range after {
		if node < edge {
			replicas += cost(node)
		} else {
			edges += cost(node)
		}
	}
	fmt.Printf("audit: %d writes were each stored once, as answered; %d were repeated\n", t.acknowledged.count, t.repeats)
	fmt.Printf("%.0f writes/s; p50 %.1f ms, p99 %.1f ms; edge %.2f µs a write, %d MiB; replicas %.1f µs\n",
		float64(t.measured)/o.length.Seconds(), wait(50), wait(99), edges, after[edge].PeakMemory>>20, replicas)
	return nil
}
