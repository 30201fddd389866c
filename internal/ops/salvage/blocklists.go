package salvage

import (
	"fmt"
	"maps"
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
// It also answers for a file that names an unknown cluster.
type Replacement struct {
	File string // a sound blocklist of any replica or edge, whichever cluster it names
	None bool   // none is left
}

// blocklists are what could be read of the old replicas' files of revocations.
type blocklists struct {
	revoked []wire.Revocation
	lost    []Unreadable // damage that no Replacement.File makes up for
}

// readBlocklists reads the files in the replicas' folders. It fails at damage, and at revocations that only
// an unknown cluster's file has, unless the operator has answered that. Such a file may be a lost successor's or a leftover.
func readBlocklists(in replicaFolders, given Replacement) (b blocklists, _ error) {
	foreign := map[string]*blocklist.List{}
	for _, dir := range in.dirs {
		list, unreadable, err := rescueBlocklist(os.DirFS(dir), dir)
		if err != nil {
			return b, err
		}
		if b.lost = append(b.lost, unreadable...); in.own(dir, list) {
			b.revoked = append(b.revoked, list.All()...)
		} else {
			foreign[filepath.Join(dir, blocklist.FileName)] = list
		}
	}
	if given.File != "" {
		sound, err := readSoundBlocklist(given.File)
		if err != nil {
			return b, err
		}
		b = blocklists{revoked: append(b.revoked, sound...)}
	}
	if len(b.lost) > 0 && !given.None { // first, since a file that is given for an unknown cluster's answers this too
		return b, fmt.Errorf("nothing was made, since %s is damaged, and a credential that only it had revoked would work again; "+
			"give the newest sound %s of any replica or edge with --revoked FILE, or add --without-damaged-revocations if there is none", b.lost[0].File, blocklist.FileName)
	}
	var taken blocklist.List
	taken.Add(b.revoked)
	for _, file := range slices.Sorted(maps.Keys(foreign)) {
		if news := taken.Add(foreign[file].All()); len(news) > 0 {
			return b, fmt.Errorf("nothing was made, since %s has revocations that may be another cluster's; if it is from this cluster, or from one "+
				"that served in its place, such as a promoted standby, add --revoked %[1]s; if it is a test's or a rehearsal's, move it away", file)
		}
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

func readSoundBlocklist(file string) ([]wire.Revocation, error) {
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
	for _, made := range s.kin.salvages {
		if made.Successor != nil { // its folder may be lost
			in.clusters = append(in.clusters, *made.Successor)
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
