package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

var forkGateways = flag.Int("fork-gateways", 1000, "gateways in BenchmarkWaitAtAFork")

// BenchmarkWaitAtAFork gives the longest wait of any write during a split and a resize, and at rest before them. Half of the gateways
// use TLS alone. One in a hundred writes about 100 times a second, and the others twice. Each has a topic, whose offsets show a lost or doubled write.
func BenchmarkWaitAtAFork(b *testing.B) {
	c := &cluster{localtest.Start(b, local.Options{Replicas: 3}), b}
	longest, gateways := make([]atomic.Int64, *forkGateways), make([]*client.Client, *forkGateways)
	writing, stop := context.WithCancel(b.Context())
	var writers errgroup.Group
	for g := range gateways {
		config := client.Config{Edges: c.Gateways(), Credential: c.clientCredential(gatewayName(g), pki.RoleGateway)}
		if g%2 == 1 {
			config.Transport = &client.TLSTransport{Config: config.Credential.TLSConfig()}
		}
		gateway, err := client.New(config)
		c.must(err)
		b.Cleanup(gateway.Kill)
		gateways[g] = gateway
		c.publish(gateway, gatewayName(g), "first")
		period := []time.Duration{10 * time.Millisecond, 500 * time.Millisecond}[min(g%101, 1)]
		writers.Go(func() error { return writeTimed(writing, gateway, gatewayName(g), period, &longest[g]) })
	}
	connects := func() (total uint64) {
		for _, gateway := range gateways {
			total += gateway.Stats().Connects
		}
		return total
	}
	// step reports the longest waits of the gateways that are in group 1 after the split, and of the others.
	step := func(name string, event func()) {
		before, waits, owners := connects(), [2][]int64{}, (&wire.Map{Roots: 1}).With(wire.GroupSplit{})
		for g := range longest {
			longest[g].Store(0)
		}
		event()
		time.Sleep(3 * time.Second)
		for g := range longest {
			group := wire.Owner(owners, gatewayName(g))
			waits[group] = append(waits[group], longest[g].Load())
		}
		for group, list := range waits {
			b.ReportMetric(float64(slices.Max(list))/1e6, fmt.Sprint(name, "-group", group, "-ms"))
		}
		b.ReportMetric(float64(connects()-before), name+"-connects")
	}
	time.Sleep(3 * time.Second)
	step("rest", func() {})
	step("split", func() { c.resize("split 0") })
	step("resize", func() { c.resize("resize 5 --group 1") })
	stop()
	c.must(writers.Wait())
}

func writeTimed(ctx context.Context, gateway *client.Client, topic string, period time.Duration, longest *atomic.Int64) error {
	for offset := uint64(1); ctx.Err() == nil; offset++ {
		time.Sleep(rand.N(2 * period))
		began := time.Now()
		result, err := gateway.Publish(context.WithoutCancel(ctx), topic, make([]byte, 190))
		if err != nil || result.Offset != offset {
			return errors.Join(err, fmt.Errorf("write %d of %s gave %+v", offset, topic, result))
		}
		longest.Store(max(longest.Load(), int64(time.Since(began))))
	}
	return nil
}
