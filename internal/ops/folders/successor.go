package folders

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// AddSuccessorGroup gives a successor that has yet to start the next group of its old cluster's map, with a new
// history and these replicas. It makes their folders, has fill add to each, and saves cluster.toml last.
func AddSuccessorGroup(c config.Cluster, old config.GroupMap, l config.Lineup, fill func(replicaDir string) error) (config.Cluster, error) {
	group, had := c.GroupCount(), c.Replicas
	old.Splits = old.Splits[:len(c.Splits)+1]
	c = c.WithSplits(old)
	c.Replicas, c.Resized = slices.Concat(had, l.Replicas), c.Resized.With(config.Resized{Group: group, Lineup: l.Number, Size: len(l.Replicas)})
	c.Groups[group] = config.AnotherHistory(c.Groups[0])
	authority, err := c.Authority()
	if err = errors.Join(err, c.Validate()); err != nil {
		return c, err
	}
	for place := len(had); place < len(c.Replicas); place++ {
		if _, err := Renew(c, authority, c.ReplicaName(place)); err != nil {
			return c, err
		}
		if err := errors.Join(fill(c.ReplicaDir(place)), c.ReplicaFile(place).Save(), noteMade(c, c.ReplicaDir(place))); err != nil {
			return c, err
		}
	}
	return c, c.Save()
}

// NoteRehearsal says in each replica's folder whether a successor is one.
func NoteRehearsal(c config.Cluster, is bool) (err error) {
	for place := range c.Replicas {
		err = errors.Join(err, config.NoteRehearsal(c.ReplicaDir(place), c.ID, is))
	}
	return err
}

// Endow gives a successor that has issued nothing c's authority and register, as they are now.
func Endow(c config.Cluster, successor config.Cluster) error {
	return errors.Join(copyAuthorityFiles(c, successor, config.AuthorityKeyFile, config.AuthorityCertFile, registry.RegisterFile), registry.Of(c).CopySignerFiles(registry.Of(successor)), registry.Of(c).BequeathNotes(registry.Of(successor)))
}

// CopyAuthority replaces another folder's authority with c's.
func CopyAuthority(c config.Cluster, to config.Cluster) error {
	return copyAuthorityFiles(c, to, config.AuthorityKeyFile, config.AuthorityCertFile)
}

// CopyTo makes a folder with all of c's that a restore needs.
func CopyTo(c config.Cluster, dir string) error {
	to := c
	to.Dir = dir
	if err := vfs.MakeDir(to.AuthorityFile("")); err != nil {
		return err
	}
	return errors.Join(Endow(c, to), registry.Of(c).CopyRevocations(registry.Of(to)), copyAuthorityFiles(c, to, config.StatementFile, registry.SalvagesFile, ownEdgesFile, config.ParentEdgesFile, ticketKeyFile), to.Save())
}

// copyAuthorityFiles passes over those that c lacks.
func copyAuthorityFiles(c config.Cluster, to config.Cluster, names ...string) (err error) {
	for _, name := range names {
		if _, lacking := os.Stat(c.AuthorityFile(name)); !errors.Is(lacking, os.ErrNotExist) {
			err = errors.Join(err, copyPrivate(c.AuthorityFile(name), to.AuthorityFile(name)))
		}
	}
	return errors.Join(err, vfs.OS(to.AuthorityFile("")).SyncDir())
}

func copyPrivate(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	out, err := renameio.NewPendingFile(to, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(to)))
	if err != nil {
		return err
	}
	if _, err = io.Copy(out.File, in); err == nil {
		err = out.CloseAtomicallyReplace()
	}
	return errors.Join(err, out.Cleanup())
}
