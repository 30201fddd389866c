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

// readBlocklists reads the files in some replicas' folders. It fails at damage, unless the operator has answered that.
func readBlocklists(dirs []string, given Replacement) (b blocklists, _ error) {
	for _, dir := range dirs {
		list, unreadable, err := rescueBlocklist(os.DirFS(dir), dir)
		if err != nil {
			return b, err
		}
		b.revoked, b.lost = append(b.revoked, list.All()...), append(b.lost, unreadable...)
	}
	if given.File != "" {
		sound, err := readSoundBlocklist(given.File)
		return blocklists{revoked: append(b.revoked, sound...)}, err
	}
	if len(b.lost) > 0 && !given.None {
		return b, fmt.Errorf("nothing was made, since %s is damaged, and a credential that only it had revoked would work again; "+
			"give the newest sound %s of any replica or edge with --revoked FILE, or add --without-damaged-revocations if there is none", b.lost[0].File, blocklist.FileName)
	}
	return b, nil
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
func (s source) replicaFolders() (dirs []string) {
	if s.data != "" {
		dirs = []string{filepath.Join(s.data, "..")}
	}
	for _, c := range append([]config.Cluster{s.old}, s.earlier()...) {
		for other := range c.Replicas {
			if dir := c.ReplicaDir(other); !slices.Contains(dirs, dir) {
				dirs = append(dirs, dir)
			}
		}
	}
	return dirs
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
		list, _, err := rescueBlocklist(os.DirFS(dir), dir)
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
