package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/drill/fleet"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// splits returns the events at which groups are split, in order.
func (p *Plan) splits() []scenario.Event {
	events := slices.DeleteFunc(p.clusterEvents(), func(e scenario.Event) bool { return e.Action != scenario.Split })
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.At.Lo, b.At.Lo) })
	return events
}

func (p *Plan) checkSplits() error {
	switch {
	case len(p.splits()) == 0:
	case slices.ContainsFunc(p.clusterEvents(), func(e scenario.Event) bool {
		return e.At.Lo >= p.splits()[0].At.Lo && slices.Contains([]scenario.Action{scenario.Partition, scenario.Deafen, scenario.Wipe}, e.Action)
	}):
		return errors.New("no partition, deafen or wipe may begin after a split")
	case p.Warm:
		return errors.New("a warm run cannot have a split")
	case slices.ContainsFunc(p.Listeners, func(l scenario.Listeners) bool { return l.Gateways < 0 }):
		return errors.New("in a run with a split, all listeners must be gateways")
	}
	return nil
}

// holdCommands tells the cluster which gateways follow commands, as issuing their certificates would, if a split will leave
// the first group to commands alone. That group then knows of the fleet, whose size sets its limit on topics, only by those holds.
func (r *runner) holdCommands(ctx context.Context) error {
	if !slices.ContainsFunc(r.splits(), func(e scenario.Event) bool { return e.All }) {
		return nil
	}
	return r.own.Groups[0].Hold(ctx, fleet.Followers(r.Scenario, r.lastMap(r.cluster).Count()))
}

// lastMap returns which group will own each gateway at the end of the run. The splits that are yet to come have no commit numbers.
func (p *Plan) lastMap(cluster config.Cluster) *wire.Map {
	m := cluster.Map()
	for _, e := range p.splits() {
		for _, parent := range parentsOf(&e, m) {
			m = m.With(wire.GroupSplit{Parent: parent, All: e.All})
		}
	}
	return m
}

// parentsOf returns the groups that an event splits.
func parentsOf(e *scenario.Event, m *wire.Map) (parents []int) {
	for group := range m.Count() {
		if !m.Emptied(group) && (group == 0 || !e.All) {
			parents = append(parents, group)
		}
	}
	return parents
}

// A gang is the saboteurs of all the groups that there are so far, and performs the splits.
type gang struct {
	*runner
	watching  observers
	start     time.Time
	working   *errgroup.Group
	saboteurs []*saboteur // by group
	owners    *wire.Map
}

// run starts the saboteurs, and then splits. The caller waits for g.working.
func (g *gang) run(ctx context.Context) error {
	for group, client := range g.own.Groups {
		g.enlist(ctx, g.own.Group(group), client, 0)
	}
	g.owners = g.own.Config.Map()
	for _, e := range g.splits() {
		if err := g.saboteurs[0].until(ctx, e.At.Lo); err != nil {
			return err
		}
		for _, parent := range parentsOf(&e, g.owners) {
			if err := g.split(ctx, g.saboteurs[parent], &e); err != nil {
				return fmt.Errorf("split of group %d at %g s: %w", parent, e.At.Lo, err)
			}
		}
	}
	return nil
}

// enlist starts the next group's saboteur, for the events from a time on.
func (g *gang) enlist(ctx context.Context, replicas []*local.Replica, client *admin.Client, from float64) {
	group := len(g.saboteurs)
	s := newSaboteur(g.Plan, g.own, group, g.start, func() int { return g.watching[group].Progress().Primary })
	s.archive = g.archive
	s.aimAt(replicas)
	s.admin.Store(client)
	g.saboteurs = append(g.saboteurs, s)
	s.first, s.resized = g.saboteurs[0], func(client *admin.Client, size int) {
		for _, o := range g.watching {
			if o.Watches() == group {
				o.Resized(client, size)
			}
		}
	}
	g.working.Go(func() error { return s.run(ctx, from) })
}

// split returns once the new group serves.
func (g *gang) split(ctx context.Context, parent *saboteur, e *scenario.Event) error {
	limited, cancel := context.WithTimeout(ctx, resizeTimeout)
	defer cancel()
	began, child := g.now(), len(g.saboteurs)
	replicas, cluster, err := g.own.Split(limited, parent.group, e.All, parent.starter(limited, e))
	if err != nil {
		return err
	}
	g.owners = cluster.Map()
	parent.aiming.Lock()
	parent.faults = append(parent.faults, record.Fault{At: began, Until: g.now(), What: fmt.Sprintf("split group %d from group %d", child, parent.group)})
	parent.aiming.Unlock()
	clients, err := admin.OpenGroups(cluster)
	if err != nil {
		return err
	}
	g.enlist(ctx, replicas, clients[child], g.now())
	for _, o := range g.watching {
		if err := o.FollowSplit(ctx, cluster.Map(), clients[child], len(replicas)); err != nil {
			return err
		}
	}
	return g.saboteurs[child].strikeFirstPrimary(ctx, g.working, e)
}

func (g *gang) now() float64 { return time.Since(g.start).Round(time.Millisecond).Seconds() }
