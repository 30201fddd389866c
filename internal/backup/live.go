package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/moving"
)

var errNoGroup = errors.New("no node that answers knows where the group is")

// A finder finds the replicas that serve a cluster now.
type finder struct {
	dir string // the operator's folder
	id  config.ID
	// copied, once it is set, returns the backup's catalog, or nil.
	copied func() *catalog.Catalog
	asked  atomic.Int64 // how often primary and volumes have

	mu       sync.Mutex
	answered *config.Cluster // as it was when a group last answered
}

// find starts from the operator's folder, which may have changed. Every second try starts instead
// from where the replicas last answered, since the folder may list only hosts that the cluster has left.
func (f *finder) find(ctx context.Context, try int, answered *config.Cluster) (config.Cluster, admin.Groups, error) {
	f.mu.Lock()
	answered = cmp.Or(answered, f.answered)
	f.mu.Unlock()
	cluster, err := config.LoadCluster(f.dir)
	if err == nil && cluster.ID != f.id {
		err = fmt.Errorf("%s is now the folder of another cluster", f.dir)
	}
	if err != nil {
		return cluster, nil, err
	}
	if answered != nil && try%2 == 1 {
		cluster = *answered
	}
	cluster = admin.Serving(ctx, cluster)
	if later := f.withCopiedHistories(cluster); !slices.Equal(later.Histories(), cluster.Histories()) {
		cluster = admin.Serving(ctx, later)
	}
	groups, err := admin.OpenGroups(cluster)
	return cluster, groups, err
}

// latestHistory returns a group's history, unless the backup has copied a later one. A salvage has then replaced it,
// and to copy it again would make its end the newest time, without anything that was written since.
func (f *finder) latestHistory(group int, history config.ID) config.ID {
	if f.copied == nil || f.copied() == nil {
		return history
	}
	for _, chain := range f.copied().Chains {
		if chain.Group == group && config.ID(chain.History).Follows(history) {
			history = chain.History
		}
	}
	return history
}

func (f *finder) withCopiedHistories(c config.Cluster) config.Cluster {
	for group, history := range c.Groups {
		if latest := f.latestHistory(group, history); latest != history {
			c = c.WithHistory(group, latest)
		}
	}
	return c
}

func (f *finder) format(ctx context.Context) (wire.Format, error) {
	primary, err := f.primary(ctx)
	return wire.Format(primary.Format), err
}

// isArchive implements Settings.IsArchive.
func (f *finder) isArchive(ctx context.Context, url string) (bool, error) {
	primary, err := f.primary(ctx)
	stores := append([]string{primary.Retention.Archive}, cmp.Or(primary.Archive, new(admin.Archive)).Stores...)
	return slices.ContainsFunc(stores, func(store string) bool { return archived.SameStore(store, url) }), err
}

// volumes implements Settings.Volumes.
func (f *finder) volumes(ctx context.Context, group int) (archived.List, wire.Commit, error) {
	_, groups, err := f.find(ctx, int(f.asked.Add(1)-1), nil)
	if err != nil {
		return archived.List{}, 0, err
	}
	defer groups.Close()
	if group >= len(groups) {
		return archived.List{}, 0, errNoGroup
	}
	ctx, cancel := context.WithTimeout(ctx, groups[group].Timeout)
	defer cancel()
	return groups[group].Volumes(ctx)
}

// primary returns the status of the first that any group has.
func (f *finder) primary(ctx context.Context) (admin.Status, error) {
	_, groups, err := f.find(ctx, int(f.asked.Add(1)-1), nil)
	if err != nil {
		return admin.Status{}, err
	}
	defer groups.Close()
	for _, group := range groups {
		looking, cancel := context.WithTimeout(ctx, group.Timeout)
		primary, failure := group.Primary(looking)
		if cancel(); failure == nil {
			return primary, nil
		}
		err = cmp.Or(err, failure)
	}
	return admin.Status{}, err
}

func (f *finder) remember(answered *config.Cluster) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answered = answered
}

// A liveGroup is the Source of a running cluster. After any failure it looks for the group's replicas again.
type liveGroup struct {
	finder   *finder
	index    int
	tries    int
	cluster  config.Cluster
	answered *config.Cluster // as it was when this group last answered
	client   *admin.Client
	// takesCopied says that the last answer was of a later release than 0.5.0, which refuses a report with that field.
	takesCopied bool
}

func (g *liveGroup) Pulse(ctx context.Context, query admin.PulseQuery) (admin.Pulse, [16]byte, error) {
	if g.client == nil {
		cluster, groups, err := g.finder.find(ctx, g.tries, g.answered)
		if g.tries++; err == nil && g.index >= len(groups) {
			err = errNoGroup
		}
		if err != nil {
			return admin.Pulse{}, [16]byte{}, err
		}
		g.cluster, g.client = cluster, groups[g.index]
	}
	if query.Report != nil && !g.takesCopied {
		query.Report = new(*query.Report)
		query.Report.Copied = 0
	}
	pulse, err := g.client.Pulse(ctx, query)
	g.takesCopied = pulse.History != config.ID{}
	history := cmp.Or(pulse.History, g.cluster.History(g.index))
	if latest := g.finder.latestHistory(g.index, history); err == nil && latest != history {
		pulse, err = admin.Pulse{}, salvaged.ReplacedError{Group: g.index, History: history, By: latest}
	}
	if err != nil {
		g.client.Close()
		g.client = nil
	} else {
		g.answered, g.tries = new(g.cluster), 0
		g.finder.remember(g.answered)
	}
	return pulse, history, err
}

func (g *liveGroup) Tap() Tap {
	return moving.NewTap(g.cluster.SizeOf(g.index), copyRate, g.client.DialTap)
}
