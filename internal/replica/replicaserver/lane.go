package replicaserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/fetches"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var laneNames = [vsr.Lanes]string{
	vsr.LaneLog: "log", vsr.LaneApply: "apply", vsr.LaneRead: "read", vsr.LaneBulk: "bulk", vsr.LaneDecode: "decode",
}

func newLaneTimings() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    telemetry.Prefix + "lane_job_seconds",
		Help:    "How long jobs take. A job of the log lane is one synced append.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 15),
	}, []string{"lane"})
}

// A job is work to do without the node's lock, and what follows it with the lock.
type job struct{ work, done func() }

// A lane runs jobs one at a time, in order. Its queue has no limit of its
// own: the node bounds the work that it has outstanding.
type lane struct {
	wake  chan struct{}
	perch *procs.Perch // only the log's has one

	mu   sync.Mutex
	jobs []job
}

// maxUnfinished is how far a lane's work may be ahead of its dones.
const maxUnfinished = 8

func newLane(which vsr.Lane) *lane {
	l := &lane{wake: make(chan struct{}, 1)}
	if which == vsr.LaneLog {
		l.perch = procs.NewPerch()
	}
	return l
}

func (l *lane) add(j job) {
	l.mu.Lock()
	l.jobs = append(l.jobs, j)
	l.mu.Unlock()
	if signal(l.wake); l.perch != nil {
		l.perch.Rouse()
	}
}

// run works until ctx ends. It calls each job's done through enter, in order. While
// more jobs wait another goroutine does that, so that they do not wait for the lock.
func (l *lane) run(ctx context.Context, enter func(func()), timing prometheus.Observer) {
	var jobs []job
	var unfinished atomic.Int32
	var finisher sync.WaitGroup
	finished := make(chan func(), maxUnfinished)
	finisher.Go(func() {
		for done := range finished {
			enter(done)
			unfinished.Add(-1)
		}
	})
	defer finisher.Wait()
	defer close(finished)
	if l.perch != nil {
		defer l.perch.Open()()
	}
	for {
		if l.perch != nil {
			l.perch.Wait(l.wake)
		}
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		l.mu.Lock()
		jobs, l.jobs = l.jobs, jobs[:0]
		l.mu.Unlock()
		for i, j := range jobs {
			if ctx.Err() != nil {
				return
			}
			began := time.Now()
			j.work()
			timing.Observe(time.Since(began).Seconds())
			if i == len(jobs)-1 && len(l.wake) == 0 && unfinished.Load() == 0 {
				enter(j.done)
			} else {
				unfinished.Add(1)
				finished <- j.done
			}
		}
		clear(jobs)
	}
}

// signal wakes the goroutine that waits on c, whose capacity is one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

const poolWorkers = fetches.SpawnedJobs

// A pool runs jobs on several goroutines, oldest first. The node bounds
// their number.
type pool struct{ lane }

func newPool() *pool { return &pool{lane{wake: make(chan struct{}, 1)}} }

// run is one of the pool's workers.
func (p *pool) run(ctx context.Context, enter func(func())) {
	for ctx.Err() == nil {
		if j, ok := p.take(); ok {
			j.work()
			enter(j.done)
			continue
		}
		select {
		case <-ctx.Done():
		case <-p.wake:
		}
	}
}

func (p *pool) take() (j job, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.jobs) == 0 {
		return j, false
	}
	j, p.jobs[0] = p.jobs[0], job{}
	p.jobs = p.jobs[1:]
	if len(p.jobs) > 0 {
		signal(p.wake)
	}
	return j, true
}
