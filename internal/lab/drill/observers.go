package drill

import (
	"context"
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/lab/drill/observe"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// AllGroups has one process watch every replication group.
const AllGroups = -1

// observers watch some of a cluster's replication groups, one each. The logs have nothing in
// common, so each is read and audited as a cluster of one group is.
type observers []*observe.Observer

func newObservers(ctx context.Context, p *Plan, cluster config.Cluster, only int) (all observers, err error) {
	if only < AllGroups || only >= cluster.GroupCount() {
		return nil, fmt.Errorf("there is no group %d; they are 0 to %d", only, cluster.GroupCount()-1)
	}
	for _, prefix := range p.commands() {
		if cluster.GroupCount() > 1 && !cluster.IsCommand(prefix) {
			return nil, fmt.Errorf("the scenario has listeners on %q, so the cluster must be made with --commands %[1]s", prefix)
		}
	}
	last := p.lastMap(cluster)
	for group := range last.Count() {
		if only != AllGroups && only != group {
			continue
		}
		o, err := observe.New(ctx, p.Scenario, cluster, wire.Ownership{Map: last, Group: group})
		if err != nil {
			all.close()
			return nil, err
		}
		all = append(all, o)
	}
	return all, nil
}

// commands returns the prefixes that have listeners.
func (p *Plan) commands() (prefixes []string) {
	for _, l := range p.Listeners {
		prefixes = append(prefixes, p.Groups[l.Source].Prefix())
	}
	if len(p.Orders) > 0 {
		prefixes = append(prefixes, scenario.OrderPrefix)
	}
	return prefixes
}

func (all observers) close() {
	for _, o := range all {
		o.Close()
	}
}

// progress has all the records, the fullest table and the first group's primary.
func (all observers) progress() observe.Progress {
	total := all[0].Progress()
	for _, o := range all[1:] {
		p := o.Progress()
		total.Records, total.Sessions = total.Records+p.Records, max(total.Sessions, p.Sessions)
	}
	return total
}

// finish ends them all at once, and puts their results in a record.
func (all observers) finish(r *record.Record, one func(i int, o *observe.Observer) *record.Observer) {
	results := make([]*record.Observer, len(all))
	var wg sync.WaitGroup
	for i, o := range all {
		wg.Go(func() { results[i] = one(i, o) })
	}
	wg.Wait()
	r.Observer, r.Others = results[0], results[1:]
	r.Observer.CPU, r.Observer.PeakBytes = cpuTime(), peakMemory()
}
