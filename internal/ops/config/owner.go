package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Operators copy a new folder over whatever a host has. So a node may find files that another cluster, another history
// or its own earlier stay has left there. Each file that a node keeps therefore says whose it is, and has a checksum.
// Those of version 0.7.0 and earlier say nothing. Such a file is the node's own unless it is older than the folder.

// MadeFile describes the making of a node's folder. Only commands write it, so copying a folder replaces it.
const MadeFile = "made.json"

// Made is what MadeFile has. It is zero for a folder that version 0.7.0 or an earlier one made.
type Made struct {
	Cluster ID     `json:"cluster"`
	At      uint64 `json:"at"` // in Unix nanoseconds
	// Standby says that the folder was made with a StandbyFile. Save sets it.
	Standby bool `json:"standby,omitempty"`
	// Rehearsal says that the cluster was made from another, and does not replace that.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// Follows, in a moving replica's folder, is when the replica reached the machine that it is to leave, or 0 if it has never moved.
	Follows uint64 `json:"follows,omitempty"`
	// Site is that of the host to which a replica is sent.
	Site string `json:"site,omitempty"`

	// The rest is what the group's other replicas knew when a replacement was made. It must not believe
	// a revoked machine that reaches it before they do.
	ShutOut ShutOut     `json:"shut_out,omitempty"`
	History ID          `json:"history,omitzero"`
	Lineup  int         `json:"lineup,omitempty"`
	Moves   []Residence `json:"moves,omitempty"`
}

// IsReplacement reports whether "replace" has made the folder.
func (m Made) IsReplacement() bool { return m.History != ID{} }

// ShutOut has the time of the revocation of some replicas' and spares' names.
type ShutOut map[string]uint64

// Revocations lists them.
func (s ShutOut) Revocations() (list []wire.Revocation) {
	for name, before := range s {
		list = append(list, wire.Revocation{Key: wire.KeyOf(name), IssuedBefore: before})
	}
	return list
}

// Save writes MadeFile in a node's folder, once that has its other files.
func (m Made) Save(dir string) error {
	_, err := os.Stat(filepath.Join(dir, StandbyFile))
	m.Standby = err == nil
	return WriteSummed(filepath.Join(dir, MadeFile), m)
}

// NoteRehearsal sets Made.Rehearsal in a node's folder.
func NoteRehearsal(dir string, cluster ID, is bool) error {
	m, err := ReadMade(dir, cluster)
	if err != nil || m.Rehearsal == is {
		return err
	}
	m.Cluster, m.Rehearsal = cluster, is
	return m.Save(dir)
}

// ReadMade reads MadeFile in a node's folder. It takes another cluster's for none.
func ReadMade(dir string, cluster ID) (m Made, _ error) {
	file := filepath.Join(dir, MadeFile)
	switch _, err := ReadSummed(file, &m); {
	case errors.Is(err, os.ErrNotExist), err == nil && m.Cluster != cluster:
		return Made{}, nil
	case err != nil:
		return Made{}, fmt.Errorf("%w; copy it again from the operator's folder, or remove it if this node has served from this folder", err)
	}
	return m, nil
}

// A Folder is a node's, as the owner of the files in it.
type Folder struct {
	Dir     string
	Cluster ID
	// Since is when the folder was made for its present stay on a host, in Unix nanoseconds. It is 0 if that is not known.
	Since uint64
}

// Folder returns the replica's.
func (r Replica) Folder() Folder { return Folder{r.Dir, r.Cluster, r.Made.At} }

// Folder returns the edge's.
func (e Edge) Folder() Folder { return Folder{e.Dir, e.Cluster, e.Made.At} }

// Folder returns the spare's. No two spares have folders of one name.
func (s Spare) Folder() Folder { return Folder{Dir: s.Dir, Cluster: s.Cluster} }

// Stay dates the replica's stay on its host. Each move, replacement and rebuild begins a later one.
func (r Replica) Stay() uint64 { return max(r.Made.At, r.Residence().Since) }

// Owns reports whether a file in the folder is its cluster's, given the cluster that the file names, or zero if it names none.
func (f Folder) Owns(name string, named ID) bool {
	if named != (ID{}) {
		return named == f.Cluster
	}
	return !WrittenBefore(filepath.Join(f.Dir, name), f.Since)
}

// WrittenBefore reports whether a file is there, and was last written before a time in Unix nanoseconds.
func WrittenBefore(file string, at uint64) bool {
	info, err := os.Stat(file)
	return err == nil && uint64(max(0, info.ModTime().UnixNano())) < at
}

// These end the name of a file that has been set aside, and say why.
const (
	Foreign = ".foreign"
	Damaged = ".damaged"
)

// SetAside renames a file that must not be believed, durably.
func SetAside(file, why string) error {
	if err := os.Rename(file, file+why); err != nil {
		return err
	}
	return vfs.OS(filepath.Dir(file)).SyncDir()
}

// WarnOfSetAside logs each file in the folder that has been set aside.
func (f Folder) WarnOfSetAside(warn func(message string, args ...any)) {
	causes := map[string]string{Foreign: "it was left here by another cluster or history", Damaged: "it is damaged"}
	entries, _ := os.ReadDir(f.Dir) // the node has just read other files there
	for _, entry := range entries {
		if cause, is := causes[filepath.Ext(entry.Name())]; is {
			warn("a file was set aside, and may be deleted", "file", filepath.Join(f.Dir, entry.Name()), "because", cause)
		}
	}
}

// A summed file is one JSON object. Its last member is the CRC-32 of the text before that member. Earlier versions pass over it.
const sumMember = `,"sum":"`

// ErrDamaged is the error of a file that fails its checksum, or is malformed.
var ErrDamaged = errors.New("it is damaged")

func withSum(members []byte) []byte {
	return fmt.Appendf(bytes.Clone(members), `%s%08x"}`, sumMember, crc32.ChecksumIEEE(members))
}

// WriteSummed is WritePrivate for a struct, as JSON with a checksum.
func WriteSummed(file string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WritePrivate(file, withSum(text[:len(text)-1]))
}

// ReadSummed reads what WriteSummed wrote. It also reads a file that has no checksum, and then reports false.
func ReadSummed(file string, into any) (summed bool, _ error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return false, err
	}
	end := bytes.LastIndex(text, []byte(sumMember))
	if end >= 0 && !bytes.Equal(withSum(text[:end]), bytes.TrimSpace(text)) {
		err = errors.New("its checksum is wrong")
	}
	if err = cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		return false, fmt.Errorf("%s: %w: %w", file, ErrDamaged, err)
	}
	return end >= 0, nil
}
