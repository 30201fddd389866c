package spares

import (
	"cmp"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/replica/healing"
)

// Known returns a cluster's file with the spares that a directory has free, so that no new replica gets their ports. An empty directory changes nothing.
func Known(c config.Cluster, d admin.Directory) config.Cluster {
	if all := d.Healing(c.ID).Spares; len(all) > 0 {
		c.Spares = addressesOf(all, healing.Spare.Available)
	}
	return c
}

// file saves in a cluster's file every spare that may have a replica now or later. A command finds a group there if none of the file's replicas is left.
func (p *Pool) file() error {
	filed, err := config.LoadCluster(p.cluster.Dir) // without what the nodes have told since
	if err != nil {
		return err
	}
	filed.Spares = addressesOf(p.Spares, func(s healing.Spare) bool { return !s.Removed })
	return filed.Save()
}

func addressesOf(all []healing.Spare, wanted func(healing.Spare) bool) (addresses []config.ReplicaAddresses) {
	for _, s := range all {
		if wanted(s) {
			addresses = append(addresses, config.ReplicaAddresses{Peer: s.Peer, Link: s.Link, Admin: s.Admin})
		}
	}
	return addresses
}

// WithSeats returns a cluster's file with the rebuilds that a directory has, for when no replica can tell of them.
// It leaves a replica that the file does not have on the host that was lost, since an operator has then given it another.
func WithSeats(c config.Cluster, d admin.Directory) config.Cluster {
	facts := d.Healing(c.ID)
	seated := slices.DeleteFunc(facts.Spares, func(s healing.Spare) bool { return s.Seated == nil })
	slices.SortFunc(seated, func(a, b healing.Spare) int { return cmp.Compare(a.Seated.Since, b.Seated.Since) })
	for _, s := range seated {
		for place, r := range c.Replicas {
			group, index := c.Seat(place)
			own := healing.Key{Replica: c.ReplicaName(place), Group: group.Index, History: c.History(group.Index).String(), Lineup: c.Resized.Of(group.Index).Lineup, Since: s.Seated.Since}
			if *s.Seated == own && strings.EqualFold(config.Host(r.Peer), s.From) {
				move := config.Residence{Since: own.Since, Peer: s.Peer, Link: s.Link, Admin: s.Admin}
				c, _ = layout.WithRecordedSites(c.WithMoves(group.Index, append(make([]config.Residence, index), move)), facts.Sites) // the file's sites stand
			}
		}
	}
	return c
}
