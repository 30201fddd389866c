package folders

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
)

// draftFile is the cluster.toml of a cluster that is being made. It gets its real name last, so a folder with
// a cluster.toml is complete. If the command is killed, the draft tells the next one which folders were its own.
const draftFile = config.ClusterFile + ".incomplete"

// A draft is a new cluster's folder, which one command at a time may fill.
type draft struct {
	cluster config.Cluster
	lock    *flock.Flock // of the draftFile
}

// IsDraft reports whether a folder has a cluster whose making has not been completed.
func IsDraft(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, draftFile))
	return err == nil
}

// DiscardDraft removes what a killed command has left in a folder. It then calls back with the id of that cluster, which can no longer come to exist.
func DiscardDraft(dir string, discarded func(config.ID)) error {
	if !IsDraft(dir) {
		return nil
	}
	lock := flock.New(filepath.Join(dir, draftFile), flock.SetPermissions(config.FileMode))
	if locked, err := lock.TryLock(); err != nil || !locked { // beginDraft says that another command is at work
		return err
	}
	killed, unread := config.ReadCluster(lock.Path())
	if unread != nil || checkNotMade(killed) != nil {
		return lock.Close()
	}
	err := removeOwnFolders(killed)
	if err == nil {
		discarded(killed.ID)
	}
	return errors.Join(err, lock.Close())
}

// beginDraft makes the cluster's folders, in the place of those of a command that was killed. It fails if any other is in the way.
func beginDraft(c config.Cluster) (_ draft, err error) {
	if err := errors.Join(vfs.MakeDir(c.Dir), checkNotMade(c)); err != nil {
		return draft{}, err
	}
	d := draft{c, flock.New(filepath.Join(c.Dir, draftFile), flock.SetPermissions(config.FileMode))}
	if locked, err := d.lock.TryLock(); err != nil {
		return d, err
	} else if !locked {
		return d, fmt.Errorf("another command is making a cluster in %s", c.Dir)
	}
	if err = checkNotMade(c); err == nil {
		err = d.removeLeftovers()
	}
	if err != nil {
		return d, errors.Join(err, d.lock.Close())
	}
	for _, path := range append(ownFolders(c), filepath.Join(c.Dir, config.AdminFile)) {
		if _, err := os.Lstat(path); err == nil {
			return d, errors.Join(fmt.Errorf("%s already exists; a new cluster needs a folder of its own", path), os.Remove(d.lock.Path()), d.lock.Close())
		}
	}
	err = d.write()
	for _, folder := range ownFolders(c) {
		if err == nil {
			err = os.Mkdir(folder, config.FolderMode)
		}
	}
	if err != nil {
		return d, errors.Join(err, d.discard())
	}
	return d, nil
}

func checkNotMade(c config.Cluster) error {
	file := filepath.Join(c.Dir, config.ClusterFile)
	if _, err := os.Lstat(file); err == nil {
		return fmt.Errorf("%s already exists, so that folder has a complete cluster; a new one needs a folder of its own", file)
	}
	return nil
}

func ownFolders(c config.Cluster) []string {
	folders := []string{c.AuthorityFile("")}
	for i := range c.Replicas {
		folders = append(folders, c.ReplicaDir(i))
	}
	for i := range c.Edges {
		folders = append(folders, c.EdgeDir(i))
	}
	return folders
}

func removeOwnFolders(c config.Cluster) (err error) {
	for _, path := range append(ownFolders(c), filepath.Join(c.Dir, config.AdminFile)) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// removeLeftovers removes the folders of the cluster that the file describes.
func (d draft) removeLeftovers() error {
	if killed, err := config.ReadCluster(d.lock.Path()); err == nil { // a command makes no folder until the file is whole
		return removeOwnFolders(killed)
	}
	return nil
}

// write fills the file in place, since a new file would not be locked.
func (d draft) write() error {
	text, err := d.cluster.Text()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(d.lock.Path(), os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close(), vfs.OS(d.cluster.Dir).SyncDir())
}

// complete makes the folder a cluster's.
func (d draft) complete() error {
	err := os.Rename(d.lock.Path(), filepath.Join(d.cluster.Dir, config.ClusterFile))
	return errors.Join(err, vfs.OS(d.cluster.Dir).SyncDir(), d.lock.Close())
}

// discard undoes beginDraft, and all that has been put in the folders.
func (d draft) discard() error {
	err := removeOwnFolders(d.cluster)
	if err == nil {
		err = os.Remove(d.lock.Path())
	}
	return errors.Join(err, d.lock.Close())
}
