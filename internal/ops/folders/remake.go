package folders

import (
	"errors"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
)

// RemakeGroup gives one of several groups a new history, and its replicas new certificates
// and data, so that nothing of the old one can join it. fill makes the data folders in a
// scratch folder. Until it has succeeded nothing changes, and the old data is then set aside.
// The caller holds the folder's lock, and calls FinishRemake once it has reported the result.
func RemakeGroup(c *config.Cluster, group int, fill func(next config.Cluster) error) (err error) {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	key, err := TicketKey(*c)
	if err != nil {
		return err
	}
	next := c.WithHistory(group, config.NextHistory(c.Groups[group]))
	first, end := c.Place(group, 0), c.Place(group+1, 0)
	scratch := next
	scratch.Dir = filepath.Join(c.Dir, "salvaging")
	if err := os.RemoveAll(scratch.Dir); err != nil { // of a run that was killed
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch.Dir)) }()
	for place := first; place < end; place++ {
		if err := errors.Join(checkStopped(*c, place), vfs.MakeDir(scratch.DataDir(place))); err != nil {
			return err
		}
	}
	if err := fill(scratch); err != nil {
		return err
	}
	for place := first; place < end; place++ {
		if err := emptyDataForRemake(*c, place); err != nil {
			return err
		}
		if err := errors.Join(os.RemoveAll(c.DataDir(place)), os.Rename(scratch.DataDir(place), c.DataDir(place))); err != nil {
			return err
		}
		credential, err := Renew(next, authority, c.ReplicaName(place))
		if err != nil {
			return err
		}
		folder := next.ReplicaFile(place)
		if c.MovedAt[c.ReplicaName(place)] != 0 || isReaddressed(*c, place) { // other copies of this folder learn its host only from the nodes
			folder.Moved = noteMove(&next, place, credential, 0)
			if err := folder.SetEdgesToTell(c.BinaryAddresses()); err != nil { // old edges too, which then stop the old replicas
				return err
			}
		}
		if err := errors.Join(folder.Save(), noteMade(next, folder.Dir)); err != nil {
			return err
		}
	}
	if err := errors.Join(restoreEdges(next, key), spreadAddresses(next), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}

// heldAside is the folder that has a replica's old data until a remake is finished.
func heldAside(c config.Cluster, place int) string {
	return filepath.Join(c.Dir, ReplacedFolder, c.ReplicaName(place)+"-unfinished")
}

// Unfinished returns the data folder that a replica had before a remake which was interrupted, or "".
func Unfinished(c config.Cluster, place int) string {
	data := filepath.Join(heldAside(c, place), config.DataFolder)
	if _, err := os.Stat(data); err != nil {
		return ""
	}
	return data
}

// emptyDataForRemake is emptyData, but leaves the original where Unfinished finds it.
func emptyDataForRemake(c config.Cluster, place int) error {
	if Unfinished(c, place) != "" {
		return emptyData(c, place)
	}
	return moveDataAside(c, place, func() (string, error) {
		return heldAside(c, place), vfs.MakeDir(heldAside(c, place))
	})
}

// FinishRemake files a group's old data like that of any replaced replica.
func FinishRemake(c config.Cluster, group int) error {
	for place := c.Place(group, 0); place < c.Place(group+1, 0); place++ {
		data := Unfinished(c, place)
		if data == "" {
			continue
		}
		aside, err := newAside(c, place)
		if err == nil {
			err = os.Rename(data, filepath.Join(aside, config.DataFolder))
		}
		if err == nil {
			err = os.Remove(heldAside(c, place))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreEdges writes the node.toml of each edge that has none here, as in a folder from a backup.
func restoreEdges(c config.Cluster, key config.TicketKey) error {
	for i := range c.Edges {
		if _, err := os.Stat(filepath.Join(c.EdgeDir(i), config.NodeFile)); !errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := errors.Join(vfs.MakeDir(c.EdgeDir(i)), c.EdgeFile(i, key).Save()); err != nil {
			return err
		}
	}
	return nil
}
