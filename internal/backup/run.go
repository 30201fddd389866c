package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/moving"
)

const (
	// roundPeriod is the time from one round's start to the next one's, for a backup that has caught up.
	roundPeriod = time.Second
	tidyPeriod  = time.Minute
	// troublePeriod is how often a lasting failure is reported.
	troublePeriod = time.Minute
	// copyRate is the bytes a second that a tap takes from a replica, unless the log was written faster than half of that.
	copyRate = 200 << 20
)

// ErrReplaced ends the backup of a cluster that an operator has replaced.
var ErrReplaced = errors.New("the store has the authority's statement that another cluster has replaced this one, so its replicas are told to stop")

// A Job copies the cluster of an operator's folder to a store.
type Job struct {
	Cluster    config.Cluster
	Store      bucket.Store
	Recipients []string
	Keep       time.Duration
	// Follow keeps it running, through any outage. Otherwise it gives up after failing for Timeout.
	Follow  bool
	Timeout time.Duration
	Tell    func(notice string)
}

// Run returns the writer, which knows what the store now has. A job that follows returns only with an error.
func (j Job) Run(ctx context.Context) (*Writer, error) {
	if err := j.heedStatement(ctx); err != nil {
		return nil, err
	}
	w, err := NewWriter(ctx, j.Store, Settings{j.Cluster.ID.String(), j.Cluster.GroupMap().Roots, j.Recipients, j.Keep})
	if err != nil {
		return nil, err
	}
	tasks, running := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var started int
	var startGroups func()
	startGroups = func() {
		mu.Lock()
		defer mu.Unlock()
		for ; started < len(w.Catalog().Groups); started++ {
			copier := w.Copier(started, &liveGroup{dir: j.Cluster.Dir, id: j.Cluster.ID, index: started}, j.Follow)
			tasks.Go(func() error { return j.copyGroup(running, copier, startGroups) })
		}
	}
	if startGroups(); j.Follow {
		tasks.Go(func() error { return j.attend(running, w) })
	}
	if err := tasks.Wait(); err != nil {
		return w, err
	}
	return w, w.Tidy(ctx, time.Now())
}

func pause(ctx context.Context, d time.Duration) error { return moving.SystemClock{}.Sleep(ctx, d) }

// copyGroup runs a copier's rounds, and calls back after each.
func (j Job) copyGroup(ctx context.Context, c *Copier, afterRound func()) error {
	defer c.Close()
	rounds, bases := j.troubleOf(fmt.Sprint("copying group ", c.group)), j.troubleOf(fmt.Sprint("copying a checkpoint of group ", c.group))
	var basing chan error
	var gap time.Time
	var ending bool // it has caught up, and goes on only until a restore can use its checkpoint
	for {
		began := time.Now()
		caughtUp, err := c.Round(ctx)
		if fatal := errors.Join(ctx.Err(), rounds.note(ctx, err)); fatal != nil {
			return fatal
		}
		if afterRound(); !gap.Equal(c.report.GapFrom) {
			gap = c.report.GapFrom
			j.Tell(fmt.Sprintf("the copy of group %d has a GAP after %s, since the group deleted entries before they were copied, or went back in time", c.group, gap.Format(catalog.TimeLayout)))
		}
		if basing == nil && err == nil && (!ending || !caughtUp) {
			if task := c.DueBase(ctx); task != nil {
				basing = make(chan error, 1)
				go func(done chan<- error) { done <- task() }(basing)
			}
		}
		last := caughtUp && !j.Follow
		if ending = ending || last; last && basing == nil && !c.baseWaits {
			return nil
		}
		if len(basing) > 0 || basing != nil && last {
			if fatal := bases.note(ctx, <-basing); fatal != nil {
				return fatal
			}
			basing = nil
		}
		switch {
		case err != nil || caughtUp && j.Follow:
			_ = pause(ctx, roundPeriod-time.Since(began))
		default:
			_ = pause(ctx, roundPeriod/10)
		}
	}
}

// attend does a following job's occasional work.
func (j Job) attend(ctx context.Context, w *Writer) error {
	tidying, period := j.troubleOf("deleting old objects"), tidyPeriod
	if j.Keep > 0 {
		period = min(period, j.Keep)
	}
	for tidied := time.Now(); pause(ctx, 2*roundPeriod) == nil; {
		err := j.heedStatement(ctx)
		if err == nil && time.Since(tidied) >= period {
			err, tidied = tidying.note(ctx, w.Tidy(ctx, time.Now())), time.Now()
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// heedStatement shows the replicas any statement in the store that replaces their cluster.
// A job that follows goes on doing that, since a site's machines may return one by one.
func (j Job) heedStatement(ctx context.Context) error {
	statement, err := j.Store.Get(ctx, catalog.StatementName)
	if err != nil {
		return nil // a round reports a store that fails
	}
	credential, err := j.Cluster.Admin()
	if err == nil {
		_, err = credential.ReplacedBy(statement)
	}
	if err != nil {
		return nil // it proves nothing
	}
	for told := false; ; told = true {
		if _, groups, err := reach(ctx, j.Cluster.Dir, j.Cluster.ID); err == nil {
			_, _ = admin.AskGroups(groups, func(c *admin.Client) (bool, error) { c.ShowStatement(ctx, statement); return true, nil })
			groups.Close()
		}
		if j.Follow && !told {
			j.Tell(ErrReplaced.Error())
		}
		if !j.Follow || pause(ctx, roundPeriod) != nil {
			return ErrReplaced
		}
	}
}

// A trouble reports the failures of one task, and decides when to give up.
type trouble struct {
	Job
	task        string
	since, told time.Time
}

func (j Job) troubleOf(task string) *trouble { return &trouble{Job: j, task: task} }

// note takes the outcome of a try, and returns an error if the job is to end.
func (t *trouble) note(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		if !t.told.IsZero() && err == nil {
			t.Tell(t.task + " works again")
		}
		t.since, t.told = time.Time{}, time.Time{}
		return nil
	}
	if t.since.IsZero() {
		t.since = time.Now()
	}
	if errors.Is(err, ErrTakenOver) || errors.Is(err, admin.ErrForbidden) || errors.Is(err, admin.ErrNoDirectory) || !t.Follow && time.Since(t.since) >= t.Timeout {
		return fmt.Errorf("%s: %w", t.task, err)
	}
	if time.Since(t.told) >= troublePeriod {
		t.told = time.Now()
		t.Tell(fmt.Sprintf("still trying: %s: %v", t.task, err))
	}
	return nil
}

// reach reads an operator's folder, which may have changed, and finds the replicas that serve now.
func reach(ctx context.Context, dir string, id config.ID) (config.Cluster, admin.Groups, error) {
	cluster, err := config.LoadCluster(dir)
	if err == nil && cluster.ID != id {
		err = fmt.Errorf("%s is now the folder of another cluster", dir)
	}
	if err != nil {
		return cluster, nil, err
	}
	cluster = admin.Serving(ctx, cluster)
	groups, err := admin.OpenGroups(cluster)
	return cluster, groups, err
}

// A liveGroup is the Source of a running cluster. After any failure it looks for the group's replicas again.
type liveGroup struct {
	dir     string
	id      config.ID
	index   int
	cluster config.Cluster
	client  *admin.Client
}

func (g *liveGroup) Pulse(ctx context.Context, query admin.PulseQuery) (admin.Pulse, [16]byte, error) {
	if g.client == nil {
		cluster, groups, err := reach(ctx, g.dir, g.id)
		if err == nil && g.index >= len(groups) {
			err = errors.New("no node that answers knows where the group is")
		}
		if err != nil {
			return admin.Pulse{}, [16]byte{}, err
		}
		g.cluster, g.client = cluster, groups[g.index]
	}
	pulse, err := g.client.Pulse(ctx, query)
	if err != nil {
		g.client.Close()
		g.client = nil
	}
	return pulse, g.cluster.History(g.index), err
}

func (g *liveGroup) Tap() Tap {
	return moving.NewTap(g.cluster.SizeOf(g.index), copyRate, g.client.DialTap)
}
