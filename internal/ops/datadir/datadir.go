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
func Format(c config.Cluster, index int) error {
	return store.Format(vfs.OS(c.DataDir(index)), store.Identity{Cluster: c.ID, Replica: index, Replicas: len(c.Replicas)})
}

// FormatAll formats every replica's. It is what [config.Create] usually takes.
func FormatAll(c config.Cluster) (err error) {
	for i := range c.Replicas {
		err = errors.Join(err, Format(c, i))
	}
	return err
}
