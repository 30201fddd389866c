package test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A fleet is real clients that each write twice a second, by one transport.
type fleet struct {
	*cluster
	networks []*firewall
	written  []atomic.Int64
}

func (c *cluster) startFleet(name string, size int, datagrams bool) *fleet {
	f := &fleet{cluster: c, written: make([]atomic.Int64, size)}
	ctx, stop := context.WithCancel(context.Background())
	var writers errgroup.Group
	c.t.Cleanup(func() { stop(); c.must(writers.Wait()) })
	for i := range size {
		network := new(firewall)
		network.Config = c.clientCredential(fmt.Sprint(name, i), pki.RoleGateway).TLSConfig()
		f.networks = append(f.networks, network)
		var transport client.Transport = network
		if !datagrams {
			transport = struct{ client.Transport }{network}
		}
		gateway, err := client.New(client.Config{Edges: c.Gateways(), Transport: transport})
		c.must(err)
		writers.Go(func() error {
			defer gateway.Kill()
			for ; ; time.Sleep(500 * time.Millisecond) {
				if _, err := gateway.Publish(ctx, name, nil); ctx.Err() != nil {
					return nil
				} else if err != nil {
					return err
				}
				f.written[i].Add(1)
			}
		})
	}
	return f
}

// awaitWrites waits until every gateway has had so many more acknowledgements.
func (f *fleet) awaitWrites(more int64) {
	f.t.Helper()
	want := make([]int64, len(f.written))
	for i := range want {
		want[i] = f.written[i].Load() + more
	}
	f.eventually("every gateway is served", func() error {
		for i := range want {
			if f.written[i].Load() < want[i] {
				return fmt.Errorf("gateway %d is not", i)
			}
		}
		return nil
	})
}

func (f *fleet) dials() (total int) {
	for _, network := range f.networks {
		total += int(network.dials.Load())
	}
	return total
}

func TestAClusterWithoutAPrimarySetsOffNoReconnectStorm(t *testing.T) {
	const size, outage = 300, 15 * time.Second
	for name, test := range map[string]struct {
		begin func(c *cluster) (end func())
		// The most dials, by the fleet on TLS and by that on datagrams.
		most [2]int
	}{
		"replicas cannot hear each other": {most: [2]int{size / 10, size / 10}, begin: func(c *cluster) func() {
			first, second := c.cut(c.Partition, c.Replicas[0]), c.cut(c.Partition, c.Replicas[1])
			return func() { first(); second() }
		}},
		// No edge can tell this from being cut off, so each has scouts ask the others.
		"a majority is dead": {most: [2]int{size, size / 10}, begin: func(c *cluster) func() {
			c.must(c.Replicas[0].Kill(), c.Replicas[1].Kill())
			return func() { c.must(c.Replicas[0].Start(), c.Replicas[1].Start()) }
		}},
	} {
		// Gateways rightly dial when their edge stands still. So too many dials prove nothing if the
		// machine was seen to stall, and another cluster is tried. One must keep to the limit.
		try := func(t *testing.T, last bool) (spoilt bool) {
			c := &cluster{localtest.Start(t, local.Options{Replicas: 3, Edges: 2, Faults: true}), t}
			fleets := [2]*fleet{c.startFleet("streams", size, false), c.startFleet("datagrams", size, true)}
			for _, f := range fleets {
				f.awaitWrites(4)
			}
			longestStall := watchForStalls(t)
			before := [2]int{fleets[0].dials(), fleets[1].dials()}
			end := test.begin(c)
			time.Sleep(outage)
			end()
			for i, f := range fleets {
				f.awaitWrites(2)
				dials := f.dials() - before[i]
				if t.Logf("%d gateways dialled %d times; datagrams: %t", size, dials, i == 1); dials > test.most[i] {
					stall := longestStall()
					if t.Logf("that is more than %d, and the longest stall was %v", test.most[i], stall); last || stall < leastPingWait {
						t.Fail()
					}
					return !t.Failed()
				}
			}
			return false
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for n, again := 1, true; again; n++ {
				again = false
				t.Run(fmt.Sprint(n), func(t *testing.T) { again = try(t, n == 3) })
			}
		})
	}
}

// leastPingWait is the least that a gateway waits for a pong before it dials.
const leastPingWait = 150 * time.Millisecond

// watchForStalls returns how long, at most, the machine has kept this process from running. It
// does not look at the nodes, so an edge that stands still by its own fault has no excuse.
func watchForStalls(t *testing.T) (longest func() time.Duration) {
	var gap atomic.Int64
	go func() {
		for last := time.Now(); t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			now := time.Now()
			gap.Store(max(gap.Load(), int64(now.Sub(last))))
			last = now
		}
	}()
	return func() time.Duration { return time.Duration(gap.Load()) }
}

func TestGatewaysLeaveAnEdgeThatIsCutOffAlone(t *testing.T) {
	for name, strand := range map[string]func(c *cluster) func(){
		"with a backup": (*cluster).strandable,
		"from all replicas": func(c *cluster) func() {
			ctx, cut := context.WithCancel(c.t.Context())
			c.reroute(func() context.Context { return ctx }, -1)
			return cut
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 2, Faults: true})
			cut := strand(c)
			fleets := []*fleet{c.startFleet("streams", 200, false), c.startFleet("datagrams", 200, true)}
			for _, f := range fleets {
				f.awaitWrites(4)
			}
			cut()
			began := time.Now()
			for i := range fleets {
				fleets[1-i].awaitWrites(2)
				took := time.Since(began).Round(time.Millisecond)
				// A gateway leaves any edge that has answered nothing for 30 s.
				if t.Logf("all were served again after %v; datagrams: %t", took, i == 0); took > 25*time.Second {
					t.Error("the edge kept them")
				}
			}
		})
	}
}
