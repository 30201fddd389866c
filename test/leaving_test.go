package test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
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

func (f *fleet) dials() (total int64) {
	for _, network := range f.networks {
		total += network.dials.Load()
	}
	return total
}

// A dialCount says how often a fleet has dialled.
type dialCount struct {
	all         int64
	beforeStall int64         // the part before the machine first kept this process or a node from running
	unstalled   time.Duration // how long that took
}

// countDials counts until end is called. Gateways rightly dial when their edge stands still, so it also watches
// the machine. It goes by the nodes' waits for a processor, so one that blocks by its own fault has no excuse.
func (f *fleet) countDials() (end func() dialCount) {
	const (
		stall  = 50 * time.Millisecond // a third of the least that a gateway waits for a pong
		period = 10 * time.Millisecond
	)
	type sample struct {
		at    time.Time
		dials int64
		waits map[int]time.Duration
	}
	take := func() sample {
		s := sample{dials: f.dials(), waits: map[int]time.Duration{}}
		for _, e := range f.Edges {
			maps.Copy(s.waits, e.Waits())
		}
		for _, r := range f.Replicas {
			maps.Copy(s.waits, r.Waits())
		}
		s.at = time.Now()
		return s
	}
	samples := []sample{take()}
	ctx, stop := context.WithCancel(f.t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(period) {
			s := take()
			longest := s.at.Sub(samples[len(samples)-1].at)
			for thread, before := range samples[max(0, len(samples)-int(2*stall/period))].waits {
				longest = max(longest, s.waits[thread]-before)
			}
			if longest > stall {
				// The kernel reports a wait only when it is over.
				for len(samples) > 1 && s.at.Sub(samples[len(samples)-1].at) < longest {
					samples = samples[:len(samples)-1]
				}
				return
			}
			samples = append(samples, s)
		}
	})
	return func() dialCount {
		stop()
		watcher.Wait()
		first, last := samples[0], samples[len(samples)-1]
		return dialCount{f.dials() - first.dials, last.dials - first.dials, last.at.Sub(first.at)}
	}
}

// The simulator has the same test, with the same limits, on a machine that never stalls.
func TestALongTimeWithoutAPrimarySetsOffNoReconnectStorm(t *testing.T) {
	const size, outage = 300, 15 * time.Second
	for name, test := range map[string]struct {
		begin func(c *cluster) (end func())
		most  [2]int64 // dials, by the fleet on TLS and by that on datagrams
	}{
		"replicas cannot hear each other": {most: [2]int64{size / 10, size / 10}, begin: func(c *cluster) func() {
			first, second := c.cut(c.Partition, c.Replicas[0]), c.cut(c.Partition, c.Replicas[1])
			return func() { first(); second() }
		}},
		// No edge can tell this from being cut off, so each has scouts ask the others.
		"a majority is dead": {most: [2]int64{size, size / 10}, begin: func(c *cluster) func() {
			c.must(c.Replicas[0].Kill(), c.Replicas[1].Kill())
			return func() { c.must(c.Replicas[0].Start(), c.Replicas[1].Start()) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 2, Faults: true})
			fleets := []*fleet{c.startFleet("streams", size, false), c.startFleet("datagrams", size, true)}
			for _, f := range fleets {
				f.awaitWrites(4)
			}
			counts := []func() dialCount{fleets[0].countDials(), fleets[1].countDials()}
			end := test.begin(c)
			time.Sleep(outage)
			end()
			var partial []time.Duration
			for i, f := range fleets {
				f.awaitWrites(2)
				dials := counts[i]()
				if t.Logf("%d gateways dialled %+v; datagrams: %t", size, dials, i == 1); dials.beforeStall > test.most[i] {
					t.Errorf("that is more than %d", test.most[i])
				} else if dials.all > test.most[i] {
					partial = append(partial, dials.unstalled)
				}
			}
			if len(partial) > 0 { // a failure above stands
				t.Skipf("NO VERDICT: there were too many dials only once the machine had stalled, after %v; the outage was %v", partial, outage)
			}
		})
	}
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
