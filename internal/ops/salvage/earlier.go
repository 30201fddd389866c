package salvage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A cluster may be salvaged again, when a better disk turns up. Its earlier successors share its authority, so
// the credentials that were issued from their folders work in the new one, and those that were revoked must not.

// kin is what a cluster's folder knows of its earlier successors, and what their folders know of theirs.
type kin struct {
	real       []config.Cluster // those that have replaced their parents, oldest first
	rehearsals []config.Cluster
	unread     []string // the folders that are wanted, and cannot be read
	salvages   []registry.Salvage
	rehearsed  map[config.ID]bool
	// undeclared are those of real that version 0.5.0 or earlier made on their parents' addresses, without replacing them.
	// Those versions promised that the next salvage takes over from any such cluster, so it may have served in earnest.
	undeclared map[config.ID]bool
	backedUp   map[config.ID][]backup.Facts // of each group, for those of real that readBackups has read
}

// findKin leaves out the cluster that is being made, in a folder and perhaps with an id: an earlier try may have recorded it.
func findKin(old config.Cluster, dir string, id config.ID, replace bool) (k kin, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return k, err
	}
	k.rehearsed, k.undeclared = map[config.ID]bool{}, map[config.ID]bool{}
	visited := map[config.ID]bool{old.ID: true, id: true}
	for next, direct := []config.Cluster{old}, true; len(next) > 0; next, direct = next[1:], false {
		salvages, err := registry.Of(next[0]).Salvages()
		if err != nil {
			return k, err
		}
		for _, s := range salvages {
			if of := cmp.Or(s.Cluster, s.Successor); of != nil && (*of == id || *of == old.ID) || !k.add(s, direct) || s.Folder == "" {
				continue
			}
			c, err := config.LoadCluster(s.Folder)
			var replaced [][16]byte
			if err == nil {
				replaced, err = folders.Replaces(c)
			}
			switch {
			case err != nil || c.AuthorityID() != old.AuthorityID():
				if (s.Successor != nil || !replace) && s.Folder != dir && !folders.IsDraft(s.Folder) {
					k.unread = append(k.unread, s.Folder)
				}
			case visited[c.ID]:
			case len(replaced) == 0 && (s.Cluster != nil || c.Replicas[0].Peer != next[0].Replicas[0].Peer):
				visited[c.ID], k.rehearsals = true, append(k.rehearsals, c)
			default:
				k.undeclared[c.ID] = len(replaced) == 0
				visited[c.ID], k.real, next = true, append(k.real, c), append(next, c)
			}
		}
	}
	return k, nil
}

// backupPatience bounds the reading of one earlier successor's backup.
const backupPatience = 10 * time.Second

// readBackups reads the newest facts of the earlier successors, from the stores that their folders have noted.
// It passes over a store that fails, and "restore finish" then asks for those names.
func (k *kin) readBackups(ctx context.Context, old config.Cluster, keys []age.Identity) {
	k.backedUp = map[config.ID][]backup.Facts{}
	for _, c := range k.real {
		for _, url := range registry.Of(c).Backups() { // oldest first, so the newest counts
			if slices.Contains(registry.Of(old).Backups(), url) {
				continue
			}
			if facts, err := factsIn(ctx, url, c.ID, keys); err == nil && facts != nil {
				k.backedUp[c.ID] = facts
			}
		}
	}
}

// factsIn returns those of each group, or nil if the store has another cluster's backup.
func factsIn(ctx context.Context, url string, cluster config.ID, keys []age.Identity) ([]backup.Facts, error) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	store, err := bucket.Open(url)
	if err != nil {
		return nil, err
	}
	archive := &backup.Archive{Store: store, Keys: keys}
	all, err := archive.Catalog(ctx)
	if err != nil || all.Cluster != cluster.String() {
		return nil, err
	}
	return allFacts(ctx, archive, all)
}

// add takes a record, and reports whether it is new. One from another folder than the old
// cluster's says what it shares with that folder's cluster, which may itself share less with this one.
func (k *kin) add(s registry.Salvage, direct bool) bool {
	if slices.ContainsFunc(k.salvages, func(known registry.Salvage) bool { return known.Group == s.Group && known.First == s.First }) {
		return false
	}
	if !direct {
		s = k.indirect(s)
	}
	if s.Folder != "" && s.Successor == nil && s.Cluster != nil {
		k.rehearsed[*s.Cluster] = true
	}
	k.salvages = append(k.salvages, s)
	return true
}

// indirect returns a record that claims to share no more than any known history of its group does.
func (k *kin) indirect(s registry.Salvage) registry.Salvage {
	for _, known := range k.salvagesOf(s.Group) {
		s.Shared = min(s.Shared, known.Shared)
	}
	return s
}

func (k *kin) salvagesOf(group int) []registry.Salvage {
	return slices.DeleteFunc(slices.Clone(k.salvages), func(s registry.Salvage) bool { return s.Group != group })
}

// highest returns the number at which the furthest of a group's histories began. A rehearsal's does not count.
func (k *kin) highest(group int) (first wire.Commit) {
	for _, s := range k.salvagesOf(group) {
		if rehearsal := s.Folder != "" && s.Successor == nil || s.Cluster != nil && k.rehearsed[*s.Cluster]; !rehearsal {
			first = max(first, wire.Commit(s.First))
		}
	}
	return first
}

// revokedInRehearsals returns the names that only a rehearsal's folder has revoked.
func (k *kin) revokedInRehearsals(successor config.Cluster) (names []string) {
	has, _ := registry.Of(successor).Revocations() // the salvage has read them before
	latest := map[string]uint64{}
	for _, r := range has {
		latest[r.Name] = r.Latest()
	}
	for _, c := range k.rehearsals {
		theirs, _ := registry.Of(c).Revocations() // nothing in a rehearsal's folder may stop a real salvage
		for _, r := range theirs {
			if r.Latest() > latest[r.Name] {
				latest[r.Name], names = math.MaxUint64, append(names, r.Name)
			}
		}
	}
	return names
}

// inheritRevocations records in a successor's folder the revocations of another folder that it lacks.
func inheritRevocations(successor, from config.Cluster) error {
	has, hasErr := registry.Of(successor).Revocations()
	theirs, err := registry.Of(from).Revocations()
	if err := errors.Join(hasErr, err); err != nil {
		return err
	}
	known := map[string]registry.RevokedName{}
	for _, r := range has {
		known[r.Name] = r
	}
	var asked, applied []registry.Revocation
	for _, r := range theirs {
		if r.Applied > known[r.Name].Applied {
			applied = append(applied, registry.Revocation{Name: r.Name, IssuedBefore: r.Applied})
		}
		for _, t := range r.Pending {
			if t > known[r.Name].Latest() {
				asked = append(asked, registry.Revocation{Name: r.Name, IssuedBefore: t})
			}
		}
	}
	return errors.Join(registry.Of(successor).RecordRevocations(registry.RevocationAsked, append(asked, applied...)), registry.Of(successor).RecordRevocations(registry.RevocationApplied, applied))
}

// inheritGrants records in a successor's register the certificates of another that are newer than its own of their names.
func inheritGrants(successor, from config.Cluster) error {
	has, _, hasErr := registry.Of(successor).Grants(registry.Page{})
	theirs, _, err := registry.Of(from).Grants(registry.Page{})
	if err := errors.Join(hasErr, err); err != nil {
		return err
	}
	latest := map[string]uint64{}
	for _, g := range has {
		latest[g.Name] = max(latest[g.Name], g.Issued)
	}
	var newer []registry.Grant
	for _, g := range theirs {
		if g.Issued > latest[g.Name] {
			newer = append(newer, g)
		}
	}
	return registry.Of(successor).Record(newer)
}
