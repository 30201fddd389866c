package test

import (
	"context"
	"fmt"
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

// countDials counts until end is called, or until the machine keeps this process from running: gateways rightly
// dial when their edge stands still. It does not look at the nodes, so one that stalls by its own fault has no excuse.
// The count is cut if such a stall ended it.
func (f *fleet) countDials() (end func() (dials int64, during time.Duration, cut bool)) {
	const stall = 50 * time.Millisecond // a third of the least that a gateway waits for a pong
	ctx, stop := context.WithCancel(f.t.Context())
	var dials int64
	var cut bool
	var watcher sync.WaitGroup
	before, began := f.dials(), time.Now()
	last := began
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			total, now := f.dials(), time.Now()
			if now.Sub(last) > stall {
				cut = true
				return
			}
			dials, last = total-before, now
		}
	})
	return func() (int64, time.Duration, bool) {
		stop()
		watcher.Wait()
		return dials, last.Sub(began), cut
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
			counts := []func() (int64, time.Duration, bool){fleets[0].countDials(), fleets[1].countDials()}
			end := test.begin(c)
			time.Sleep(outage)
			end()
			var partial []time.Duration
			for i, f := range fleets {
				f.awaitWrites(2)
				dials, during, cut := counts[i]()
				if t.Logf("%d gateways dialled %d times in %v; datagrams: %t", size, dials, during, i == 1); dials > test.most[i] {
					t.Errorf("that is more than %d", test.most[i])
				}
				if cut {
					partial = append(partial, during)
				}
			}
			if len(partial) > 0 { // a failure above stands
				t.Skipf("NO VERDICT on later dials: the machine stalled, which ended the counting after %v; the outage was %v", partial, outage)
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
