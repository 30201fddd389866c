// Package fleet runs one shard of a scenario's gateways. Each is a real client with a credential
// and sockets of its own, and its writes fall due whether or not the cluster keeps up. In a warm run
// only a sample are such whole clients. The others run the client's core while they are awake: see swarm.
package fleet

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Shard is the gateways whose number, modulo the number of shards, is its index.
type Shard struct {
	s         *scenario.Scenario
	edges     []string
	logs      *wire.Map // the replication groups at the end of the run
	authority *pki.Authority
	prefixes  [][]string // by group: the topics that its credentials allow
	gateways  []*gateway // the whole clients
	swarm     *swarm     // the others, in a warm run
	audience  *audience
	valves    []*valves
	crowd     *crowd // the other listeners, in a warm run
	meter     meter
	dials     map[string]map[string]*turns // by group, or "" for listeners, and by edge; see pacedTransport

	clock      link.Clock
	sockets    *link.Sockets
	ctx        context.Context // ends with the run
	fail       context.CancelCauseFunc
	scheduled  atomic.Int64 // gateways whose schedule has not run out
	unfinished atomic.Int64 // writes
	throwaways sync.WaitGroup
}

// New issues the credentials of the shard's whole clients, in memory. For a warm run, Warm comes next.
func New(s *scenario.Scenario, index, of int, authority *pki.Authority, edges []string, logs *wire.Map) (*Shard, error) {
	shard := &Shard{s: s, edges: edges, logs: logs, authority: authority, meter: newMeter(s, index, of), dials: map[string]map[string]*turns{"": turnsFor(edges)}}
	for i := range s.Groups {
		shard.dials[s.Groups[i].Name] = turnsFor(edges)
		shard.prefixes = append(shard.prefixes, []string{s.Groups[i].Prefix()})
	}
	if logs.Count() > 1 {
		shard.meter.result.Frontiers = make([]record.Frontier, logs.Count())
	}
	var issuing errgroup.Group
	issuing.SetLimit(runtime.GOMAXPROCS(0))
	for d := range s.WholeDevices(index, of) {
		g := newGateway(shard, d)
		shard.gateways = append(shard.gateways, g)
		issuing.Go(func() (err error) {
			g.tls, err = shard.issue(d.ID)
			return err
		})
	}
	err := issuing.Wait()
	if err == nil {
		shard.audience, err = newAudience(shard, index, of)
	}
	if err == nil {
		shard.valves, err = newValves(shard, index, of)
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

// logOf returns a device's replication group.
func (shard *Shard) logOf(id scenario.ID) int {
	if shard.logs.Count() == 1 {
		return 0
	}
	return wire.Owner(shard.logs, CredentialName(shard.s, id, shard.logs.Count()))
}

// identity is what a device may do as a writer. Gateways of kind "command" get priority.
func (shard *Shard) identity(id scenario.ID) pki.Identity {
	return pki.Identity{
		Name: CredentialName(shard.s, id, shard.logs.Count()), Role: pki.RoleGateway,
		Topics: shard.prefixes[id.Group()], Priority: shard.s.Groups[id.Group()].Command,
	}
}

// issue makes a certificate for a device.
func (shard *Shard) issue(id scenario.ID) (*tls.Config, error) {
	who := shard.identity(id)
	who.Follow = follows(shard.s, id)
	credential, err := shard.authority.Issue(who)
	if err != nil {
		return nil, err
	}
	return credential.ClientTLS(pki.RoleEdge), nil
}

func (shard *Shard) transport(id scenario.ID, credential *tls.Config) client.Transport {
	return &pacedTransport{shard: shard, group: shard.s.Groups[id.Group()].Name, UDPTransport: client.UDPTransport{
		TLSTransport: client.TLSTransport{Config: credential, DialContext: shard.sockets.Dial}, Listen: shard.sockets.Listen,
	}}
}

func (shard *Shard) attach(l *link.Link, g *gateway) { l.Attach(shard.transport(g.device.ID, g.tls)) }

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
		g.start()
	}
	if shard.swarm != nil {
		shard.crowd.begin()
		if err := shard.swarm.start(); err != nil {
			shard.fail(err)
			return nil, err
		}
	}
	listening, stopListening := context.WithCancel(ctx)
	if err := shard.audience.start(listening); err != nil {
		shard.fail(err)
	}
	for _, v := range shard.valves {
		v.start(ctx)
	}
	s := shard.s
	err = link.Sleep(shard.ctx, scenario.Seconds(s.Duration)-shard.now())
	for err == nil && (shard.scheduled.Load() > 0 || shard.busy() && shard.now() < scenario.Seconds(s.Duration+s.Drain)) {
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
	if shard.swarm != nil && err == nil {
		onClock(&shard.clock, shard.swarm.stop)
	}
	result.Listeners = shard.audience.finish(ctx, stopListening)
	result.Findings.Merge(shard.audience.found)
	if shard.crowd != nil {
		shard.crowd.finish(ctx, result.Listeners, &result.Findings)
	}
	for _, v := range shard.valves {
		v.finish(ctx, result)
	}
	for _, g := range shard.gateways {
		for _, l := range append(g.spareLinks, g.link) {
			shard.meter.addTraffic(l.Close())
		}
		result.Devices = append(result.Devices, g.tally.Device)
	}
	if shard.swarm != nil && err == nil {
		result.Devices, result.Warm = shard.swarm.appendDevices(result.Devices), new(shard.swarm.counts)
	}
	return result, err
}

// busy reports whether a write is unfinished, or a sleeper is still to be woken.
func (shard *Shard) busy() bool {
	return shard.swarm != nil && shard.swarm.scheduled.Load() > 0 || shard.unfinished.Load() > 0
}

// Sockets estimates the most sockets that a shard's whole clients hold at once. A connection that dies
// in silence keeps its socket until the edge reaps it, which takes up to about reapedAfter.
func Sockets(s *scenario.Scenario, index, of int) int {
	const reapedAfter = 120 // seconds
	total := 0
	for d := range s.WholeDevices(index, of) {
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
	for _, o := range s.Orders {
		total += (1 + listen.Lines) * (o.Count/s.ValveStride(&o)/of + 1)
	}
	for _, l := range s.Listeners {
		each := 1
		if l.Gateways >= 0 {
			each += listen.Lines
		}
		total += each*s.Groups[l.Source].WholeListeners()/of + 1
	}
	return total
}
