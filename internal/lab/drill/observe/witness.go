package observe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	noticeInterval = 500 * time.Millisecond
	// overtime is how long after the drain an observer may still post the run's end.
	overtime = time.Minute
)

// Witness reads every record of a run from one replica. It keeps nothing on disk: started late,
// or again, it reads what the replica retains.
func Witness(ctx context.Context, s *scenario.Scenario, cluster config.Cluster, replica int, start time.Time, progress io.Writer) (*record.Witness, error) {
	if replica < 0 || replica >= len(cluster.Replicas) {
		return nil, fmt.Errorf("there is no replica %d; they are 0 to %d", replica, len(cluster.Replicas)-1)
	}
	group, replica := cluster.Seat(replica)
	o, err := connect(s, cluster, wire.Ownership{Map: cluster.Map(), Group: group.Index})
	if err != nil {
		return nil, err
	}
	defer o.Close()
	o.start = start
	o.status.begin(admin.Status{}, group, cluster.GroupSize())
	ctx, o.stop = context.WithCancel(ctx)
	waiting, cancel := context.WithTimeout(ctx, max(0, scenario.Seconds(s.Duration+s.Drain)-o.now())+overtime)
	defer cancel()
	n, err := o.awaitNotice(waiting, false)
	if err != nil {
		return nil, err
	}
	o.after = n.after
	o.running.Go(func() { o.sample(ctx, replica) })
	f := o.newFollower(replica)
	if n.end == open {
		during(waiting, f.run, func(ctx context.Context) {
			_ = link.Sleep(ctx, scenario.Seconds(s.Duration)-o.now()) // if it is cut short, so is the next call
			n, err = o.awaitNotice(ctx, true)
		})
		if err != nil {
			return nil, err
		}
	}
	o.end = n.end
	if f.last > o.end { // somebody wrote after the run
		f.through.Store(audit.Rewind(&f.result, o.after, o.end))
	}
	result := &record.Witness{Log: group.Index, After: o.after, End: o.end, Replica: f.finish(ctx)}
	if result.Replica.Through >= o.end && o.status.wasAway(replica) {
		fmt.Fprintf(progress, "Replica %d was away during the run, so its %d MB of log are read once more.\n", replica, o.status.status(replica).Log.Bytes/1e6)
		result.Rereads = []record.Replica{o.newFollower(replica).finish(ctx)}
	}
	return result, ctx.Err()
}

// awaitNotice waits for the observer's notice of this run, or for the one that has its end.
func (o *Observer) awaitNotice(ctx context.Context, ended bool) (notice, error) {
	for {
		begun := o.now() > agreeTimeout
		switch n, found, err := o.findNotice(ctx, o.start.UnixMilli()); {
		case found && (!ended || n.end != open):
			return n, nil
		case !found && err == nil && begun:
			return n, errors.New(`the cluster knows of no run with this start time: it needs a "drill observe --witnesses", and no later drill`)
		case link.Sleep(ctx, noticeInterval) != nil:
			return n, fmt.Errorf("the observer's word on where the run lies did not come: %w", errors.Join(err, ctx.Err()))
		}
	}
}

// finish reads to the end of the run, unless neither it nor its replica gets anywhere for leastGrace.
// A replica that returned late may need longer than that to catch up, and serves no reads until then.
func (f *follower) finish(ctx context.Context) record.Replica {
	if f.through.Load() < f.o.end {
		during(ctx, f.run, func(ctx context.Context) { awaitStandstill(ctx, leastGrace, f.reach) })
	}
	result := f.close()
	if s := f.o.status.status(result.Index); result.Through < f.o.end {
		result.Stopped = fmt.Sprintf("its witness stopped at commit %d, when the replica was %s at commit %d", result.Through, s.Status, s.Commit)
	}
	return result
}

// reach grows while the follower reads, or its replica applies what the run wrote.
func (f *follower) reach() uint64 {
	return f.through.Load() + min(f.o.status.status(f.result.Index).Commit, f.o.end)
}

// awaitStandstill returns when a count has reached no new height for a whole period.
func awaitStandstill(ctx context.Context, period time.Duration, count func() uint64) {
	for highest := count(); link.Sleep(ctx, period) == nil; {
		now := count()
		if now <= highest {
			return
		}
		highest = now
	}
}
