package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// BenchmarkOneEdgeAfterSplits gives the writes that one edge carries each second: for one group, once that has been split into four,
// and once the edge has restarted. Its 2,000 gateways write over TLS without pause, with windows of 1 to 16. Their topics' offsets show a lost or doubled write.
func BenchmarkOneEdgeAfterSplits(b *testing.B) {
	c := &cluster{localtest.Start(b, local.Options{Replicas: 3, Edges: 1}), b}
	c.command(argv("retention --max-size 256MiB"))
	gateways, stored := make([]*client.Client, 2000), make([]atomic.Uint64, 2000)
	for g := range gateways {
		config := client.Config{Edges: c.Gateways(), Credential: c.clientCredential(gatewayName(g), pki.RoleGateway), Window: 1 << (g % 5)}
		config.Transport = &client.TLSTransport{Config: config.Credential.TLSConfig()}
		gateway, err := client.New(config)
		c.must(err)
		b.Cleanup(gateway.Kill)
		gateways[g] = gateway
	}
	total := func() (sum float64) {
		for g := range stored {
			sum += float64(stored[g].Load())
		}
		return sum
	}
	measure := func(name string) {
		writing, stop := context.WithCancel(b.Context())
		var writers errgroup.Group
		for g, gateway := range gateways {
			writers.Go(func() error {
				return errors.Join(writeFlatOut(writing, b, gateway, 1<<(g%5), gatewayName(g), &stored[g]), gateway.Flush(c.ctx()))
			})
		}
		time.Sleep(3 * time.Second)
		before, began := total(), time.Now()
		time.Sleep(4 * time.Second)
		b.ReportMetric((total()-before)/time.Since(began).Seconds(), name+"-writes/s")
		stop()
		c.must(writers.Wait())
	}
	measure("one")
	for _, group := range []int{0, 0, 1} {
		c.splitGroup(group, "--copy-rate", "4GiB")
	}
	measure("split")
	c.must(c.Edges[0].Stop(), c.Edges[0].Start())
	c.expectGroups(4)
	measure("restarted")
}

func writeFlatOut(ctx context.Context, b *testing.B, gateway *client.Client, window int, topic string, stored *atomic.Uint64) error {
	payload, inFlight := make([]byte, 100), make(chan struct{}, window)
	check := func(result client.Result, err error) {
		<-inFlight
		if want := stored.Add(1) - 1; err != nil || result.Offset != want {
			b.Error(errors.Join(err, fmt.Errorf("write %d of %s gave %+v", want, topic, result)))
		}
	}
	for {
		inFlight <- struct{}{}
		if err := gateway.PublishAsync(ctx, client.Write{Topic: topic, Payload: payload[:rand.N(len(payload))]}, check); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}
