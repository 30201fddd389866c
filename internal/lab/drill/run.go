package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/observe"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/drill/report"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	startTimeout = time.Minute
	// startLead lets the start time reach every shard before it comes.
	startLead = 300 * time.Millisecond
	// DefaultWarmFor is the longest that the earlier writes of a warm run take, unless the user says otherwise.
	DefaultWarmFor = 10 * time.Minute
)

// Options says where and how Run plays a plan. All but Binary and Progress may be left zero.
type Options struct {
	Binary        string // the harrowgate executable
	Dir           string // of a running cluster, to use instead of a new one
	OutsideFaults bool   // with Dir: someone else performs the events on replicas and edges
	Records       string // a folder to keep the records in
	Shards        int
	WarmFor       time.Duration // in a warm run: the longest that the earlier writes may take; DefaultWarmFor if 0
	Progress      io.Writer

	// These shape a new cluster.
	ReplicationGroups, Replicas, Edges int
	Lease                              time.Duration
	Receipts, Topics                   int // the limits; by default they follow the scale
}

// Run plays a whole drill on this machine. If it goes wrong, it keeps the cluster's logs and says where.
func Run(ctx context.Context, p *Plan, o Options) (result *report.Report, err error) {
	work, err := os.MkdirTemp("", "harrowgate-drill-")
	if err != nil {
		return nil, err
	}
	defer func() {
		logs := filepath.Join(work, "cluster", "logs")
		if failed := err != nil || len(result.Violations) > 0; failed && ctx.Err() == nil && os.Rename(logs, work+"-logs") == nil {
			_, _ = fmt.Fprintf(o.Progress, "The cluster's logs are kept in %s-logs\n", work)
		}
		err = errors.Join(err, os.RemoveAll(work))
	}()
	o.Records = cmp.Or(o.Records, work)
	if err := os.MkdirAll(o.Records, 0o750); err != nil {
		return nil, err
	}
	r := &runner{Plan: p, Options: o, work: work}
	records, err := r.play(ctx)
	if err != nil {
		return nil, err
	}
	set, err := record.Gather(records)
	if err != nil {
		return nil, err
	}
	return report.New(set), nil
}

type runner struct {
	*Plan
	Options
	work    string
	cluster config.Cluster
	own     *local.Cluster // nil if the cluster was already running
	archive *archive       // of its own cluster, if the scenario has one
	outside []record.Fault
	// wholeLog, if set, is a disk budget under which the replicas can be read after the run.
	wholeLog config.Size
}

func (r *runner) play(ctx context.Context) (_ []*record.Record, err error) {
	r.Shards = cmp.Or(r.Shards, r.shards())
	if r.Dir != "" {
		if r.outside, err = r.outsideFaults(r.OutsideFaults); err != nil {
			return nil, err
		}
		if r.cluster, err = config.LoadCluster(r.Dir); err != nil {
			return nil, err
		}
		return r.playParts(ctx)
	}
	if most := max(1, r.ReplicationGroups) << min(len(r.splits()), 8); most > wire.MaxGroups && len(r.splits()) > 0 {
		return nil, fmt.Errorf("the scenario's splits would make more than the %d groups that a cluster can have", wire.MaxGroups)
	}
	edges, replicas := cmp.Or(r.Edges, r.edges()), max(1, r.ReplicationGroups)*cmp.Or(r.Replicas, 5)
	_, _ = fmt.Fprintf(r.Progress, "Starting %d replicas and %d edges for %d gateways.\n", replicas, edges, r.Gateways())
	r.wholeLog = r.budgetForWholeLog(r.work, cmp.Or(r.Replicas, 5))
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.own, err = local.Start(starting, local.Options{
		Binary: r.Binary, Dir: filepath.Join(r.work, "cluster"), Groups: r.ReplicationGroups, Commands: r.commands(), Replicas: r.Replicas, Edges: edges,
		DiskBudget: cmp.Or(config.Size(r.Archive), r.wholeLog, config.DefaultDiskBudget) + r.checkpointRoom(), Sessions: r.TableCap, Lease: r.Lease, Limits: r.setLimits, Faults: r.needsInjection(), Seed: r.Seed,
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		// The cluster is about to be deleted, so it need not stop in order.
		killed := r.own.EachReplica(func(replica *local.Replica) error { return replica.Kill() })
		for _, edge := range r.own.Edges {
			killed = errors.Join(killed, edge.Kill())
		}
		err = errors.Join(err, killed, r.own.Close())
	}()
	if r.Spares > 0 {
		if err := r.own.EnrolSpares(starting, r.Spares*r.own.Config.GroupCount(), scenario.Seconds(r.HealAfter)); err != nil {
			return nil, err
		}
	}
	r.cluster = r.own.Config
	if err := r.holdCommands(ctx); err != nil {
		return nil, fmt.Errorf("telling the cluster of its listeners: %w", err)
	}
	if r.Archive > 0 {
		r.archive = &archive{binary: r.Binary, cluster: r.own, dir: r.work}
		defer func() { err = errors.Join(err, r.archive.close(ctx, r.Progress)) }()
		if err := r.archive.open(starting); err != nil {
			return nil, err
		}
	}
	return r.playParts(ctx)
}

func (r *runner) setLimits(l *config.Limits) {
	r.scaleLimits(l)
	l.ReceiptsMode, l.TopicsMode = config.Automatic, config.Automatic
	if r.Receipts != 0 {
		l.Receipts, l.ReceiptsMode = r.Receipts, config.Fixed
	}
	if r.Topics != 0 {
		l.Topics, l.TopicsMode = r.Topics, config.Fixed
	}
}

func (r *runner) playParts(ctx context.Context) ([]*record.Record, error) {
	watching, err := newObservers(ctx, r.Plan, r.cluster, AllGroups)
	if err != nil {
		return nil, err
	}
	defer func() { watching.close() }()
	if r.Warm {
		_, _ = fmt.Fprintln(r.Progress, "Each gateway makes one write before the run.")
	}
	parts, running := errgroup.WithContext(ctx)
	records := make([]*record.Record, r.Shards)
	start, err := r.startShards(running, parts, records, func() (err error) {
		if r.Warm { // the run begins after the earlier writes, which nobody needs to read
			watching.close()
			watching, err = newObservers(ctx, r.Plan, r.cluster, AllGroups)
		}
		return err
	})
	if err != nil {
		if running.Err() != nil { // a shard has failed, and knows why
			err = nil
		}
		cause := parts.Wait() // the shards end when they get no start time
		return nil, cmp.Or(ctx.Err(), err, cause)
	}
	for _, o := range watching {
		if r.wholeLog > 0 {
			o.Postpone()
		}
		o.Start(ctx, start)
	}
	gang := &gang{runner: r, watching: watching, start: start, working: parts}
	if r.own != nil {
		parts.Go(func() error { return gang.run(running) })
	}
	defer showProgress(r.Progress, r.Plan, watching, start)()
	if err := parts.Wait(); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}

	last := r.record(r.cluster, start)
	if r.own != nil {
		if _, err := r.own.FollowResizes(ctx); err != nil {
			return nil, err
		}
		r.own.FollowSeats()
		r.cluster = r.own.Config
	}
	watching.finish(last, func(group int, o *observe.Observer) (result *record.Observer) {
		if r.own == nil {
			result = o.Finish(ctx, o.Unreachable())
			result.Faults = r.outside
		} else {
			result = o.Finish(ctx, append(gang.saboteurs[group].gone, r.crashedReplicas(group)...))
			result.Faults = gang.saboteurs[group].faults
		}
		return result
	})
	if r.own != nil {
		r.describeProcesses(slices.Concat([]*record.Observer{last.Observer}, last.Others))
	}
	if r.Records != r.work {
		err = last.Save(filepath.Join(r.Records, "observer"+record.Extension))
	}
	return slices.Concat(records, []*record.Record{last}), cmp.Or(ctx.Err(), err)
}

// startShards returns the start time once every shard is ready for it, and prepare has returned.
func (r *runner) startShards(ctx context.Context, parts *errgroup.Group, records []*record.Record, prepare func() error) (start time.Time, err error) {
	file := filepath.Join(r.work, "scenario.toml")
	if err := os.WriteFile(file, []byte(r.run.Text), 0o600); err != nil {
		return start, err
	}
	args := append(r.flags(), "--warm-for", cmp.Or(r.WarmFor, DefaultWarmFor).String(), "--dir", r.cluster.Dir, file)
	ready, decided := make(chan struct{}, r.Shards), make(chan struct{})
	var common time.Time
	defer close(decided)
	for i := range r.Shards {
		parts.Go(func() error {
			w, err := startWorker(ctx, r.Binary, args, i, r.Shards, filepath.Join(r.Records, fmt.Sprintf("shard-%d%s", i, record.Extension)))
			if err == nil {
				records[i], err = w.run(func() time.Time {
					ready <- struct{}{}
					<-decided
					return common
				})
			}
			return err
		})
	}
	for range r.Shards {
		select {
		case <-ready:
		case <-ctx.Done():
			return start, ctx.Err()
		}
	}
	if err := prepare(); err != nil {
		return start, err
	}
	common = time.Now().Add(startLead)
	return common, nil
}

func (r *runner) crashedReplicas(group int) []int {
	var down []int
	for index, replica := range r.own.Group(group) {
		if !replica.Running() {
			down = append(down, index)
		}
	}
	return down
}

func (r *runner) describeProcesses(logs []*record.Observer) {
	for _, crash := range r.own.Crashes() {
		logs[0].Findings.Add(audit.Crashed, "%v", crash)
	}
	for i, u := range r.own.Usage() {
		// The observer has seen the peaks of a replica's earlier runs.
		log := min(i/r.cluster.GroupSize(), len(logs)-1) // the edges follow the last group
		p := record.Grow(&logs[log].Usage, i-r.cluster.Place(log, 0))
		*p = record.Process{Name: u.Name, CPU: u.CPU.Seconds(), PeakBytes: max(p.PeakBytes, u.PeakMemory)}
	}
}
