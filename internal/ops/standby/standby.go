// Package standby keeps a cluster ready to replace another, of which it has only the backup.
//
// A standby is a successor whose nodes serve nobody. Each replica runs a salvage.Rebuild that follows the backup,
// and each edge only waits. [Cluster.Promote] has the replicas add the seam, and gives every node a new certificate.
// The same processes then go on as ordinary nodes.
package standby

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	markFile, keyFile = config.StandbyFile, config.BackupKeyFile
	// parentFolder, in the cluster's, is a copy of the old cluster's folder.
	parentFolder = "parent"
	// ownFolder is a copy of the cluster's own from before its promotion, if it had issued credentials by then.
	ownFolder = "before-promotion"
	// operatorFile is the credential with which nodes are reached before their promotion, which may change the authority.
	operatorFile = "standby.pem"
)

// A mark is what markFile holds.
type mark struct {
	From   string `json:"from"`             // the backup's URL
	Parent string `json:"parent"`           // the id of the cluster that it is of
	Groups int    `json:"groups"`           // that the standby has
	Origin string `json:"origin,omitempty"` // the folder that the standby was made from
	// Register is the size of the register that the cluster's folder was made with.
	Register *int64 `json:"register,omitempty"`
	// Encrypted says that each replica's folder has keyFile.
	Encrypted bool `json:"encrypted,omitempty"`

	// History is that of the log which a replica has copied.
	History config.ID `json:"history,omitzero"`
	// Authorities are those that the old cluster last trusted.
	Authorities []pki.Anchor `json:"authorities,omitempty"`
	// Grafted is set in a replica's folder once its log has the seam.
	Grafted *Graft `json:"grafted,omitempty"`
	// Attempt is drawn in the cluster's folder before a promotion from that folder changes anything.
	Attempt string `json:"attempt,omitempty"`
	// ShutOut, in the cluster's folder, has the replicas that may have started on a seam which their group has given up.
	ShutOut config.ShutOut `json:"shut_out,omitempty"`
	// Decided is set in the cluster's folder before any node is started. It is final once any may have been.
	Decided *decision `json:"decided,omitempty"`
}

// A Graft is the seam that a replica has added.
type Graft struct {
	salvage.Restored
	// These are of the Report, whose JSON leaves them out.
	SeamBegan  uint64
	SeamShared wire.Place
	SeamHead   vsr.Header
	// Attempt is that of the folder which ordered it.
	Attempt string `json:",omitempty"`
	// Revoked is what the new cluster inherits for its own members' names.
	Revoked folders.RevokedMembers `json:",omitempty"`
}

func (g Graft) restored() salvage.Restored {
	g.Began, g.Shared, g.Head = g.SeamBegan, g.SeamShared, g.SeamHead
	return g.Restored
}

// A Standing is what a node says of itself.
type Standing struct {
	// Ready says that it follows the backup, and has a whole copy. An edge is always ready.
	Ready   bool      `json:"ready"`
	Through time.Time `json:"through,omitzero"` // a replica has all that was committed by then
	Trouble string    `json:"trouble,omitempty"`
	// Unarchived says why the backup may not have all the archived records of a replica's state.
	Unarchived string `json:"unarchived,omitempty"`
	// Locks are those on the keys of its archived records. There are none before format 8.
	Locks []volume.LockID `json:"locks,omitempty"`
	// Still is for how long Through has not changed, by the replica's own clock. Undated says that Through is in that clock's future, and has not been seen to move.
	Still   time.Duration `json:"-"`
	Undated bool          `json:"-"`
	// Outgrown says that the old cluster has had so many lineups that this standby cannot replace it.
	Outgrown bool   `json:"outgrown,omitempty"`
	Grafted  *Graft `json:"-"`

	// Date is the time by the node's own clock. Releases before 0.8.0 leave it out.
	Date time.Time `json:"-"`
	// Newest is the highest format that the node's release reads. Releases before 0.7.0 leave it out.
	Newest wire.Format `json:"-"`
	// Outpaced says that its Trouble is a backup which only a later release can read.
	Outpaced bool `json:"-"`

	// Map and Lineup are the old cluster's groups and its highest lineup, by the backup. The map is zero until the first split.
	Map    config.GroupMap `json:"-"`
	Lineup int             `json:"-"`
	// Authorities are those that the old cluster trusts.
	Authorities []pki.Anchor `json:"-"`
	// Incomplete says that the standby has fewer groups than that, as far as this replica has been told.
	Incomplete bool `json:"-"`

	// Extracts has the last commit number of each other group of which it keeps one.
	Extracts map[int]wire.Commit `json:"-"`

	// Reading says that it has yet to hold still, since the store is giving it the rest of the backup.
	Reading bool `json:"-"`

	Head  vsr.Header            `json:"-"`
	Told  registry.RegisterMark `json:"-"`
	Names []byte                `json:"-"` // as in names.bin
}

// behind does not rest on Through alone, since the old cluster's date may have been ahead.
func (s *Standing) behind() time.Duration { return max(time.Since(s.Through), s.Still) }

func readMark(dir string) (m mark, err error) {
	text, err := os.ReadFile(filepath.Join(dir, markFile))
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("%s: %w", filepath.Join(dir, markFile), err)
	}
	return m, nil
}

func (m mark) save(dir string) error {
	text, _ := json.MarshalIndent(m, "", "  ")
	return config.WritePrivate(filepath.Join(dir, markFile), append(text, '\n'))
}

func (m mark) saveInReplica(dir string, key []byte) error {
	if key == nil {
		return m.save(dir)
	}
	return errors.Join(m.save(dir), config.WritePrivate(filepath.Join(dir, keyFile), key))
}

// Waits reports whether a node's folder is that of a standby which has yet to be promoted.
func Waits(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, markFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Make makes a standby's folders. The key is the text of the file that opens the backup, if it is encrypted.
func Make(ctx context.Context, r salvage.Restore, key []byte) (config.Cluster, error) {
	return r.Standby(ctx, func(c config.Cluster) error {
		authority, err := r.Old.Authority()
		if err != nil {
			return err
		}
		operator, err := authority.For(c.ID).Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
		if err != nil {
			return err
		}
		m := mark{From: r.From.Store.String(), Parent: r.Old.ID.String(), Groups: c.GroupCount(), Encrypted: key != nil}
		for place := range c.Replicas {
			err = errors.Join(err, m.saveInReplica(c.ReplicaDir(place), key))
		}
		for place := range c.Edges {
			err = errors.Join(err, m.save(c.EdgeDir(place)))
		}
		m.Register = new(registry.Of(c).RegisterSize())
		m.Origin, _ = filepath.Abs(r.Old.Dir)
		return errors.Join(err, folders.CopyTo(r.Old, filepath.Join(c.Dir, parentFolder)), config.WritePrivate(filepath.Join(c.Dir, operatorFile), operator.PEM()), m.save(c.Dir))
	})
}
