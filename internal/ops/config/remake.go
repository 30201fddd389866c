package config

import (
	"bytes"
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
)

// lineageBytes is how much of a group's id all of its histories share. A salvage draws the rest anew.
const lineageBytes = 8

// SameGroup reports whether two ids are of histories of one group.
func SameGroup(a, b ID) bool { return bytes.Equal(a[:lineageBytes], b[:lineageBytes]) }

// RemakeGroup gives one of several groups a new history, and its replicas new certificates
// and data, so that nothing of the old one can join it. fill makes the data folders in a
// scratch folder. Until it has succeeded nothing changes, and the old data is then set aside.
// The caller holds the folder's lock.
func (c *Cluster) RemakeGroup(group int, fill func(next Cluster) error) (err error) {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	key, err := c.ticketKey()
	if err != nil {
		return err
	}
	next := *c
	next.Groups = slices.Clone(c.Groups)
	rand.Read(next.Groups[group][lineageBytes:])
	first, end := c.Place(group, 0), c.Place(group+1, 0)
	next.Former, next.MovedAt = maps.Clone(c.Former), maps.Clone(c.MovedAt)
	for place := first; place < end; place++ { // the new history knows of no move
		delete(next.Former, c.ReplicaName(place))
		delete(next.MovedAt, c.ReplicaName(place))
	}
	scratch := next
	scratch.Dir = filepath.Join(c.Dir, "salvaging")
	if err := os.RemoveAll(scratch.Dir); err != nil { // of a run that was killed
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch.Dir)) }()
	for place := first; place < end; place++ {
		if err := errors.Join(c.checkStopped(place), vfs.MakeDir(scratch.DataDir(place))); err != nil {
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
		if err := errors.Join(os.RemoveAll(c.DataDir(place)), os.Rename(scratch.DataDir(place), c.DataDir(place))); err != nil {
			return err
		}
		if _, err := next.Renew(authority, c.ReplicaName(place)); err != nil {
			return err
		}
		if err := next.replica(place).Save(); err != nil {
			return err
		}
	}
	if err := errors.Join(next.restoreEdges(key), next.spreadAddresses(), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}

// restoreEdges writes the node.toml of each edge that has none here, as in a folder from a backup.
func (c Cluster) restoreEdges(key TicketKey) error {
	for i := range c.Edges {
		if _, err := os.Stat(filepath.Join(c.EdgeDir(i), NodeFile)); !errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := errors.Join(vfs.MakeDir(c.EdgeDir(i)), c.edge(i, key).Save()); err != nil {
			return err
		}
	}
	return nil
}
