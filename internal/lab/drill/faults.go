package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
)

// primaryTimeout is how long a selector waits to hear who leads, before it takes the most recent primary.
const primaryTimeout = 100 * time.Millisecond

// fault describes an event as it is scheduled.
func (p *Plan) fault(e *scenario.Event, target string) record.Fault {
	return record.Fault{
		At: e.At.Lo, Until: min(e.At.Lo+e.Age+e.Length.Lo, p.Duration),
		What: fmt.Sprintf("%s %s", e.Action, target), Forever: math.IsInf(e.Length.Lo, 1),
	}
}

// needsInjection reports whether any event takes more than signals and file copies.
func (p *Plan) needsInjection() bool {
	return slices.ContainsFunc(p.clusterEvents(), func(e scenario.Event) bool {
		return slices.Contains([]scenario.Action{scenario.PowerLoss, scenario.Partition, scenario.Deafen, scenario.Cap, scenario.SlowDisk}, cmp.Or(e.Meanwhile, e.Action))
	})
}

// saboteur performs a plan's events on one replication group of a local cluster. That of the first has the edges too.
type saboteur struct {
	plan    *Plan
	cluster *local.Cluster
	archive *archive // nil if it has none
	group   int
	start   time.Time
	victims map[scenario.TargetKind][]*victim
	first   *saboteur                // that of the first group, whose primary names a site
	recent  func() int               // the most recent primary that the observer has seen
	resized func(*admin.Client, int) // tells the observer
	admin   atomic.Pointer[admin.Client]

	mu        sync.Mutex
	primaries map[float64]int // by the time of the events that asked

	aiming sync.Mutex // guards victims and what follows
	faults []record.Fault
	gone   []int // replicas under an action that is never undone
	lost   int   // how many have ever been, counting those that are rebuilt since
}

func newSaboteur(p *Plan, cluster *local.Cluster, group int, start time.Time, recent func() int) *saboteur {
	s := &saboteur{plan: p, cluster: cluster, group: group, start: start, recent: recent, primaries: map[float64]int{}, victims: map[scenario.TargetKind][]*victim{}}
	for _, n := range cluster.Edges {
		s.victims[scenario.OnEdges] = append(s.victims[scenario.OnEdges], &victim{node: n})
	}
	return s
}

// until waits for a time of the run, or for the end of its duration if that is sooner.
func (s *saboteur) until(ctx context.Context, t float64) error {
	return link.Sleep(ctx, scenario.Seconds(min(t, s.plan.Duration))-time.Since(s.start))
}

// run returns when every event from a time on has been performed and undone. It leaves the splits to its gang.
func (s *saboteur) run(ctx context.Context, from float64) error {
	events := slices.DeleteFunc(s.plan.clusterEvents(), func(e scenario.Event) bool {
		return (e.On == scenario.OnEdges || e.On == scenario.OnArchive) && s.group > 0 || e.Action == scenario.Split || e.At.Lo < from
	})
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.At.Lo, b.At.Lo) })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for i := range events {
			e := &events[i]
			if err := s.until(ctx, e.At.Lo); err != nil {
				return err
			}
			if e.Action == scenario.Resize {
				group.Go(func() error { return s.resize(ctx, group, e) })
			} else if err := s.beginAll(ctx, group, e); err != nil {
				return fmt.Errorf("%s at %g s: %w", e.Action, e.At.Lo, err)
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *saboteur) beginAll(ctx context.Context, group *errgroup.Group, e *scenario.Event) error {
	s.aiming.Lock()
	defer s.aiming.Unlock()
	if e.On == scenario.OnArchive {
		return s.strikeArchive(ctx, group, e)
	}
	primary := s.primaryAt(ctx, e.At.Lo)
	for _, part := range s.partsOf(ctx, e) {
		if err := s.begin(ctx, group, part, primary); err != nil {
			return err
		}
	}
	return nil
}

// partsOf returns the event itself, or for one on a site what it does to this saboteur's nodes.
func (s *saboteur) partsOf(ctx context.Context, e *scenario.Event) (parts []*scenario.Event) {
	if e.On != scenario.OnSite {
		return []*scenario.Event{e}
	}
	replicas, edges := s.plan.AtSite(e, s.first.primaryAt(ctx, e.At.Lo), len(s.victims[scenario.OnReplicas]), len(s.victims[scenario.OnEdges]))
	if len(replicas.Selectors) > 0 {
		parts = append(parts, &replicas)
	}
	if len(edges.Selectors) > 0 && s.group == 0 {
		parts = append(parts, &edges)
	}
	return parts
}

// primaryAt asks who leads once for all the events of one time, before any of them has begun.
func (s *saboteur) primaryAt(ctx context.Context, at float64) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, asked := s.primaries[at]; !asked {
		ctx, cancel := context.WithTimeout(ctx, primaryTimeout)
		defer cancel()
		if primary, err := s.admin.Load().Primary(ctx); err == nil {
			s.primaries[at] = primary.Index
		} else {
			s.primaries[at] = s.recent()
		}
	}
	return s.primaries[at]
}

func (s *saboteur) begin(ctx context.Context, group *errgroup.Group, e *scenario.Event, primary int) error {
	victims := s.victims[e.On]
	busy := make([]bool, len(victims))
	for i, v := range victims {
		busy[i] = v.actions.Load() > 0
	}
	targets, err := e.Resolve(primary, busy)
	if err != nil {
		return err
	}
	var names []string
	for _, i := range targets {
		victims[i].actions.Add(1)
		name := fmt.Sprintf("%s %d", e.On, i)
		if e.On == scenario.OnReplicas && i == primary {
			name += " (the primary)"
		}
		names = append(names, name)
	}
	fault := s.plan.fault(e, strings.Join(names, ", "))
	if e.On == scenario.OnReplicas && len(s.cluster.Groups)+len(s.plan.splits()) > 1 {
		fault.What += fmt.Sprint(" in group ", s.group)
	}
	fault.At = s.now()
	s.faults = append(s.faults, fault)
	if slowed := e.Action == scenario.Slow || e.Rate+e.StreamRate > 0; fault.Forever && e.On == scenario.OnReplicas && !slowed {
		s.gone = append(s.gone, targets...)
		for _, i := range targets {
			if s.lost++; s.lost <= s.plan.Spares {
				group.Go(func() error { return s.awaitRebuild(ctx, i) })
			}
		}
	}
	group.Go(func() error {
		if err := s.perform(ctx, e, victims, targets); err != nil {
			return fmt.Errorf("%s: %w", fault.What, err)
		}
		return nil
	})
	return nil
}

func (s *saboteur) perform(ctx context.Context, e *scenario.Event, victims []*victim, targets []int) error {
	if e.Action == scenario.Partition || e.Action == scenario.Deafen {
		cut := s.cluster.Partition
		if e.Action == scenario.Deafen {
			cut = s.cluster.Deafen
		}
		var places []int
		for _, i := range targets {
			places = append(places, s.cluster.Config.Place(s.group, i))
		}
		heal, err := cut(places...)
		if err != nil {
			return err
		}
		return s.undo(ctx, e, victims, e.At.Lo, targets, heal)
	}
	errs := make([]error, len(targets))
	var wg sync.WaitGroup
	for n, i := range targets {
		wg.Go(func() { errs[n] = s.strike(ctx, e, victims, i) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

// strike performs an action on one process.
func (s *saboteur) strike(ctx context.Context, e *scenario.Event, victims []*victim, i int) error {
	v, from := victims[i], e.At.Lo
	undo := func() error { return v.bringBack(ctx) }
	var err error
	switch e.Action {
	case scenario.Pause:
		err, undo = v.pause(1), func() error { return v.pause(-1) }
	case scenario.Slow:
		stop := v.node.SlowEvery(scenario.Seconds(e.Period), e.Factor)
		undo = func() error { stop(); return nil }
	case scenario.Cap:
		err, undo = v.node.Cap(e.Rate, e.StreamRate), func() error { return v.node.Cap(0, 0) }
	case scenario.SlowDisk:
		err, undo = v.replica.SlowDisk(e.Rate), func() error { return v.replica.SlowDisk(0) }
	case scenario.PowerLoss:
		err = v.cutPower()
	case scenario.Restart:
		err = v.takeDown(v.node.Stop, nil)
		from = time.Since(s.start).Seconds()
	case scenario.Wipe:
		err = v.takeDown(v.node.Kill, v.replica.Replace)
	case scenario.OldDisk:
		from += e.Age
		err = s.rollBack(ctx, v, from)
	default:
		err = v.takeDown(v.node.Kill, nil)
	}
	if err != nil {
		return err
	}
	return s.undo(ctx, e, victims, from, []int{i}, undo)
}

func (s *saboteur) rollBack(ctx context.Context, v *victim, killAt float64) error {
	old, err := v.replica.CopyDisk()
	if err != nil {
		return err
	}
	if err := s.until(ctx, killAt); err != nil {
		return err
	}
	return v.takeDown(v.node.Kill, func(context.Context) error {
		if err := v.replica.RestoreDisk(old); err != nil {
			return err
		}
		return v.node.Start()
	})
}

// undo ends an action once its length has passed, unless that is infinite.
func (s *saboteur) undo(ctx context.Context, e *scenario.Event, victims []*victim, from float64, targets []int, undo func() error) error {
	if math.IsInf(e.Length.Lo, 1) {
		return nil
	}
	if err := s.until(ctx, from+e.Length.Lo); err != nil {
		return err
	}
	for _, i := range targets {
		victims[i].actions.Add(-1)
	}
	return undo()
}
