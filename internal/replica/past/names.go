package past

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

const (
	// NamesFile lies in the replica's folder. It is not JSON, since a name need not be UTF-8.
	NamesFile = "names.bin"
	// MaxNames bounds the names that are remembered. Of a log that has more, those are the newest.
	MaxNames = 1 << 14
)

// Names are the consumers' names, and the directory, that a log had at a commit number. They outlast a restore of the data folder.
type Names struct {
	Commit wire.Commit       // at or after their last change
	List   []broker.MadeName // by name; its elements never change
	Facts  []directory.Fact

	// Version 0.5.0 and earlier saved none of the following.
	History [16]byte    // the id of the group's history, which alone gives the numbers a meaning
	Through wire.Commit // the log reached this number without changing them
	LeftOut wire.Commit // if the log had more than MaxNames, List lacks some that were made through this number
	Skips   wire.Skips  // of the log. They tell it from one of the same history that was lost when the disks were put back.
	Doubted bool        // the log has been proved to be an old one, so newer names may be lost
}

// outdates reports whether these names are of a log that went on from another list's.
func (n Names) outdates(other Names) bool {
	return n.History == other.History && n.History != [16]byte{} && n.Reach() >= other.Reach() && !n.Skips.Holds(other.Reach())
}

// Reach returns the highest commit number at which the log is known to have had these names.
func (n Names) Reach() wire.Commit { return max(n.Commit, n.Through) }

// ReadNames returns those of a replica's folder, if it has any.
func ReadNames(dir string) (Names, error) {
	n, err := ReadNamesFile(filepath.Join(dir, NamesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	return n, err
}

// ReadNamesFile returns those of a file that Save has written.
func ReadNamesFile(file string) (Names, error) {
	saved, err := os.ReadFile(file)
	if err != nil {
		return Names{}, err
	}
	n, err := ParseNames(saved)
	if err != nil {
		return Names{}, fmt.Errorf("%s is not a list of consumers' names: %w", file, err)
	}
	return n, nil
}

// ParseNames is the reverse of Bytes.
func ParseNames(saved []byte) (n Names, err error) {
	err = gob.NewDecoder(bytes.NewReader(saved)).Decode(&n)
	return n, err
}

// Bytes returns them as their file has them.
func (n Names) Bytes() []byte {
	var b bytes.Buffer
	_ = gob.NewEncoder(&b).Encode(n) // it fails only for types that Names does not have
	return b.Bytes()
}

// Save stores them in a replica's folder, durably.
func (n Names) Save(dir string) error {
	return config.WritePrivate(filepath.Join(dir, NamesFile), n.Bytes())
}

// MadeAfter returns the names that were made after a commit number.
func (n Names) MadeAfter(commit wire.Commit) (newer []broker.Name) {
	for _, name := range n.List {
		if name.Made > commit {
			newer = append(newer, name.Name)
		}
	}
	return newer
}

// Trimmed takes names whose List has the newest first, and returns them as they are saved.
func (n Names) Trimmed() Names {
	if len(n.List) > MaxNames {
		n.List, n.LeftOut = n.List[:MaxNames], max(1, n.List[MaxNames].Made)
	}
	n.List = slices.SortedFunc(slices.Values(n.List), byName)
	return n
}

// After returns what to save in the place of the saved names, if anything.
func (n Names) After(saved Names) (_ Names, due bool) {
	if !slices.Equal(n.List, saved.List) || !slices.Equal(n.Facts, saved.Facts) {
		return n, n.Commit >= saved.Commit // an earlier version saved the same names without their filters
	}
	n.Commit = saved.Commit // a backup copies them again only if that changes
	return n, n.Through > saved.Reach() || saved.Doubted
}

// IsReplicas reports whether a running replica saved the names. A salvage also saves some, for each new replica to start with.
func (n Names) IsReplicas() bool { return n.Through != 0 || n.History == [16]byte{} }
