// Package edges adds edges to a cluster and removes them. The cluster's directory gives out their
// ids, so operators with different folders never choose the same. A folder's cluster.toml is a copy
// of the list, from which a new, upgraded or restored cluster learns the edges that it lacks.
package edges

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// Known returns a cluster's file with the edges that other operators have added, and without those that they have removed.
// An edge that the file lists keeps the addresses which it has there.
func Known(c config.Cluster, d admin.Directory) config.Cluster {
	edges := d.Edges()
	for _, id := range slices.Sorted(maps.Keys(edges)) {
		e := edges[id]
		c.NextEdgeID = max(c.UnusedEdgeID(), id+1)
		switch {
		case e.Removed:
			c = c.WithoutEdge(id)
		case e.Addresses != nil && c.EdgePlace(id) < 0 && !slices.Contains(c.RemovedEdges, id):
			e.Addresses.Name = pki.EdgeName(id)
			c.Edges = append(slices.Clip(c.Edges), *e.Addresses)
		}
	}
	return c
}

// A List changes the edges of one cluster. The caller holds its folder's lock.
type List struct {
	Cluster config.Cluster // as the last change left it
	Groups  admin.Groups

	seen uint64 // the first group had committed this much when its directory was last read
}

// Added is the result of Add.
type Added struct {
	Place int // in Cluster.Edges
	// Unconfirmed says that no replica answered, or the cluster has no directory yet, so the id is one that only this folder has never seen.
	Unconfirmed bool
}

// If the cluster cannot give out an id, Add skips a random number of them, since another copy of the folder may be doing the same.
const leastLeap, mostLeap = 10_000, 1_000_000

// Add gives a new edge an id and the first free addresses on a host, and makes its folder.
func (l *List) Add(ctx context.Context, host string, basePort int) (added Added, err error) {
	authority, err := l.Cluster.Authority()
	if err != nil {
		return added, err
	}
	addresses := l.Cluster.NextEdge(host, basePort)
	running, err := l.running(ctx)
	if running && err == nil && folders.AwaitsPromotion(l.Cluster) {
		return added, errors.New("no edge was added: this standby has been promoted from another copy of its folder, so use that one")
	}
	if running && err == nil {
		addresses, err = l.reserve(ctx, host, basePort)
	} else if !folders.IsUnstarted(l.Cluster) {
		addresses.Name = pki.EdgeName(l.Cluster.UnusedEdgeID() + leastLeap + mathrand.IntN(mostLeap-leastLeap))
	}
	if err != nil {
		return added, fmt.Errorf("no edge was added: %w", err)
	}
	added.Place, err = folders.AddEdge(&l.Cluster, authority, addresses)
	added.Unconfirmed = l.seen == 0
	if err == nil {
		err = l.dropIntent()
	}
	return added, err
}

// running reports whether any replica answers. None does before a cluster's first start.
func (l *List) running(ctx context.Context) (bool, error) {
	answers, err := admin.AskGroups(l.Groups, func(c *admin.Client) (bool, error) {
		overview := c.Glance(ctx)
		return slices.ContainsFunc(overview.Replicas, func(r admin.Replica) bool { return r.Error == "" }), overview.Refusal()
	})
	return slices.Contains(answers, true), err
}

// reserve has the first group give out the next id. It asks again if another operator has just got that one.
func (l *List) reserve(ctx context.Context, host string, basePort int) (config.EdgeAddresses, error) {
	var refusal error
	for tried := -1; ; {
		if err := l.exchange(ctx); err != nil {
			return config.EdgeAddresses{}, err
		}
		if reserved, found := l.resumeIntent(host); found {
			return reserved, nil
		}
		id, addresses := l.Cluster.UnusedEdgeID(), l.Cluster.NextEdge(host, basePort)
		if id == tried {
			return addresses, refusal
		}
		addresses.Name, tried = pki.EdgeName(id), id
		if _, err := l.Cluster.WithEdge(addresses); err != nil {
			return addresses, err
		}
		if err := l.saveIntent(addresses); err != nil {
			return addresses, err
		}
		if _, refusal = l.decide(ctx, admin.DirectoryChange{AddEdge: &admin.Edge{ID: id, Addresses: &addresses, Request: rand.Text()}}); !errors.Is(refusal, admin.ErrInvalid) {
			return addresses, refusal
		}
		if err := l.dropIntent(); err != nil {
			return addresses, err
		}
	}
}

func (l *List) decide(ctx context.Context, change admin.DirectoryChange) (admin.Changed, error) {
	return l.Groups[0].Commit(ctx, admin.Change{Directory: &change})
}

// exchange tells the directory of the edges that only the folder knows of, and the reverse.
func (l *List) exchange(ctx context.Context) error {
	d, err := l.Groups[0].Directory(ctx)
	if err != nil {
		return err
	}
	// A file of an earlier release can have lost its last edge by hand, and with it every trace of that id.
	for _, id := range d.Linked {
		if id >= l.Cluster.UnusedEdgeID() {
			l.Cluster.NextEdgeID = id + 1
		}
	}
	for _, change := range lacking(d, l.Cluster) {
		if _, err := l.decide(ctx, change); err != nil && !errors.Is(err, admin.ErrInvalid) { // or another operator was first
			return err
		}
	}
	primary, err := l.Groups[0].Primary(ctx)
	if err != nil {
		return err
	}
	l.seen = primary.Commit
	d, err = l.Groups[0].Directory(ctx)
	l.Cluster = Known(l.Cluster, d)
	return err
}

// lacking returns the changes that would give a directory all that a cluster's file knows.
func lacking(d admin.Directory, c config.Cluster) (changes []admin.DirectoryChange) {
	has := d.Edges()
	add := func(id int, addresses *config.EdgeAddresses) {
		if _, found := has[id]; !found {
			has[id] = admin.Edge{}
			changes = append(changes, admin.DirectoryChange{AddEdge: &admin.Edge{ID: id, Addresses: addresses}})
		}
	}
	for _, id := range c.RemovedEdges {
		if !has[id].Removed {
			has[id] = admin.Edge{Removed: true}
			changes = append(changes, admin.DirectoryChange{RemoveEdge: &id})
		}
	}
	for place := range c.Edges {
		add(c.EdgeID(place), &c.Edges[place])
	}
	add(c.UnusedEdgeID()-1, nil)
	return changes
}

// CheckRemovable refuses an id that was never given out, and that of the cluster's last edge.
func CheckRemovable(c config.Cluster, id int) error {
	switch {
	case id >= c.UnusedEdgeID():
		return fmt.Errorf("there is no edge %d; \"harrowgate status\" lists them", id)
	case len(c.WithoutEdge(id).Edges) == 0:
		return fmt.Errorf("%s is the cluster's only edge; add another first", pki.EdgeName(id))
	}
	return nil
}

// Remove retires an edge: every group refuses all its certificates from then on. It may be repeated.
func (l *List) Remove(ctx context.Context, id int) error {
	err := l.exchange(ctx)
	if err == nil {
		err = CheckRemovable(l.Cluster, id)
	}
	if err != nil {
		return fmt.Errorf("no edge was removed: %w", err)
	}
	if _, err := l.Groups[0].Commit(ctx, admin.Change{Directory: &admin.DirectoryChange{RemoveEdge: &id}, Since: l.seen}); err != nil {
		return fmt.Errorf("%w; it is safe to run this again", err)
	}
	l.Cluster = l.Cluster.WithoutEdge(id)
	// With this in the folder's record, a cluster that is salvaged from an older copy refuses the edge too.
	shutOut := []registry.Revocation{{Name: pki.EdgeName(id), IssuedBefore: uint64(time.Now().UnixNano())}}
	return errors.Join(l.Cluster.Save(), registry.Of(l.Cluster).RecordRevocations(registry.RevocationApplied, shutOut), l.shutOutEverywhere(ctx))
}

// shutOutEverywhere returns once each group enforces the first group's removals, even after a power cut.
func (l *List) shutOutEverywhere(ctx context.Context) error {
	d, err := l.Groups[0].Directory(ctx)
	if err == nil {
		_, err = admin.AskGroups(l.Groups, func(c *admin.Client) (struct{}, error) {
			if _, err := c.Adopt(ctx, d.Facts); err != nil {
				return struct{}{}, err
			}
			primary, err := c.Primary(ctx)
			if err == nil {
				err = c.AwaitRevocationsSaved(ctx, primary.Commit)
			}
			return struct{}{}, err
		})
	}
	if err != nil {
		return fmt.Errorf("%w; the edge is removed, and a group that lacks that gets it from the others when it is back", err)
	}
	return nil
}
