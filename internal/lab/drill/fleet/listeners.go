package fleet

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/audited"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// Listeners go on for listenAfter once their shard's writes have ended, since other shards' may not have.
	listenAfter = 5 * time.Second
	// commitEvery is the most often that a listener stores its position.
	commitEvery = time.Second
	// clockSlack is how far the cluster's clock may be behind the drill's.
	clockSlack = 2 * time.Second
	// tidyTime bounds each of the steps with which the listeners end.
	tidyTime = 10 * time.Second
)

// An audience is a shard's share of the listeners that are whole clients. Their links add no
// delay, so their lag is all the cluster's.
type audience struct {
	shard     *Shard
	scout     *tls.Config // of a consumer that may read anything
	listeners []*listener
	running   sync.WaitGroup

	mu      sync.Mutex
	results []record.Listeners
	found   record.Findings
}

type listener struct {
	table, index int
	tls          *tls.Config
	consumer     *client.Consumer
	heard        record.Sequence
	progress
}

// follows returns the prefixes that a gateway has the right to follow.
func follows(s *scenario.Scenario, id scenario.ID) []string {
	for _, l := range s.Listeners {
		if l.Gateways == id.Group() {
			return []string{s.Groups[l.Source].ListenerPrefix(id.Index())}
		}
	}
	return nil
}

// Followers lists the gateways that follow commands, for a cluster of so many groups.
func Followers(s *scenario.Scenario, logs int) (all []admin.Follower) {
	for _, l := range s.Listeners {
		for i := 0; l.Gateways >= 0 && i < s.Groups[l.Gateways].Count; i++ {
			id := scenario.NewID(l.Gateways, 0, i)
			all = append(all, admin.Follower{Name: CredentialName(s, id, logs), Issued: 1, Follow: follows(s, id)})
		}
	}
	for _, o := range s.Orders {
		for i := range o.Count {
			who := valveIdentity(o.Gateway(i))
			all = append(all, admin.Follower{Name: who.Name, Issued: 1, Follow: who.Follow})
		}
	}
	return all
}

// newAudience must follow the issuing of the gateways' credentials.
func newAudience(shard *Shard, index, of int) (*audience, error) {
	s := shard.s
	a := &audience{shard: shard, results: make([]record.Listeners, len(s.Listeners))}
	issue := func(name string) (*tls.Config, error) {
		credential, err := shard.authority.Issue(pki.Identity{Name: name, Role: pki.RoleConsumer})
		if err != nil {
			return nil, err
		}
		return credential.ClientTLS(pki.RoleEdge), nil
	}
	gateways := map[scenario.ID]*tls.Config{}
	for _, g := range shard.gateways {
		gateways[g.tally.ID] = g.tls
	}
	var err error
	for table, spec := range s.Listeners {
		for i := index; i < spec.Count && err == nil; i += of {
			if !s.Groups[spec.Source].WholeListener(i) {
				continue
			}
			l := &listener{table: table, index: i}
			a.listeners = append(a.listeners, l)
			if spec.Gateways < 0 {
				l.tls, err = issue(fmt.Sprintf("drill-%s-%d", spec.Name, i))
			} else if l.tls = gateways[scenario.NewID(spec.Gateways, 0, i)]; l.tls == nil {
				l.tls, err = shard.issue(scenario.NewID(spec.Gateways, 0, i))
			}
		}
	}
	if err == nil {
		a.scout, err = issue(fmt.Sprint("drill-scout-", index))
	}
	return a, err
}

func (a *audience) connect(credential *tls.Config, gateway bool, config client.ConsumerConfig) (*client.Consumer, error) {
	config.Edges, config.OnTrouble = a.shard.edges, func(error) {}
	config.Transport = &pacedTransport{shard: a.shard, UDPTransport: client.UDPTransport{
		TLSTransport: client.TLSTransport{Config: credential, DialContext: a.shard.sockets.Dial},
	}}
	if !gateway && !config.AllGroups {
		config.Transport = link.OneGroup(config.Transport, 0, a.shard.logs.Count())
	}
	return client.NewConsumer(config)
}

// positionAt returns the position in the first group before the first record that is not older than a time.
func (a *audience) positionAt(ctx context.Context, at time.Time) (uint64, error) {
	scout, err := a.connect(a.scout, false, client.ConsumerConfig{Since: at, AllGroups: true})
	if err != nil {
		return 0, err
	}
	defer func() { _ = scout.Close() }()
	for {
		switch batch, err := scout.Next(ctx); {
		case err != nil:
			return 0, err
		case batch.ServedBy != 0:
		case len(batch.Records) > 0:
			return batch.Records[0].Commit - 1, nil
		case batch.CaughtUp || batch.Groups > 1 && !slices.Contains(batch.Awaited, 0):
			return batch.Through, nil
		}
	}
}

// start has the listeners follow the run until ctx ends.
func (a *audience) start(ctx context.Context) error {
	if len(a.listeners) == 0 {
		return nil
	}
	s := a.shard.s
	after, err := a.positionAt(ctx, a.shard.clock.Start.Add(-clockSlack))
	for i := 0; i < len(a.listeners) && err == nil; i++ {
		l := a.listeners[i]
		spec := &s.Listeners[l.table]
		config := client.ConsumerConfig{Prefix: s.Groups[spec.Source].ListenerPrefix(l.index), Name: fmt.Sprintf("%s%s/%d", scenario.Root, spec.Name, l.index), After: after}
		l.prefix = config.Prefix
		l.through.Store(after)
		if l.consumer, err = a.connect(l.tls, spec.Gateways >= 0, config); err == nil {
			a.running.Go(func() { a.listen(ctx, l, spec) })
		}
	}
	return err
}

// noteHeard counts a record that a listener of one table has just got.
func (s *Shard) noteHeard(result *record.Listeners, table int, lag time.Duration) {
	result.Lag.Add(lag)
	result.Done.Add(s.now() - scenario.Seconds(s.s.Groups[s.s.Listeners[table].Source].Start.Lo))
}

func (a *audience) listen(ctx context.Context, l *listener, spec *scenario.Listeners) {
	result, now := &a.results[l.table], a.shard.now
	begin := spec.Start.Lo + (spec.Start.Hi-spec.Start.Lo)*float64(l.index)/float64(spec.Count)
	pauseAt, pauseEnd := scenario.Seconds(spec.PauseAt), scenario.Seconds(spec.PauseAt+spec.PauseLength)
	paused, behind, committed := spec.PauseLength == 0, false, -commitEvery
	err := link.Sleep(ctx, scenario.Seconds(begin)-now())
	for err == nil {
		if !paused && now() >= pauseAt {
			paused, behind = true, true
			l.current.Store(false)
			_ = link.Sleep(ctx, pauseEnd-now())
		}
		var batch client.Batch
		if batch, err = l.consumer.Next(ctx); err != nil {
			break
		}
		arrived := time.Now()
		batch.Records = slices.DeleteFunc(batch.Records, func(r client.Record) bool { return scenario.IsEarlier(r.Payload) })
		for i := range batch.Records {
			audit.Extend(&l.heard, audited.Record(&batch.Records[i]))
		}
		a.mu.Lock()
		for i := 0; i < len(batch.Records) && !behind && now() >= scenario.Seconds(a.shard.s.Warmup); i++ {
			a.shard.noteHeard(result, l.table, arrived.Sub(batch.Records[i].Time))
		}
		if behind && batch.CaughtUp {
			result.CatchUp.Add(now() - pauseEnd)
			behind = false
		}
		a.mu.Unlock()
		l.current.Store(batch.CaughtUp)
		l.through.Store(batch.Through)
		if len(batch.Records) > 0 && now()-committed >= commitEvery {
			committed, err = now(), l.consumer.Commit(ctx, batch.Through)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if behind {
		result.CatchUp.Add(record.Forever)
	}
	result.Heard.Add(l.heard)
	if ctx.Err() == nil {
		a.found.Add(audit.ConsumerWrong, "listener %d of %s could not read: %v", l.index, spec.Name, err)
	}
}

// awaitListeners returns once each listener has passed the last record that the log has for it.
func (a *audience) awaitListeners(ctx context.Context) error {
	s, byTable := a.shard.s, map[int][]*progress{}
	for _, l := range a.listeners {
		byTable[l.table] = append(byTable[l.table], &l.progress)
	}
	for table, all := range byTable {
		stem := s.Groups[s.Listeners[table].Source].Prefix()
		scout, err := a.connect(a.scout, false, client.ConsumerConfig{Prefix: stem, After: leastThrough(all), SkipReleased: true})
		if err != nil {
			return err
		}
		err = awaitLastRecords(ctx, stem, scout.Next, all)
		_ = scout.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// finish lets the listeners reach the end of the log, calls stop, and deletes their positions.
func (a *audience) finish(ctx context.Context, stop func()) []record.Listeners {
	until := ^uint64(0)
	if len(a.listeners) > 0 {
		_ = link.Sleep(ctx, listenAfter)
		asking, cancel := context.WithTimeout(ctx, tidyTime)
		until, _ = a.positionAt(asking, time.Now().Add(time.Hour)) // 0 leaves the audit unfinished
		cancel()
		waiting, cancel := context.WithTimeout(ctx, max(2*tidyTime, scenario.Seconds(a.shard.s.Duration+a.shard.s.Drain)-a.shard.now()))
		if a.awaitListeners(waiting) != nil {
			until = 0
		}
		cancel()
	}
	stop()
	a.running.Wait()

	ctx, cancel := context.WithTimeout(ctx, tidyTime)
	defer cancel()
	var tidying errgroup.Group
	tidying.SetLimit(maxDials * 4)
	for _, l := range a.listeners {
		if l.consumer != nil {
			tidying.Go(func() error {
				_ = l.consumer.DeletePosition(ctx) // one that is left holds only its own records
				return l.consumer.Close()
			})
		}
	}
	_ = tidying.Wait() // Close cannot fail
	for i := range a.results {
		a.results[i].Until = until
	}
	return a.results
}
