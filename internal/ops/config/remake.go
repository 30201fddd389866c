package config

import (
	"crypto/rand"
	"errors"
	"os"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
)

// RemakeGroup gives one of several groups a new history, and its replicas new certificates
// and data, so that nothing of the old one can join it. fill makes the data folders in a
// scratch folder. Until it has succeeded nothing changes, and the old data is then set aside.
func (c *Cluster) RemakeGroup(group int, fill func(next Cluster) error) (err error) {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	next := *c
	next.Groups = slices.Clone(c.Groups)
	rand.Read(next.Groups[group][:])
	scratch := next
	if scratch.Dir, err = os.MkdirTemp(c.Dir, "salvaging-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch.Dir)) }()
	first, end := c.Place(group, 0), c.Place(group+1, 0)
	for place := first; place < end; place++ {
		if err := vfs.MakeDir(scratch.DataDir(place)); err != nil {
			return err
		}
	}
	if err := fill(scratch); err != nil {
		return err
	}
	for place := first; place < end; place++ {
		if err := c.emptyData(place); err != nil {
			return err
		}
	}
	for place := first; place < end; place++ {
		_, err := next.Renew(authority, c.ReplicaName(place))
		err = errors.Join(err, next.replica(place).Save(), os.RemoveAll(c.DataDir(place)),
			os.Rename(scratch.DataDir(place), c.DataDir(place)), vfs.OS(c.ReplicaDir(place)).SyncDir())
		if err != nil {
			return err
		}
	}
	if err := errors.Join(next.spreadAddresses(), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}
