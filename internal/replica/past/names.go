package past

import (
	"bytes"
	"cmp"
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
	// maxNameBytes bounds the names that are remembered, to what a backup can fetch at once. That is about half a million.
	// Of a log that has more, those are the newest.
	maxNameBytes = 64 << 20
	// nameOverhead is the most that a name takes beside its texts.
	nameOverhead = 48
	// maxUnfinished bounds Names.Unfinished. The oldest gives way.
	maxUnfinished = 8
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

	// Rehearsal says that the history is one's, so no other takes its consumers.
	Rehearsal bool

	// Map is the encoded wire.Map, if the log knew of a split. A salvage of older data must not give the moved gateways back.
	Map []byte

	// Unfinished has a Partial list for each later history whose restore was never seen to finish. The rest stays as it was, for that finish.
	Unfinished []Names
	// Partial says that List has only the names that its history added to the restored log. So it shows nothing of any lost time.
	Partial bool
}

// Lists returns the names without Unfinished, and then each of those.
func (n Names) Lists() []Names {
	lists := append([]Names{n}, n.Unfinished...)
	lists[0].Unfinished = nil
	return lists
}

// IsOf reports whether any of the Lists is of one of these histories, or of the same group before or after a salvage.
// Any other file is a leftover, such as a rehearsal's, whose limits could delete records. A file of version 0.5.0 may be anybody's.
func (n Names) IsOf(histories ...config.ID) bool {
	if n.History == [16]byte{} && (n.Reach() != 0 || len(n.Unfinished) == 0) {
		return true
	}
	return slices.ContainsFunc(n.Lists(), func(list Names) bool {
		of := config.ID(list.History)
		return slices.ContainsFunc(histories, func(h config.ID) bool { return h == of || h.Follows(of) || of.Follows(h) })
	})
}

// AsHearsay returns what a successor may take from a file that is not known to be of its past. The operator may have put it there, since it is
// an earlier successor's. So the consumers count, unless they are a rehearsal's, but not the limits, and it shows nothing of the lost time.
func (n Names) AsHearsay() Names {
	hearsay := Names{Doubted: true}
	for _, list := range n.Lists() {
		if list.Partial, list.Facts = true, nil; len(list.List) > 0 && !list.Rehearsal {
			hearsay.Unfinished = append(hearsay.Unfinished, list)
		}
	}
	return hearsay
}

// Changed returns a commit number that changes whenever any of the Lists does.
func (n Names) Changed() wire.Commit {
	if last := len(n.Unfinished) - 1; last >= 0 {
		return n.Unfinished[last].Commit - 1 // the whole list that follows the finish can have the same Commit
	}
	return n.Commit
}

// Beside returns the saved names with these among their Unfinished, and whether that is to be saved.
func (n Names) Beside(saved Names) (_ Names, due bool) {
	own := func(other Names) bool { return other.History == n.History }
	if i := slices.IndexFunc(saved.Unfinished, own); i >= 0 && (n.equals(saved.Unfinished[i]) || n.Commit < saved.Unfinished[i].Commit) {
		return saved, false
	}
	n.Partial, saved.Doubted = true, saved.Doubted || saved.Reach() == 0 // a new file must not pass for one of the lost time
	saved.Unfinished = append(slices.DeleteFunc(slices.Clone(saved.Unfinished), own), n)
	saved.Unfinished = saved.Unfinished[max(0, len(saved.Unfinished)-maxUnfinished):]
	return saved, true
}

func (n Names) equals(other Names) bool {
	return slices.Equal(n.List, other.List) && slices.Equal(n.Facts, other.Facts)
}

// outdates reports whether these names are of a log that went on from another list's.
func (n Names) outdates(other Names) bool {
	return (!n.Partial || other.Partial) && n.History == other.History && n.History != [16]byte{} && n.Reach() >= other.Reach() && !n.Skips.Holds(other.Reach())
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

// Trimmed returns the names as they are saved. It reorders their List.
func (n Names) Trimmed() Names {
	slices.SortFunc(n.List, func(a, b broker.MadeName) int { return cmp.Or(cmp.Compare(b.Made, a.Made), byName(a, b)) })
	size := 0
	for i, name := range n.List {
		if size += nameOverhead + len(name.Name.Name) + len(name.Prefix) + len(name.Owner) + len(name.Filter); size > maxNameBytes {
			n.List, n.LeftOut = n.List[:i], max(1, name.Made)
			break
		}
	}
	slices.SortFunc(n.List, byName)
	return n
}

// After returns what to save in the place of the saved names, if anything.
func (n Names) After(saved Names) (_ Names, due bool) {
	if saved.History != n.History && saved.History != [16]byte{} {
		return n, true // another history's numbers say nothing of which is newer
	}
	if len(n.Map) < len(saved.Map) { // a split is never undone
		n.Map = saved.Map
	}
	if !n.equals(saved) || len(n.Map) > len(saved.Map) || len(saved.Unfinished) > 0 {
		return n, n.Commit >= saved.Commit // an earlier version saved the same names without their filters
	}
	n.Commit = saved.Commit // a backup copies them again only if that changes
	return n, n.Through > saved.Reach() || saved.Doubted
}

// IsReplicas reports whether a running replica saved the names. A salvage also saves some, for each new replica to start with.
func (n Names) IsReplicas() bool { return n.Through != 0 || n.History == [16]byte{} }
