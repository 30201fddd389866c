package salvage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

// A Replacement is the operator's answer to a damaged blocklist, which may have had the only copy of a revocation.
// Nothing shows which ones it had, so only the operator can say that another file is as new.
type Replacement struct {
	File string // a sound blocklist of any replica or edge
	None bool   // none is left
}

// blocklists are what could be read of the old replicas' files of revocations.
type blocklists struct {
	revoked []wire.Revocation
	lost    []Unreadable // damage that no Replacement.File makes up for
}

// readBlocklists reads the files in the replicas' folders, but not those that another cluster has left there.
// It fails at damage, unless the operator has answered that.
func readBlocklists(in replicaFolders, given Replacement) (b blocklists, _ error) {
	for _, dir := range in.dirs {
		list, unreadable, err := rescueBlocklist(os.DirFS(dir), dir)
		if err != nil {
			return b, err
		}
		if in.own(dir, list) {
			b.revoked, b.lost = append(b.revoked, list.All()...), append(b.lost, unreadable...)
		}
	}
	if given.File != "" {
		sound, err := in.readSoundBlocklist(given.File)
		return blocklists{revoked: append(b.revoked, sound...)}, err
	}
	if len(b.lost) > 0 && !given.None {
		return b, fmt.Errorf("nothing was made, since %s is damaged, and a credential that only it had revoked would work again; "+
			"give the newest sound %s of any replica or edge with --revoked FILE, or add --without-damaged-revocations if there is none", b.lost[0].File, blocklist.FileName)
	}
	return b, nil
}

// replicaFolders are where blocklists may lie.
type replicaFolders struct {
	dirs     []string
	clusters []config.ID // the old one, and then those that were made from it
}

// own reports whether the blocklist in a folder is of one of the clusters.
func (in replicaFolders) own(dir string, list *blocklist.List) bool {
	var since uint64
	for _, id := range in.clusters {
		made, _ := config.ReadMade(dir, id) // without it, a file that names no cluster counts
		since = max(since, made.At)
	}
	return slices.ContainsFunc(in.clusters, func(id config.ID) bool {
		return config.Folder{Dir: dir, Cluster: id, Since: since}.Owns(blocklist.FileName, list.Cluster())
	})
}

func (in replicaFolders) readSoundBlocklist(file string) ([]wire.Revocation, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	list, err := blocklist.Decode(filepath.Dir(file), data)
	if err != nil {
		return nil, err
	}
	revoked := list.All()
	if len(revoked) == 0 || list.DamagedBytes(len(data)) > 0 {
		return nil, fmt.Errorf("%s is damaged or empty, or is not a %s", file, blocklist.FileName)
	}
	if list.Cluster() != (config.ID{}) && !in.own(filepath.Dir(file), list) {
		return nil, fmt.Errorf("%s is of cluster %v, and this is cluster %v", file, list.Cluster(), in.clusters[0])
	}
	return revoked, nil
}

// replicaFolders lists the folder that the survivor's data lies in, and the replicas' folders within the clusters'.
func (s source) replicaFolders() (in replicaFolders) {
	if s.data != "" {
		in.dirs = []string{filepath.Join(s.data, "..")}
	}
	for _, c := range append([]config.Cluster{s.old}, s.earlier()...) {
		in.clusters = append(in.clusters, c.ID)
		for other := range c.Replicas {
			if dir := c.ReplicaDir(other); !slices.Contains(in.dirs, dir) {
				in.dirs = append(in.dirs, dir)
			}
		}
	}
	return in
}

// writeBlocklists gives each replica of the survivor's group in a successor every revocation that is known to be
// in force: by the new log, by the backup, by the successor's folder, and by the old replicas' blocklists.
func (s source) writeBlocklists(successor config.Cluster, report *Report) error {
	known := slices.Concat(report.inForce, s.blocked.revoked)
	report.Unreadable = append(report.Unreadable, s.blocked.lost...)
	for _, facts := range s.backedUp {
		known = append(known, facts.Revoked...)
	}
	recorded, err := registry.Of(successor).Revocations()
	if err != nil {
		return err
	}
	for _, r := range recorded {
		known = append(known, wire.Revocation{Key: wire.KeyOf(r.Name), IssuedBefore: r.Applied})
	}
	group, _ := successor.Seat(s.place)
	for index := range successor.SizeOf(group.Index) {
		dir := successor.ReplicaDir(successor.Place(group.Index, index))
		if err := vfs.MakeDir(dir); err != nil { // a folder from a backup has none
			return err
		}
		list, _, err := blocklist.Open(config.Folder{Dir: dir, Cluster: successor.ID})
		if err != nil {
			return err
		}
		list.Add(known)
		if err := list.Save(); err != nil {
			return err
		}
	}
	return nil
}
