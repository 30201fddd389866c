package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
)

// ReplacedFolder keeps what the data folders of replaced replicas held.
const ReplacedFolder = "replaced"

// ReplaceReplica remakes a replica's folder for a new machine: a new
// certificate, which it returns, and an empty data folder, which the replica
// fills from its peers. With a host, the replica moves there, and every node's
// folder is updated. The caller revokes the predecessor's certificate.
func (c *Cluster) ReplaceReplica(index int, host string) (*pki.Credential, error) {
	if err := c.CheckReplica(index); err != nil {
		return nil, err
	}
	next := *c
	next.Former = maps.Clone(c.Former)
	delete(next.Former, c.ReplicaName(index))
	credential, err := next.remakeReplica(index, host, 0)
	if err == nil {
		*c = next
	}
	return credential, err
}

func (c *Cluster) remakeReplica(index int, host string, copyRate Size) (*pki.Credential, error) {
	authority, err := c.Authority()
	if err != nil {
		return nil, err
	}
	next := *c
	if host != "" {
		next.Replicas = slices.Clone(c.Replicas)
		next.Replicas[index] = c.addressesOn(host, index)
		if err := errors.Join(CheckHost(host), next.Validate()); err != nil {
			return nil, err
		}
	}
	if err := next.emptyData(index); err != nil {
		return nil, err
	}
	credential, err := next.Renew(authority, c.ReplicaName(index))
	if err != nil {
		return nil, err
	}
	folder, old := next.replica(index), Replica{}
	found := load(filepath.Join(folder.Dir, NodeFile), &old) == nil
	moved := host != "" || old.Moved != nil || c.MovedAt[c.ReplicaName(index)] != 0 // the last if another operator has moved it
	if found {
		if !moved {
			return credential, nil
		}
		folder.DiskBudget, folder.FailureTimeout, folder.TableMemory = old.DiskBudget, old.FailureTimeout, old.TableMemory
	}
	if moved {
		if err := c.listEdgesIn(folder.Dir); err != nil {
			return nil, err
		}
		folder.Moved = next.noteMove(index, credential, copyRate)
	}
	if err := errors.Join(folder.Save(), next.spreadAddresses(), next.Save()); err != nil {
		return nil, err
	}
	*c = next
	return credential, nil
}

// noteMove records that a replica has been at its addresses since a certificate was issued, and returns that for its node.toml.
func (c *Cluster) noteMove(place int, with *pki.Credential, copyRate Size) *Moved {
	c.MovedAt = merged(maps.Clone(c.MovedAt), map[string]uint64{c.ReplicaName(place): with.Issued})
	return &Moved{Since: with.Issued, Link: c.Replicas[place].Link, Admin: c.Replicas[place].Admin, CopyRate: copyRate}
}

// CheckReplica reports an index that is not a replica's.
func (c Cluster) CheckReplica(index int) error {
	if index < 0 || index >= len(c.Replicas) {
		return fmt.Errorf("there is no replica %d; they are 0 to %d", index, len(c.Replicas)-1)
	}
	return nil
}

// lockData fails if a replica runs on its data in this folder.
func (c Cluster) lockData(index int) (io.Closer, error) {
	lock, err := vfs.OS(c.DataDir(index)).Lock()
	if errors.Is(err, vfs.ErrLocked) {
		err = fmt.Errorf("%s is %w; stop that replica first", c.DataDir(index), err)
	}
	return lock, err
}

func (c Cluster) checkStopped(index int) error {
	if _, err := os.Stat(c.DataDir(index)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	lock, err := c.lockData(index)
	if err != nil {
		return err
	}
	return lock.Close()
}

// emptyData moves a replica's data aside, since it may be the last copy of something.
func (c Cluster) emptyData(index int) error {
	return c.moveDataAside(index, func() (string, error) { return c.newAside(index) })
}

func (c Cluster) newAside(index int) (string, error) {
	replaced := filepath.Join(c.Dir, ReplacedFolder)
	if err := os.MkdirAll(replaced, folderMode); err != nil {
		return "", err
	}
	return os.MkdirTemp(replaced, c.ReplicaName(index)+"-")
}

// moveDataAside asks for a folder only if there is something to put in it.
func (c Cluster) moveDataAside(index int, makeAside func() (string, error)) error {
	data := c.DataDir(index)
	folder := vfs.OS(data)
	lock, err := c.lockData(index)
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := folder.List()
	if err != nil {
		return err
	}
	if len(files) > 0 {
		aside, err := makeAside()
		if err != nil {
			return err
		}
		if err := os.Rename(data, filepath.Join(aside, dataFolder)); err != nil {
			return err
		}
	}
	return errors.Join(vfs.MakeDir(data), c.endStandbyIfPromoted(index))
}

// spreadAddresses puts the replicas' addresses in each node folder that is
// here, and keeps its other settings.
func (c Cluster) spreadAddresses() error {
	var errs []error
	for i := range c.Replicas {
		r := Replica{Dir: c.ReplicaDir(i)}
		errs = append(errs, rewrite(r.Dir, &r, func() { r.Peers, r.Former = c.replica(i).Peers, c.replica(i).Former }))
	}
	for i := range c.Edges {
		e := Edge{Dir: c.EdgeDir(i)}
		errs = append(errs, rewrite(e.Dir, &e, func() { e.setRoster(c.Roster()) }))
	}
	return errors.Join(errs...)
}

func rewrite(dir string, node validator, change func()) error {
	file := filepath.Join(dir, NodeFile)
	if err := load(file, node); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	before, _ := toml.Marshal(node)
	change()
	if after, _ := toml.Marshal(node); bytes.Equal(before, after) {
		return nil // saving would drop the operator's comments
	}
	return save(file, node)
}
