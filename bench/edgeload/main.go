// Edgeload measures what a write, a connection and a handshake cost an edge. It
// starts a local cluster and loads it with bare frames, so that as little of
// the machine as possible goes to the load.
//
//	go build -o /tmp/harrowgate ./cmd/harrowgate
//	go run ./bench/edgeload -binary /tmp/harrowgate -connections 2000 -depth 1
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

var (
	binary      = flag.String("binary", "harrowgate", "the harrowgate executable")
	edges       = flag.Int("edges", 1, "edge processes")
	connections = flag.Int("connections", 2000, "gateways, each with its own connection and session")
	depth       = flag.Int("depth", 1, "writes in flight on each connection")
	rate        = flag.Float64("rate", 0, "writes/s in all, open loop and uneven across gateways; 0 for a closed loop")
	payloadSize = flag.Int("payload", 256, "bytes in a payload")
	https       = flag.Bool("https", false, "write over HTTPS, one call at a time on each connection")
	consume     = flag.Bool("consume", false, "after the warmup, also time a consumer that starts from the oldest record")
	rtt         = flag.Duration("rtt", 0, "round trip from edges to replicas, and from the consumer to edges")
	bandwidth   = flag.Float64("bandwidth", 100, "with -rtt, MB/s of each of those connections")
	warmup      = flag.Duration("warmup", time.Second, "time before measuring")
	profile     = flag.String("profile", "", "save a CPU profile of the first edge in this file")
	duration    = flag.Duration("duration", 4*time.Second, "time measured")
)

// A gateway writes until its context ends.
type gateway interface {
	run(ctx context.Context, share float64, done func(due time.Time)) error
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute+*warmup+*duration)
	defer cancel()
	cluster, err := local.Start(ctx, local.Options{Binary: *binary, Edges: *edges})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	retention := admin.Configure{MaxBytes: new(int64(1 << 30))} // nobody reads the records
	if _, err := cluster.Admin.Commit(ctx, admin.Change{Configure: &retention}); err != nil {
		return err
	}
	if *rtt > 0 {
		if err := moveEdgesAway(ctx, cluster); err != nil {
			return err
		}
	}

	empty := measure(cluster)
	gateways, err := connect(ctx, cluster)
	if err != nil {
		return err
	}
	connected := measure(cluster)
	fmt.Printf("connected %d in %.2f s: %.0f us of edge CPU each\n", *connections,
		connected.at.Sub(empty.at).Seconds(), micros(connected.edgeCPU-empty.edgeCPU, *connections))

	before, after, waits, err := load(ctx, cluster, gateways)
	if err != nil {
		return err
	}
	if len(waits) == 0 {
		return errors.New("no write was acknowledged")
	}
	slices.Sort(waits)
	quantile := func(q float64) float64 { return waits[int(q*float64(len(waits)-1))].Seconds() * 1000 }
	fmt.Printf("%.0f writes/s, p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms; CPU us/write: edges %.2f, replicas %.2f; edge memory %.1f KiB/connection at peak\n",
		float64(len(waits))/after.at.Sub(before.at).Seconds(), quantile(0.5), quantile(0.99), quantile(0.999),
		micros(after.edgeCPU-before.edgeCPU, len(waits)), micros(after.replicaCPU-before.replicaCPU, len(waits)),
		float64(after.edgePeak-empty.edgePeak)/1024/float64(*connections))
	return nil
}

func connect(ctx context.Context, cluster *local.Cluster) ([]gateway, error) {
	gateways := make([]gateway, *connections)
	var group errgroup.Group
	group.SetLimit(256)
	for i := range gateways {
		group.Go(func() error {
			credential, err := cluster.Authority.Issue(pki.Identity{Name: fmt.Sprint("gateway-", i), Role: pki.RoleGateway})
			if err != nil {
				return err
			}
			topic := fmt.Sprint("meters/", i%1024)
			if *https {
				gateways[i], err = dialHTTPS(ctx, cluster.Config.HTTPSAddresses()[i%*edges], credential, topic)
			} else {
				gateways[i], err = dialStream(ctx, cluster.Gateways()[i%*edges], credential, topic)
			}
			return err
		})
	}
	return gateways, group.Wait()
}

func load(ctx context.Context, cluster *local.Cluster, gateways []gateway) (before, after usage, waits []time.Duration, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	var measuring atomic.Bool
	each := make([][]time.Duration, len(gateways))
	for i, g := range gateways {
		group.Go(func() error {
			var own []time.Duration
			// The busiest gateway writes nineteen times as much as the quietest.
			share := (0.1 + 1.8*(float64(i)+0.5)/float64(len(gateways))) / float64(len(gateways))
			err := g.run(ctx, share, func(due time.Time) {
				if measuring.Load() {
					own = append(own, time.Since(due))
				}
			})
			if each[i] = own; ctx.Err() != nil {
				return nil //nolint:nilerr // Stopping closed its connection.
			}
			return err
		})
	}
	time.Sleep(*warmup)
	before = measure(cluster)
	measuring.Store(true)
	if *consume {
		group.Go(func() error { return catchUp(ctx, cluster) })
	}
	if *profile != "" {
		group.Go(func() error { return saveProfile(cluster.Config.Edges[0].Metrics) })
	}
	time.Sleep(*duration)
	measuring.Store(false)
	after = measure(cluster)
	stop()
	err = group.Wait()
	return before, after, slices.Concat(each...), err
}

func saveProfile(address string) error {
	response, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, duration.Seconds())) //nolint:noctx // It ends by itself.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(*profile, data, 0o600)
}

type usage struct {
	at                  time.Time
	edgeCPU, replicaCPU time.Duration
	edgePeak            uint64
}

func measure(cluster *local.Cluster) usage {
	u := usage{at: time.Now()}
	for _, node := range cluster.Usage() {
		if strings.HasPrefix(node.Name, "edge") {
			u.edgeCPU += node.CPU
			u.edgePeak += node.PeakMemory
		} else {
			u.replicaCPU += node.CPU
		}
	}
	return u
}

func micros(total time.Duration, count int) float64 { return total.Seconds() * 1e6 / float64(count) }
