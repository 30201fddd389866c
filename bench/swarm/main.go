//go:build linux

// Command swarm measures what one edge carries from a fleet of millions, over loopback.
//
// It starts a cluster of its own, and sends sealed datagrams at a fixed rate. Each gateway has its own
// name, keys and ticket, and each write registers anew, as a meter does that has slept. A write is
// repeated until it is answered. Afterwards every record is read back, and compared with the answers.
//
//	go build -o bin/harrowgate ./cmd/harrowgate
//	taskset -c 4-31 go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -edge-cores 0-3 -rate 300000
//
// With -meters it measures what a write costs all the servers, and with -idle what they cost without any:
//
//	GOMAXPROCS=8 go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -meters -gateways 2000000 -edges 6 -workers 6 -rate 200000
//	go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -idle -edges 2
//
// With -archive its consumer is away while the records move to an object store, and then returns:
//
//	go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -meters -gateways 1000000 -edges 4 -workers 4 -rate 200000 -disk-budget 2GiB -archive s3 -store-delay 30ms -away 10m -length 11m30s
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

type options struct {
	binary, edgeCores, profile, backup string
	archive                            archiveOptions
	budget                             config.Size
	replicas, gateways, rate, workers  int
	listeners, edges, window           int
	warmup, length                     time.Duration
	meters, idle                       bool
}

func main() {
	o := options{budget: 12 * config.GiB}
	flag.StringVar(&o.binary, "harrowgate", "harrowgate", "the executable")
	flag.StringVar(&o.edgeCores, "edge-cores", "", "run the edge on these cores, such as 0-3; it needs taskset")
	flag.StringVar(&o.profile, "profile", "", "save CPU profiles in this folder: of the primary, a backup and the first edge")
	flag.StringVar(&o.backup, "backup", "", "run a following backup meanwhile, and leave it in this new folder")
	o.archive.addFlags()
	flag.Var(&o.budget, "disk-budget", "that of each replica")
	flag.IntVar(&o.replicas, "replicas", 5, "3 or 5")
	flag.IntVar(&o.edges, "edges", 1, "the workers are divided among so many; -edge-cores and -listeners concern the first")
	flag.IntVar(&o.gateways, "gateways", 10_000_000, "the size of the fleet")
	flag.IntVar(&o.rate, "rate", 100_000, "writes that fall due in a second")
	flag.IntVar(&o.workers, "workers", 8, "goroutines that play the gateways; each manages about 80,000 writes a second")
	flag.IntVar(&o.listeners, "listeners", 0, "in place of writes, send fleet commands to so many gateways that are woken by TCP")
	flag.IntVar(&o.window, "window", 1, "that of each registration: 1 says that nothing follows its write, and the Go client sends 16 by default")
	flag.BoolVar(&o.meters, "meters", false, "write as meters do: each to its own topic, with a tag and a voucher, after all have written once")
	flag.BoolVar(&o.idle, "idle", false, "write nothing, and measure the idle cluster")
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
	archive, err := startStore(ctx, o)
	if err != nil {
		return err
	}
	c, err := startCluster(ctx, o)
	if err != nil {
		return errors.Join(err, archive.close())
	}
	defer func() { err = errors.Join(err, archive.close(), c.Close()) }()
	if o.archive.url != "" {
		if err := archive.turnOn(ctx, c); err != nil {
			return err
		}
	}
	roles, err := rolesOf(ctx, c)
	if err != nil {
		return err
	}
	if o.idle {
		costs, err := measure(ctx, o, roles, time.Now())
		printLoads(o, roles, costs)
		return errors.Join(err, ctx.Err())
	}
	ring, err := ticketKeys(ctx, c)
	if err != nil {
		return err
	}
	if o.listeners > 0 {
		return broadcast(ctx, o, c, roles, ring)
	}
	workers := make([]*worker, o.workers)
	for i := range workers {
		if workers[i], err = newWorker(ctx, o, i, ring, c.Gateways()[i%len(c.Edges)]); err != nil {
			return err
		}
	}
	if o.meters {
		if err := local.Each(workers, func(w *worker) error { return w.introduce(ctx) }); err != nil {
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
	reader := &auditor{cluster: c, named: o.archive.url != ""}
	if reader.named {
		group.Go(func() error {
			if err := archive.play(running, began.Add(o.warmup), reader); err != nil {
				return err
			}
			return reader.readWhile(running, func(*client.Batch) bool { return time.Since(began) < o.warmup+o.length-time.Second })
		})
	}
	costs, err := measure(running, o, roles, began)
	if err := errors.Join(group.Wait(), err); err != nil {
		return err
	}
	var all tally
	for _, w := range workers {
		all.join(&w.tally)
	}
	if err := errors.Join(printWaits(ctx, c), reader.finish(ctx, all.acknowledged)); err != nil {
		return err
	}
	archive.printWaits(&all)
	return report(o, &all, roles, costs)
}

func report(o *options, t *tally, roles []role, costs []cost) error {
	waits := slices.Concat(t.waits...)
	if len(waits) == 0 {
		return errors.New("no write was measured")
	}
	fmt.Printf("audit: %d writes were each stored once, as answered; %d were repeated\n", t.acknowledged.count, t.repeats)
	printLoads(o, roles, costs)
	fmt.Print("p99 of each second, ms:")
	for _, second := range t.waits {
		fmt.Printf(" %.0f", percentile(second, 99))
	}
	each := func(role int) float64 { return costs[role].processor.Seconds() * 1e6 / float64(len(waits)) }
	primary, backups, edges := each(0), each(1), each(2)
	fmt.Printf("\nservers: %.1f µs a write: primary %.1f, backups %.1f, edges %.1f\n", primary+backups+edges, primary, backups, edges)
	fmt.Printf("%.0f writes/s; p50 %.1f ms, p99 %.1f ms; edge %.2f µs a write, %d MiB; replicas %.1f µs\n",
		float64(len(waits))/o.length.Seconds(), percentile(waits, 50), percentile(waits, 99), edges, roles[2].nodes[0].Usage().PeakMemory>>20, primary+backups)
	return nil
}

// percentile sorts the waits, and returns milliseconds. Of no waits it is NaN.
func percentile(waits []time.Duration, percent int) float64 {
	if len(waits) == 0 {
		return math.NaN()
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)*percent/100].Seconds() * 1000
}
