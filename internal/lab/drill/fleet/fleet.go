// Package fleet runs one shard of a scenario's gateways. Each is a real client with a credential
// and sockets of its own, and its writes fall due whether or not the cluster keeps up.
package fleet

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Shard is the gateways whose number, modulo the number of shards, is its index.
type Shard struct {
	s        *scenario.Scenario
	edges    []string
	first    wire.Group // of the cluster
	gateways []*gateway
	audience *audience
	meter    meter
	dials    map[string]map[string]*turns // by group, or "" for listeners, and by edge; see pacedTransport

	clock      link.Clock
	sockets    *link.Sockets
	ctx        context.Context // ends with the run
	fail       context.CancelCauseFunc
	scheduled  atomic.Int64 // gateways whose schedule has not run out
	unfinished atomic.Int64 // writes
	throwaways sync.WaitGroup
}

// New issues the shard's credentials, in memory. Gateways of kind "command" get priority.
func New(s *scenario.Scenario, index, of int, authority *pki.Authority, edges []string, first wire.Group) (*Shard, error) {
	shard := &Shard{s: s, edges: edges, first: first, meter: newMeter(s, index, of), dials: map[string]map[string]*turns{"": turnsFor(edges)}}
	for i := range s.Groups {
		shard.dials[s.Groups[i].Name] = turnsFor(edges)
	}
	if first.Several() {
		shard.meter.result.Frontiers = make([]record.Frontier, first.Count)
	}
	var issuing errgroup.Group
	issuing.SetLimit(runtime.GOMAXPROCS(0))
	for d := range s.Devices(index, of) {
		g := newGateway(shard, d)
		name := CredentialName(s, d.ID, first.Count)
		shard.gateways = append(shard.gateways, g)
		issuing.Go(func() error {
			group := &s.Groups[d.ID.Group()]
			credential, err := authority.Issue(pki.Identity{
				Name: name, Role: pki.RoleGateway,
				Topics: []string{group.Prefix()}, Follow: follows(s, d.ID), Priority: group.Command,
			})
			if err == nil {
				g.tls = credential.ClientTLS(pki.RoleEdge)
			}
			return err
		})
	}
	err := issuing.Wait()
	if err == nil {
		shard.audience, err = newAudience(shard, index, of, authority)
	}
	return shard, err
}

// CredentialName returns a device's name in a cluster of so many replication groups.
func CredentialName(s *scenario.Scenario, id scenario.ID, logs int) string {
	name := string(audit.AppendCredential(nil, s, id))
	if logs > 1 && s.Groups[id.Group()].Listeners > 0 {
		name += audit.FirstGroup
	}
	return name
}

func (shard *Shard) attach(l *link.Link, g *gateway) {
	l.Attach(&pacedTransport{shard: shard, group: g.group.Name, UDPTransport: client.UDPTransport{
		TLSTransport: client.TLSTransport{Config: g.tls, DialContext: shard.sockets.Dial}, Listen: shard.sockets.Listen,
	}})
}

// connect makes a client that has never seen the cluster, so that it has no TLS session to resume.
func (g *gateway) connect(l *link.Link, config client.Config) *client.Client {
	shard := g.shard
	shard.attach(l, g)
	config.Edges, config.Transport = shard.edges, l
	if g.group.TLSOnly {
		config.Transport = struct{ client.Transport }{l} // without datagrams
	}
	c, err := client.New(config)
	if err != nil {
		shard.fail(err)
	}
	return c
}

func (shard *Shard) now() time.Duration { return shard.clock.Now() }

// Run plays the scenario from start, until every write has finished or the drain has ended.
func (shard *Shard) Run(ctx context.Context, start time.Time) (*record.Shard, error) {
	shard.clock.Start = start
	var err error
	if shard.sockets, err = link.NewSockets(&shard.clock); err != nil {
		return nil, err
	}
	defer shard.sockets.Close()
	shard.ctx, shard.fail = context.WithCancelCause(ctx)
	shard.scheduled.Store(int64(len(shard.gateways)))
	for _, g := range shard.gateways {
		g.rearm()
	}
	listening, stopListening := context.WithCancel(ctx)
	if err := shard.audience.start(listening); err != nil {
		shard.fail(err)
	}
	s := shard.s
	err = link.Sleep(shard.ctx, scenario.Seconds(s.Duration)-shard.now())
	for err == nil && (shard.scheduled.Load() > 0 || shard.unfinished.Load() > 0 && shard.now() < scenario.Seconds(s.Duration+s.Drain)) {
		err = link.Sleep(shard.ctx, 20*time.Millisecond)
	}
	err = context.Cause(shard.ctx)
	shard.fail(nil)
	// All fall silent first: on an overloaded machine, stopping them one by one takes long.
	for _, g := range shard.gateways {
		g.link.SetDown(true)
		g.link.Silence()
	}
	for _, g := range shard.gateways {
		g.stop()
	}
	shard.throwaways.Wait()
	result := &shard.meter.result
	result.Listeners = shard.audience.finish(ctx, stopListening)
	result.Findings.Merge(shard.audience.found)
	for _, g := range shard.gateways {
		for _, l := range append(g.spareLinks, g.link) {
			shard.meter.addTraffic(l.Close())
		}
		result.Devices = append(result.Devices, g.tally.Device)
	}
	return result, err
}

// Sockets estimates the most sockets that a shard holds at once. A connection that dies
// in silence keeps its socket until the edge reaps it, which takes up to about reapedAfter.
func Sockets(s *scenario.Scenario, index, of int) int {
	const reapedAfter = 120 // seconds
	total := 0
	for d := range s.Devices(index, of) {
		most, first := 0, 0
		var dead []float64
		for _, o := range d.Occurrences {
			if o.Action.CutsPower() && o.Action != scenario.Vanish || o.Action == scenario.Outage || o.Action == scenario.Reregister {
				for dead = append(dead, o.Begin); dead[first] < o.Begin-reapedAfter; {
					first++
				}
				most = max(most, len(dead)-first)
			}
		}
		total += 1 + most
	}
	for _, l := range s.Listeners {
		total += l.Count/of + 1
	}
	return total
}
