package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

var fleetPositions = flag.Int("positions", 300_000, "named positions in BenchmarkManyPositions")

// positionsEach is how many positions one credential of a crowd has.
const positionsEach = 1000

// operateAll does an operation to each of so many positions, with one under way for each credential.
func (c *cluster) operateAll(count int, op wire.PositionOp, commit wire.Commit) error {
	var group errgroup.Group
	for first := 0; first < count; first += positionsEach {
		owner := first / positionsEach
		config := c.issue(fmt.Sprint("owner-", owner), pki.RoleConsumer).ClientTLS(pki.RoleEdge)
		group.Go(func() error {
			conn, err := tls.Dial("tcp", c.Gateways()[owner%len(c.Edges)], config)
			if err != nil {
				return err
			}
			defer conn.Close()
			in := bufio.NewReader(conn)
			_, err = wire.ReadFrame(in, nil, wire.MaxFrame) // the greeting
			for i := first; i < min(count, first+positionsEach) && err == nil; i++ {
				err = insistOnPosition(conn, in, &wire.Position{Op: op, Commit: commit, Name: fmt.Append(nil, "listener-", i), Prefix: fmt.Append(nil, "commands/", i, "/")})
			}
			return err
		})
	}
	return group.Wait()
}

func insistOnPosition(conn *tls.Conn, in *bufio.Reader, m *wire.Position) error {
	for _ = conn.SetDeadline(time.Now().Add(localtest.Patience)); ; time.Sleep(10 * time.Millisecond) {
		if _, err := conn.Write(m.Append(nil)); err != nil {
			return err
		}
		var a wire.Positioned
		frame, err := wire.ReadFrame(in, nil, wire.MaxFrame)
		if err == nil {
			err = a.Decode(frame.Body())
		}
		switch {
		case err != nil || a.Result == wire.OK:
			return err
		case a.Result != wire.RetryLater:
			return fmt.Errorf("position %s: %v", m.Name, a.Result)
		}
	}
}

func TestManyPositionsAreListedInPages(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	shared := admin.ConsumerPage - 1
	c.must(c.operateAll(shared, wire.PositionOpen, 0))
	var want []string
	for i := range shared {
		want = append(want, fmt.Sprint("listener-", i))
	}
	slices.Sort(want)
	for _, name := range argv("gw-1 gw-2") {
		gateway, err := c.Authority.Issue(pki.Identity{Name: name, Role: pki.RoleGateway, Follow: []string{"commands/"}})
		c.must(err)
		c.positionSucceeds(gateway, 0, http.MethodPost, "a?prefix=commands/")
		want = append(want, "a of "+name)
	}
	expect := func(name, owner string, want ...string) {
		t.Helper()
		list, err := c.Admin.ConsumersOf(c.ctx(), name, owner)
		c.must(err)
		if !slices.EqualFunc(list, want, func(p admin.Consumer, want string) bool {
			return !p.Gateway && p.Name == want || p.Gateway && p.Name+" of "+p.Owner == want
		}) {
			t.Errorf("the list for %q of %q is not as expected, with %d positions for %d", name, owner, len(list), len(want))
		}
	}
	expect("", "", want...) // the first page ends with a gateway's
	c.positionSucceeds(c.issue("billing", pki.RoleConsumer), 0, http.MethodPost, "z")
	expect("", "", slices.Insert(want, shared, "z")...) // and now before one
	expect("a", "", "a of gw-1", "a of gw-2")
	expect("", "billing", "z")
	c.command(argv("consumers delete a --owner gw-2"))
	expect("a", "", "a of gw-1")
}

// steps returns a way to run one event after another, beside writers at these edges.
func (c *cluster) steps(b *testing.B, edges []string) func(name string, event func() error) {
	writers := make([]*client.Client, 200)
	for i := range writers {
		var err error
		writers[i], err = client.New(client.Config{Edges: edges, Credential: c.clientCredential(fmt.Sprint("meter-", i), pki.RoleGateway), Window: 16, MaxQueued: 256})
		c.must(err)
		b.Cleanup(writers[i].Kill)
	}
	return func(name string, event func() error) {
		b.Run(name, func(b *testing.B) { c.disturbed(b, writers, event) })
	}
}

// disturbed reports how writers at 20,000 a second and the replicas fare during an event.
func (c *cluster) disturbed(b *testing.B, writers []*client.Client, event func() error) {
	var mu sync.Mutex
	var waits []time.Duration
	var memory uint64
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	began := time.Now()
	for _, w := range writers {
		running.Go(func() {
			payload := make([]byte, 256)
			for due := began; ctx.Err() == nil; due = due.Add(time.Duration(rand.ExpFloat64() * float64(len(writers)) * float64(50*time.Microsecond))) {
				time.Sleep(time.Until(due))
				running.Add(1)
				if w.PublishAsync(b.Context(), client.Write{Topic: fmt.Sprint("meters/", rand.IntN(100_000)), Payload: payload}, func(_ client.Result, err error) {
					defer running.Done()
					mu.Lock()
					defer mu.Unlock()
					if waits = append(waits, time.Since(due)); err != nil {
						b.Error(err)
					}
				}) != nil {
					running.Done()
				}
			}
		})
	}
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, r := range c.Replicas {
				memory = max(memory, r.Usage().Memory)
			}
		}
	})
	view, before := c.Admin.Status(ctx).View, c.Usage()
	err := event()
	stop()
	running.Wait()
	c.must(err)
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "worst-ms")
	var cpu [2]time.Duration // of the replicas, and of the edges
	for i, u := range c.Usage() {
		cpu[min(1, i/len(c.Replicas))] += u.CPU - before[i].CPU
	}
	b.ReportMetric(cpu[0].Seconds()/time.Since(began).Seconds(), "replica-cores")
	b.ReportMetric(cpu[1].Seconds()/time.Since(began).Seconds(), "edge-cores")
	b.ReportMetric(float64(memory>>20), "replica-MiB")
	b.ReportMetric(float64(c.Admin.Status(b.Context()).View-view), "views")
}

// listRepeatedly has five operators each ask twice a second, for seven seconds.
func listRepeatedly(ask func() error) error {
	var group errgroup.Group
	for range 5 {
		group.Go(func() (err error) {
			for end := time.Now().Add(7 * time.Second); time.Now().Before(end) && err == nil; time.Sleep(500 * time.Millisecond) {
				err = ask()
			}
			return err
		})
	}
	return group.Wait()
}

// BenchmarkManyPositions does to a fleet's positions what its listeners and operators may do all at
// once. Its steps depend on those before them, so give -benchtime 1x.
func BenchmarkManyPositions(b *testing.B) {
	c := &cluster{localtest.Start(b, local.Options{Edges: 4}), b}
	count := *fleetPositions
	step := c.steps(b, c.Gateways())
	rest := func() error { time.Sleep(5 * time.Second); return nil }
	// The commands are niced, since an operator's machine is not a replica's.
	command := func(args ...string) error {
		return exec.CommandContext(b.Context(), "nice", append([]string{"-n", "19"}, c.folderArgs(append(args, "--timeout", "1m")...)...)...).Run()
	}
	step("warm up", rest)
	step("open", func() error { return c.operateAll(count, wire.PositionOpen, 0) })
	step("rest", rest)
	step("commit", func() error { return c.operateAll(count, wire.PositionAdvance, wire.Commit(count)) })
	step("list", func() error { return listRepeatedly(func() error { return command("consumers", "--json") }) })
	step("delete", func() error { return c.operateAll(count, wire.PositionDelete, 0) })
}
