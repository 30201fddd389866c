package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/moving"
)

const (
	// roundPeriod is the time from one round's start to the next one's, for a backup that has caught up.
	roundPeriod = time.Second
	tidyPeriod  = time.Minute
	// listPeriod is how often a following backup looks for missing objects.
	listPeriod = time.Hour
	// archiveListPeriod is the same for the archive, which may have millions.
	archiveListPeriod = 24 * time.Hour
	// scrubPeriod is how often it reads some, to find changed bytes.
	scrubPeriod = 5 * time.Minute
	// troublePeriod is how often a lasting failure is reported.
	troublePeriod = time.Minute
	// refusalPatience is how long a request is repeated while the store refuses it, before the cluster is told of the trouble.
	refusalPatience = 10 * time.Second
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
	// Opened, if set, is called once the store has a catalog of this cluster.
	Opened func()

	finder  *finder
	finish  *finish
	lasting *sync.Map // has the text of each task's failure, once that has lasted, by the task
}

// Run returns the writer, which knows what the store now has. A job that follows returns only with an error.
func (j Job) Run(ctx context.Context) (*Writer, error) {
	j.finder = &finder{dir: j.Cluster.Dir, id: j.Cluster.ID}
	j.finish, j.lasting = &finish{done: map[int]bool{}}, new(sync.Map)
	if err := j.heedStatement(ctx); err != nil {
		return nil, err
	}
	first, err := j.Cluster.Admin()
	if err != nil {
		return nil, err
	}
	operator := func() *pki.Credential {
		renewed, _ := pki.Load(first.File) // a folder with the authority's key needs no such file
		return cmp.Or(renewed, first)
	}
	settings := Settings{j.Cluster.ID.String(), j.Cluster.GroupMap().Roots, j.Recipients, j.Keep, operator, j.finder.format, j.finder.isArchive, j.finder.volumes}
	w, err := NewWriter(bucket.Patient(j.Store, refusalPatience), settings)
	if err != nil {
		return nil, err
	}
	j.finder.copied = w.Catalog
	if _, err := w.open(ctx); needsOperator(err) { // before the cluster comes to expect this backup
		return nil, err
	}
	if !j.Follow {
		listArchive := func(ctx context.Context) error { _, _, err := w.ListArchive(ctx); return err }
		if err := j.insist(ctx, "checking the store", w.ReadReport, w.Scrub, w.FindMissing, listArchive); err != nil {
			return w, err
		}
	}
	tasks, running := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var started int
	var opened bool
	var startGroups func()
	startGroups = func() {
		mu.Lock()
		defer mu.Unlock()
		if !opened && j.Opened != nil && w.Catalog().Serial > 0 {
			opened = true
			j.Opened()
		}
		for ; started < len(w.Catalog().Groups); started++ {
			copier := w.Copier(started, &liveGroup{finder: j.finder, index: started}, j.Follow)
			tasks.Go(func() error { return j.copyGroup(running, copier, startGroups) })
		}
	}
	tidy := func(ctx context.Context) error { return w.Tidy(ctx, time.Now()) }
	if startGroups(); j.Follow {
		tasks.Go(func() error { return j.repeat(running, "looking for a statement", 2*roundPeriod, j.heedStatement) })
		tasks.Go(func() error {
			return j.repeat(running, "deleting old objects", min(tidyPeriod, max(cmp.Or(j.Keep, tidyPeriod), roundPeriod)), tidy)
		})
		tasks.Go(func() error { return j.repeat(running, "reading what verify has found", 2*roundPeriod, w.ReadReport) })
		tasks.Go(func() error { return j.repeat(running, "checking the store", scrubPeriod, checkerOf(w)) })
		tasks.Go(func() error { return j.repeat(running, "listing the archive", roundPeriod, archiveListerOf(w)) })
	}
	if err := tasks.Wait(); err != nil {
		return w, err
	}
	return w, j.insist(ctx, "deleting old objects", tidy)
}

// checkerOf returns a task that scrubs. It also lists the store, if that is due or the scrub has news.
func checkerOf(w *Writer) func(context.Context) error {
	var listed time.Time
	var known []string
	return func(ctx context.Context) error {
		err := w.Scrub(ctx)
		unsound := w.Catalog().Unsound
		if err != nil || slices.Equal(unsound, known) && time.Since(listed) < listPeriod {
			return err
		}
		if err = w.FindMissing(ctx); err == nil {
			listed, known = time.Now(), unsound
		}
		return err
	}
}

// archiveListerOf returns a task that lists the archive once it has a volume, and then daily. While objects are missing, or there is cause to fear so, it does so as often as it can afford.
func archiveListerOf(w *Writer) func(context.Context) error {
	var due, affordable time.Time
	return func(ctx context.Context) error {
		began := time.Now()
		if began.Before(affordable) || !w.losses.suspected.Swap(false) && began.Before(due) {
			return nil
		}
		listed, whole, err := w.ListArchive(ctx)
		switch affordable = time.Now().Add(10 * time.Since(began)); {
		case !listed:
			due = began.Add(tidyPeriod)
		case err == nil && whole:
			due = began.Add(archiveListPeriod)
		default:
			due = affordable
		}
		return err
	}
}

// insist tries each step of a task until it succeeds, or the job is to end.
func (j Job) insist(ctx context.Context, task string, steps ...func(context.Context) error) error {
	for tries := j.troubleOf(task); len(steps) > 0; {
		err := steps[0](ctx)
		if fatal := tries.note(ctx, err); fatal != nil {
			return fatal
		} else if err == nil {
			steps = steps[1:]
		} else if err := pause(ctx, roundPeriod); err != nil {
			return err
		}
	}
	return nil
}

// repeat insists on a task now, and again after each period.
func (j Job) repeat(ctx context.Context, task string, period time.Duration, do func(context.Context) error) (err error) {
	for err == nil {
		if err = j.insist(ctx, task, do); err == nil {
			err = pause(ctx, period)
		}
	}
	return err
}

func pause(ctx context.Context, d time.Duration) error { return moving.SystemClock{}.Sleep(ctx, d) }

// copyGroup runs a copier's rounds, and calls back after each.
func (j Job) copyGroup(ctx context.Context, c *Copier, afterRound func()) error {
	defer c.Close()
	rounds := j.troubleOf(fmt.Sprint("copying group ", c.group))
	rounds.lasting = nil // a round reports its own failure, to its own group
	basing := sideTask{trouble: j.troubleOf(fmt.Sprint("copying a checkpoint of group ", c.group))}
	binding := sideTask{trouble: j.troubleOf(fmt.Sprint("storing a volume of group ", c.group))}
	copying := sideTask{trouble: j.troubleOf(fmt.Sprint("copying the archived records of group ", c.group))}
	var gap time.Time
	var ending bool // it has caught up, and goes on only until a restore can use its checkpoint, and the groups have a time in common
	for {
		began := time.Now()
		caughtUp, err := c.Round(ctx)
		if fatal := errors.Join(ctx.Err(), rounds.note(ctx, err)); fatal != nil {
			return fatal
		}
		c.report.Trouble = cmp.Or(c.report.Trouble, j.lastingFailure())
		if afterRound(); !gap.Equal(c.report.GapFrom) {
			gap = c.report.GapFrom
			j.Tell(fmt.Sprintf("the copy of group %d has a GAP after %s, since the group deleted entries before they were copied, it went back in time, or the copy is damaged", c.group, gap.Format(catalog.TimeLayout)))
			if c.disbelieved {
				j.Tell(fmt.Sprintf("the backup's signed list of group %d's revocations could not be used; if the group was put back to old disks, revoke again what was revoked since", c.group))
			}
		}
		if err == nil && (!ending || !caughtUp) {
			basing.start(ctx, c.DueBase)
		}
		if fatal := cmp.Or(binding.collect(ctx, false), copying.collect(ctx, false)); fatal != nil {
			return fatal
		} else if err == nil {
			binding.start(ctx, c.DueVolumes)
			copying.start(ctx, c.DueCopies)
		}
		last := caughtUp && !j.Follow
		ending = ending || last
		done := last && basing.running == nil && !c.baseWaits && copying.running == nil && c.report.Uncopied == 0
		if end, err := j.finish.reach(c.group, done, c.w.Catalog()); end {
			if err = cmp.Or(err, binding.collect(ctx, true)); err == nil {
				err = j.insist(ctx, binding.task, c.StoreLastVolume)
			}
			return err
		}
		if fatal := basing.collect(ctx, last); fatal != nil {
			return fatal
		}
		switch {
		case err != nil || caughtUp && j.Follow:
			// All groups' rounds begin together, so that they share their catalogs.
			_ = pause(ctx, roundPeriod-time.Duration(began.UnixNano())%roundPeriod-time.Since(began))
		case done || last && copying.running != nil:
			_ = pause(ctx, roundPeriod/4)
		default:
			_ = pause(ctx, roundPeriod/10)
		}
	}
}

// A sideTask runs beside a group's rounds, once at a time.
type sideTask struct {
	*trouble
	running chan error
	failed  time.Time // when a run last did
}

// start begins a run if none is under way, and one is due.
func (s *sideTask) start(ctx context.Context, due func(context.Context) func() error) {
	if s.running != nil {
		return
	}
	if task := due(ctx); task != nil {
		s.running = make(chan error, 1)
		go func(done chan<- error) { done <- task() }(s.running)
	} else if time.Since(s.failed) > refusalPatience { // what it failed to do is no longer wanted
		_ = s.note(ctx, nil)
	}
}

// collect takes the outcome of a run that has ended, or waits for it. It returns an error if the job is to end.
func (s *sideTask) collect(ctx context.Context, wait bool) (fatal error) {
	if len(s.running) > 0 || s.running != nil && wait {
		err := <-s.running
		if fatal, s.running = s.note(ctx, err), nil; err != nil {
			s.failed = time.Now()
		}
	}
	return fatal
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
	for try := 0; ; try++ {
		if _, groups, err := j.finder.find(ctx, try, nil); err == nil {
			_, _ = admin.AskGroups(groups, func(c *admin.Client) (bool, error) { c.ShowStatement(ctx, statement); return true, nil })
			groups.Close()
		}
		if j.Follow && try == 0 {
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
		t.publish(nil)
		return nil
	}
	if errors.Is(err, ErrReplaced) {
		return err
	}
	if t.since.IsZero() {
		t.since = time.Now()
	}
	if needsOperator(err) || !t.Follow && time.Since(t.since) >= t.Timeout {
		return fmt.Errorf("%s: %w", t.task, err)
	}
	if time.Since(t.since) >= refusalPatience {
		t.publish(err)
	}
	if time.Since(t.told) >= troublePeriod {
		t.told = time.Now()
		t.Tell(fmt.Sprintf("still trying: %s: %v", t.task, err))
	}
	return nil
}

// publish sets or ends the task's lasting failure.
func (t *trouble) publish(err error) {
	switch {
	case t.lasting == nil: // the job only stands by, or the task reports for itself
	case err == nil:
		t.lasting.Delete(t.task)
	default:
		t.lasting.Store(t.task, fmt.Sprintf("%s: %v", t.task, err))
	}
}

// lastingFailure returns one, or nothing. The cluster is told, since nobody may be reading this process's output.
func (j Job) lastingFailure() (first string) {
	for _, text := range j.lasting.Range {
		if first == "" || text.(string) < first {
			first = text.(string)
		}
	}
	return first
}

// needsOperator reports whether no further try could succeed.
func needsOperator(err error) bool {
	_, misfit := errors.AsType[misfitError](err)
	return misfit || errors.Is(err, ErrTakenOver) || errors.Is(err, bucket.ErrUnconditional) || errors.Is(err, admin.ErrForbidden)
}
