// Package observe watches a cluster during a drill. It reads every record from every replica
// while the run goes on, since a long run's log does not fit on their disks. It also plays the
// scenario's consumers, and samples the replicas' status. It can leave the reading of each
// replica to a witness.
package observe

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// observerName is the credential of the observer and the witnesses, which owns their positions.
	observerName = "drill-observer"
	setupTimeout = 30 * time.Second
	// leastGrace is the time that readers get to finish, even if the drain is over.
	leastGrace = 20 * time.Second
	// agreeTimeout is the time that idle replicas get to report at one commit number.
	agreeTimeout = 3 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Observer watches one replication group through one run.
type Observer struct {
	s      *scenario.Scenario
	edges  []string
	tls    *tls.Config
	lineup atomic.Pointer[lineup]
	route  route
	after  uint64 // the last commit number before the run
	start  time.Time

	// gate is held shared while a batch is taken in, so that no reader is past end when it is set.
	gate sync.RWMutex
	end  uint64

	log       merged
	status    monitor
	replicas  []*follower
	consumers []*consumer
	positions []position
	ofGroups  int    // how many of the positions are groups'; the rest are notices
	freed     uint64 // where the positions are

	// With witnesses, the rover reads in place of the replicas' followers.
	rover  *follower
	notice notice

	postponing atomic.Bool // see Postpone

	stop, stopConsumers context.CancelFunc
	running, consuming  sync.WaitGroup
	watchAgain          func()
}

// New makes ready to watch one of the groups that a running cluster will have at the end. It must return before the first write.
func New(ctx context.Context, s *scenario.Scenario, cluster config.Cluster, group wire.Ownership) (*Observer, error) {
	o, err := connect(s, cluster, group)
	if err != nil {
		return nil, err
	}
	if err := o.setUp(ctx, o.mostReplicas()); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

func connect(s *scenario.Scenario, cluster config.Cluster, last wire.Ownership) (*Observer, error) {
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	credential, err := authority.Issue(pki.Identity{Name: observerName, Role: pki.RoleConsumer})
	if err != nil {
		return nil, err
	}
	o := &Observer{s: s, edges: cluster.BinaryAddresses(), tls: credential.ClientTLS(pki.RoleEdge), end: open, stop: func() {}, stopConsumers: func() {}}
	groups, err := admin.OpenGroups(cluster)
	if err != nil {
		return nil, err
	}
	o.route = route{last, cluster.Map(), last.Map.Count() > cluster.GroupCount()}
	o.Resized(groups[o.route.group()], cluster.SizeOf(o.route.group()))
	return o, nil
}

func (o *Observer) setUp(ctx context.Context, replicas int) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	primary, err := o.admin().Primary(ctx)
	if err != nil {
		return fmt.Errorf("the cluster is not serving: %w", err)
	}
	if have, want := primary.Limits.Sessions, o.s.TableCap; have != want {
		return fmt.Errorf("the cluster has %d slots and the scenario %d: pass --table-cap %[1]d, or change the cluster's limits", have, want)
	}
	o.after, o.freed = primary.Commit, primary.Commit
	o.log = merged{ledger: audit.NewLedger(o.s), through: o.after}
	o.log.ledger.Shares(o.route.sharedThrough())
	o.status.begin(primary, o.admin().Group, replicas)
	for i := range replicas {
		o.replicas = append(o.replicas, o.newFollower(i))
	}
	for i := range o.s.Consumers {
		o.consumers = append(o.consumers, o.newConsumer(i))
	}
	return o.openPositions(ctx)
}

func (o *Observer) now() time.Duration { return time.Since(o.start) }

// Postpone leaves the reading of all replicas but one until the run has ended, or their log has
// taken half its budget. It is for runs that lose no replica, and comes before Start.
func (o *Observer) Postpone() { o.postponing.Store(true) }

// Start begins to watch a run that starts at the time given. Close ends it.
func (o *Observer) Start(ctx context.Context, start time.Time) {
	o.start = start
	consuming, cancel := context.WithCancel(ctx)
	o.stopConsumers = cancel
	for _, c := range o.consumers {
		for i := range c.sources {
			o.consuming.Go(func() { c.run(consuming, i) })
		}
	}
	o.watchAgain = func() { o.watch(ctx) }
	o.watch(ctx)
}

// watch starts all that must start again after a split.
func (o *Observer) watch(ctx context.Context) {
	ctx, o.stop = context.WithCancel(ctx)
	for i := range o.replicas {
		o.running.Go(func() { o.sample(ctx, i) })
	}
	live := o.status.nextBackup(o.status.progress().Primary)
	for i, f := range o.followers() {
		o.running.Go(func() {
			await(ctx, func() bool { return i < o.size() && (i == live || !o.postponing.Load() || o.status.logExceeds(2)) })
			f.run(ctx)
		})
	}
	if o.rover != nil {
		o.running.Go(func() { o.rove(ctx) })
	}
	o.running.Go(func() { o.advancePositions(ctx) })
}

// followers are the replicas' followers that the observer runs itself.
func (o *Observer) followers() []*follower {
	if o.rover != nil {
		return nil
	}
	return o.replicas
}

func (o *Observer) halt() {
	o.stop()
	o.stopConsumers()
	o.running.Wait()
	o.consuming.Wait()
}

// Close stops the observer and releases its connections.
func (o *Observer) Close() {
	o.halt()
	for _, p := range o.positions {
		_ = p.keeper.Close()
	}
	o.admin().Close()
}

// Finish is called once the gateways have stopped. It waits for the readers to reach the end of
// the log, leaving out the replicas that are gone, and returns the record.
func (o *Observer) Finish(ctx context.Context, gone []int) *record.Observer {
	grace := max(leastGrace, scenario.Seconds(o.s.Duration+o.s.Drain)-o.now())
	if o.postponing.Swap(false) {
		grace += time.Duration(len(o.replicas)) * o.now() // each may take as long as the run did
	}
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	for i := o.size(); i < len(o.replicas); i++ {
		gone = append(gone, i)
	}
	noPrimary := o.setEnd(ctx) != nil
	await(ctx, func() bool { return o.rover == nil || o.rover.through.Load() >= o.end })
	var present []*follower
	for _, f := range o.followers() {
		if !slices.Contains(gone, f.result.Index) {
			present = append(present, f)
			await(ctx, func() bool { return f.through.Load() >= o.end })
		}
	}
	for _, c := range o.consumers {
		for i := range c.sources {
			await(ctx, func() bool { return c.sources[i].through.Load() >= o.end })
		}
	}
	result := &record.Observer{Index: o.route.last.Group, Of: o.route.last.Map.Count(), After: o.after, End: o.end, NoPrimary: noPrimary, Edges: len(o.edges), Rereads: o.reread(ctx, present)}
	agreeing, cancelAgreeing := context.WithTimeout(ctx, agreeTimeout)
	defer cancelAgreeing()
	await(agreeing, func() bool { return o.status.atOneCommit(gone) })

	o.halt()
	if o.rover != nil {
		result.Log, result.Away = new(o.rover.close()), o.status.away
		if err := o.postEnd(ctx); err != nil {
			result.Findings.Add(audit.Unfinished, "the witnesses could not be told where the run ends: %v", err)
		}
	}
	o.releasePositions(ctx)
	result.Unread = o.end - o.log.through
	o.log.ledger.Close(result)
	o.status.close(result, o.size())
	for _, f := range o.replicas[:o.size()] {
		result.Replicas = append(result.Replicas, f.close())
	}
	for _, c := range o.consumers {
		result.Consumers = append(result.Consumers, c.close(&result.Findings))
	}
	return result
}

// setEnd asks the primary where the run ends. If that fails, it ends at the highest commit number that anyone has seen.
func (o *Observer) setEnd(ctx context.Context) error {
	primary, err := o.admin().Primary(ctx)
	o.gate.Lock()
	defer o.gate.Unlock()
	o.end = max(primary.Commit, o.status.highestCommit(), o.log.through)
	for _, c := range o.consumers {
		for i := range c.sources {
			o.end = max(o.end, c.sources[i].through.Load())
		}
	}
	return err
}

// take runs use on the records that belong to the run, and then moves a reader's position.
func (o *Observer) take(records []client.Record, through uint64, position *atomic.Uint64, use func([]client.Record, uint64)) {
	o.gate.RLock()
	defer o.gate.RUnlock()
	for len(records) > 0 && records[len(records)-1].Commit > o.end {
		records = records[:len(records)-1]
	}
	use(records, min(through, o.end))
	position.Store(min(through, o.end))
}

func (o *Observer) reader(c client.ConsumerConfig) (*client.Consumer, error) {
	c.Edges, c.Transport = o.edges, link.OneGroup(&client.TLSTransport{Config: o.tls}, o.route.group(), o.route.known.Count())
	return client.NewConsumer(c)
}

// Progress is the run so far.
type Progress struct {
	Records  uint64
	Sessions int
	Primary  int // the most recent one
}

// Progress may be called at any time.
func (o *Observer) Progress() Progress {
	p := o.status.progress()
	for g := range o.s.Groups {
		p.Records += o.log.count(g)
	}
	return p
}

func await(ctx context.Context, done func() bool) {
	for !done() && ctx.Err() == nil {
		_ = link.Sleep(ctx, pollInterval)
	}
}
