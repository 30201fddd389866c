package folders

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// ReplacedFolder keeps what the data folders of replaced replicas held.
const ReplacedFolder = "replaced"

// ReplaceReplica remakes a replica's folder for a new machine: a new
// certificate, which it returns, and an empty data folder, which the replica
// fills from its peers. With a host, the replica moves there, and every node's
// folder is updated. The caller revokes the predecessor's certificate.
func ReplaceReplica(c *config.Cluster, index int, host string) (*pki.Credential, error) {
	if err := c.CheckReplica(index); err != nil {
		return nil, err
	}
	next := *c
	next.Former = maps.Clone(c.Former)
	delete(next.Former, c.ReplicaName(index))
	credential, err := remakeReplica(&next, index, host, 0, 0)
	if err == nil {
		*c = next
	}
	return credential, err
}

func remakeReplica(c *config.Cluster, index int, host string, copyRate config.Size, follows uint64) (*pki.Credential, error) {
	authority, err := c.Authority()
	if err != nil {
		return nil, err
	}
	next := *c
	if host != "" {
		next.Replicas = slices.Clone(c.Replicas)
		next.Replicas[index] = c.AddressesOn(host, index)
		if err := errors.Join(config.CheckHost(host), next.Validate()); err != nil {
			return nil, err
		}
	}
	if err := emptyData(next, index); err != nil {
		return nil, err
	}
	credential, err := RenewAfter(next, authority, c.ReplicaName(index), latestDate(*c, index)+1)
	if err != nil {
		return nil, err
	}
	if err := (config.Made{Cluster: c.ID, At: credential.Issued, Follows: follows, Site: next.Sites.Of(config.Host(next.Replicas[index].Peer))}).Save(c.ReplicaDir(index)); err != nil {
		return nil, err
	}
	folder, old := next.ReplicaFile(index), config.Replica{}
	found := old.Read(folder.Dir) == nil
	moved := host != "" || old.Moved != nil || c.MovedAt[c.ReplicaName(index)] != 0 // the last if another operator has moved it
	if found {
		if !moved {
			return credential, nil
		}
		folder.DiskBudget, folder.FailureTimeout, folder.TableMemory = old.DiskBudget, old.FailureTimeout, old.TableMemory
	}
	if moved {
		if err := folder.SetEdgesToTell(c.BinaryAddresses()); err != nil {
			return nil, err
		}
		folder.Moved = noteMove(&next, index, credential, copyRate)
	}
	if err := errors.Join(folder.Save(), spreadAddresses(next), next.Save()); err != nil {
		return nil, err
	}
	*c = next
	return credential, nil
}

// BriefReplacement puts in a replacement's folder what its peers know of revoked nodes and of each other's places.
func BriefReplacement(c config.Cluster, place int, shutOut config.ShutOut, moves []config.Residence) error {
	made, err := config.ReadMade(c.ReplicaDir(place), c.ID)
	if err != nil {
		return err
	}
	group, _ := c.Seat(place)
	made.ShutOut, made.Moves, made.History, made.Lineup = shutOut, moves, c.History(group.Index), c.Lineup(group.Index).Number
	return made.Save(c.ReplicaDir(place))
}

// AbandonReplacement puts the folder's addresses back to those of c, and deletes the certificate that ReplaceReplica made.
// A machine that ran with it would shut out the one that serves.
func AbandonReplacement(c config.Cluster, place int) error {
	return errors.Join(os.Remove(c.CredentialPath(c.ReplicaName(place))), SaveGroups(c))
}

// noteMove records that a replica has been at its addresses since a certificate was issued, and returns that for its node.toml.
func noteMove(c *config.Cluster, place int, with *pki.Credential, copyRate config.Size) *config.Moved {
	c.MovedAt = maps.Collect(maps.All(c.MovedAt))
	c.MovedAt[c.ReplicaName(place)] = with.Issued
	return &config.Moved{Since: with.Issued, Link: c.Replicas[place].Link, Admin: c.Replicas[place].Admin, CopyRate: copyRate}
}

// lockData fails if a replica runs on its data in this folder.
func lockData(c config.Cluster, index int) (io.Closer, error) {
	if err := config.MakeFolder(c.DataDir(index)); err != nil {
		return nil, err
	}
	lock, err := vfs.OS(c.DataDir(index)).Lock()
	if errors.Is(err, vfs.ErrLocked) {
		err = fmt.Errorf("%s is %w; stop that replica first", c.DataDir(index), err)
	}
	return lock, err
}

func checkStopped(c config.Cluster, index int) error {
	if _, err := os.Stat(c.DataDir(index)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	lock, err := lockData(c, index)
	if err != nil {
		return err
	}
	return lock.Close()
}

// emptyData moves a replica's data aside, since it may be the last copy of something.
func emptyData(c config.Cluster, index int) error {
	return moveDataAside(c, index, func() (string, error) { return newAside(c, index) })
}

func newAside(c config.Cluster, index int) (string, error) {
	replaced := filepath.Join(c.Dir, ReplacedFolder)
	if err := config.MakeFolder(replaced); err != nil {
		return "", err
	}
	return os.MkdirTemp(replaced, c.ReplicaName(index)+"-")
}

// moveDataAside asks for a folder only if there is something to put in it.
func moveDataAside(c config.Cluster, index int, makeAside func() (string, error)) error {
	data := c.DataDir(index)
	folder := vfs.OS(data)
	lock, err := lockData(c, index)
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
		if err := os.Rename(data, filepath.Join(aside, config.DataFolder)); err != nil {
			return err
		}
	}
	return errors.Join(config.MakeFolder(data), endStandbyIfPromoted(c, index))
}

// spreadAddresses puts the replicas' addresses in each node folder that is
// here, and keeps its other settings, but for where a replica listens that now has another address.
func spreadAddresses(c config.Cluster) error {
	var errs []error
	for i := range c.Replicas {
		r := config.Replica{Dir: c.ReplicaDir(i)}
		file, elsewhere := c.ReplicaFile(i), isReaddressed(c, i)
		errs = append(errs, r.Edit(func() {
			if r.Peers, r.Former = file.Peers, file.Former; elsewhere {
				r.Listen = file.Listen
			}
		}))
	}
	for i := range c.Edges {
		e := config.Edge{Dir: c.EdgeDir(i)}
		errs = append(errs, e.Edit(func() { e.SetRoster(c.Roster()) }))
	}
	return errors.Join(errs...)
}
