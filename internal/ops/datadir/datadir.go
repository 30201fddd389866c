// Package datadir formats the data folders of a new cluster. Only a formatted
// folder can start a cluster: an empty one may be a disk that was lost.
package datadir

import (
	"errors"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/store"
)

// Format formats the data folder of one replica.
func Format(c config.Cluster, place int) error {
	return store.Format(vfs.OS(c.DataDir(place)), Identity(c, place))
}

// Identity returns what a replica's data folder says of itself.
func Identity(c config.Cluster, place int) store.Identity {
	group, index := c.Seat(place)
	return store.Identity{Cluster: c.History(group.Index), Replica: index, Replicas: c.SizeOf(group.Index)}
}

// FormatAll formats every replica's. It is what [config.Create] usually takes.
func FormatAll(c config.Cluster) (err error) {
	for i := range c.Replicas {
		err = errors.Join(err, Format(c, i))
	}
	return err
}
