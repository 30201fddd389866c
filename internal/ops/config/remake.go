package config

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// lineageBytes is how much of a group's id all of its histories share. Each salvage adds to the rest, as a number.
const lineageBytes = 8

// SameGroup reports whether two ids are of histories of one group.
func SameGroup(a, b ID) bool { return bytes.Equal(a[:lineageBytes], b[:lineageBytes]) }

// A salvage adds the date in milliseconds to a group's id, and a little at random. So any folder can tell
// whether another history is later than its own. maxHistoryLead leaves room for hundreds of salvages between the two.
const maxHistoryLead = 1 << 50

func nextHistory(id ID) ID {
	step := 1 + uint64(max(0, time.Now().UnixMilli())) + rand.Uint64N(1000)
	binary.BigEndian.PutUint64(id[lineageBytes:], binary.BigEndian.Uint64(id[lineageBytes:])+step)
	return id
}

// Follows reports whether an id is of a later history of the same group than another.
// It does not recognise those of version 0.5.0 and earlier, which were drawn at random.
func (id ID) Follows(other ID) bool {
	lead := binary.BigEndian.Uint64(id[lineageBytes:]) - binary.BigEndian.Uint64(other[lineageBytes:])
	return SameGroup(id, other) && lead > 0 && lead < maxHistoryLead
}

// WithHistory returns c as it is once one of its several groups has been salvaged.
func (c Cluster) WithHistory(group int, history ID) Cluster {
	c.Groups, c.Resized = slices.Clone(c.Groups), c.Resized.withoutOther(group)
	c.Groups[group], c.Former, c.MovedAt = history, maps.Clone(c.Former), maps.Clone(c.MovedAt)
	for place := c.Place(group, 0); place < c.Place(group+1, 0); place++ { // the new history knows of no move
		delete(c.Former, c.ReplicaName(place))
		delete(c.MovedAt, c.ReplicaName(place))
	}
	return c
}

// RemakeGroup gives one of several groups a new history, and its replicas new certificates
// and data, so that nothing of the old one can join it. fill makes the data folders in a
// scratch folder. Until it has succeeded nothing changes, and the old data is then set aside.
// The caller holds the folder's lock, and calls FinishRemake once it has reported the result.
func (c *Cluster) RemakeGroup(group int, fill func(next Cluster) error) (err error) {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	key, err := c.TicketKey()
	if err != nil {
		return err
	}
	next := c.WithHistory(group, nextHistory(c.Groups[group]))
	first, end := c.Place(group, 0), c.Place(group+1, 0)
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
		if err := c.emptyDataForRemake(place); err != nil {
			return err
		}
		if err := errors.Join(os.RemoveAll(c.DataDir(place)), os.Rename(scratch.DataDir(place), c.DataDir(place))); err != nil {
			return err
		}
		credential, err := next.Renew(authority, c.ReplicaName(place))
		if err != nil {
			return err
		}
		folder := next.replica(place)
		if c.MovedAt[c.ReplicaName(place)] != 0 { // other copies of this folder learn its host only from the nodes
			folder.Moved = next.noteMove(place, credential, 0)
		}
		if err := folder.Save(); err != nil {
			return err
		}
	}
	if err := errors.Join(next.restoreEdges(key), next.spreadAddresses(), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}

// heldAside is the folder that has a replica's old data until a remake is finished.
func (c Cluster) heldAside(place int) string {
	return filepath.Join(c.Dir, ReplacedFolder, c.ReplicaName(place)+"-unfinished")
}

// Unfinished returns the data folder that a replica had before a remake which was interrupted, or "".
func (c Cluster) Unfinished(place int) string {
	data := filepath.Join(c.heldAside(place), dataFolder)
	if _, err := os.Stat(data); err != nil {
		return ""
	}
	return data
}

// emptyDataForRemake is emptyData, but leaves the original where Unfinished finds it.
func (c Cluster) emptyDataForRemake(place int) error {
	if c.Unfinished(place) != "" {
		return c.emptyData(place)
	}
	return c.moveDataAside(place, func() (string, error) { return c.heldAside(place), os.MkdirAll(c.heldAside(place), folderMode) })
}

// FinishRemake files a group's old data like that of any replaced replica.
func (c Cluster) FinishRemake(group int) error {
	for place := c.Place(group, 0); place < c.Place(group+1, 0); place++ {
		data := c.Unfinished(place)
		if data == "" {
			continue
		}
		aside, err := c.newAside(place)
		if err == nil {
			err = os.Rename(data, filepath.Join(aside, dataFolder))
		}
		if err == nil {
			err = os.Remove(c.heldAside(place))
		}
		if err != nil {
			return err
		}
	}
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
