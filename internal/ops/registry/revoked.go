package registry

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// A RevocationStage is a file of the cluster's folder that lists the revocations which have got so far.
// Each line is a name in quotes, a tab and the time before which its certificates are revoked, in
// Unix nanoseconds. Lines are only ever added.
type RevocationStage string

// The folder lists every revocation that was asked for from it, since a cluster that is restored
// or salvaged has only those of its backup. One that is neither applied nor refused is pending.
const (
	RevocationAsked   RevocationStage = "revoked.txt"
	RevocationApplied RevocationStage = "revoked-applied.txt" // by every group
	RevocationRefused RevocationStage = "revoked-refused.txt" // by every group, or struck out
	// RevocationOfAll has those that kept no certificate, and that some group may have for the earlier dates only.
	RevocationOfAll RevocationStage = "revoked-all-dates.txt"
)

// A Revocation refuses the certificates of a name that were issued before a time.
type Revocation struct {
	Name         string
	IssuedBefore uint64 // Unix nanoseconds
}

// RevokedName is what the folder knows of one name's revocations.
type RevokedName struct {
	Name    string
	Applied uint64   // the latest time that the cluster has been seen to apply, or 0
	Pending []uint64 // later times that it has not refused, in order
}

// Latest returns the latest time, applied or pending.
func (r RevokedName) Latest() uint64 {
	if len(r.Pending) > 0 {
		return r.Pending[len(r.Pending)-1]
	}
	return r.Applied
}

// Due returns the latest time that is applied, or pending and not after limit. It is 0 if there is none.
func (r RevokedName) Due(limit uint64) uint64 {
	due := r.Applied
	for _, t := range r.Pending {
		if t <= limit {
			due = t
		}
	}
	return due
}

// revokedPaths returns where a file may lie: first beside the authority's key, so that it is
// backed up with that, and in a folder without the authority beside the cluster's file.
func (folder Folder) revokedPaths(name string) [2]string {
	return [2]string{folder.file(name), filepath.Join(folder.dir, name)}
}

// revokedPath is the one of those that is written.
func (folder Folder) revokedPath(name string) string {
	paths := folder.revokedPaths(name)
	if _, err := os.Stat(filepath.Dir(paths[0])); err != nil {
		return paths[1]
	}
	return paths[0]
}

// RecordRevocations adds to one of the folder's lists, durably.
func (folder Folder) RecordRevocations(stage RevocationStage, list []Revocation) error {
	if len(list) == 0 {
		return nil
	}
	return appendLines(folder.revokedPath(string(stage)), func(out io.Writer) {
		for _, r := range list {
			fmt.Fprintf(out, "%s\t%d\n", strconv.Quote(r.Name), r.IssuedBefore)
		}
	})
}

// CopyRevocations gives a successor's folder all of this one's lists.
func (folder Folder) CopyRevocations(successor Folder) error {
	for _, stage := range []RevocationStage{RevocationAsked, RevocationApplied, RevocationRefused, RevocationOfAll} {
		list, err := folder.readRevocations(stage)
		if err == nil {
			err = successor.RecordRevocations(stage, list)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Revocations returns the names that have an applied or a pending revocation, in order.
func (folder Folder) Revocations() ([]RevokedName, error) {
	asked, askedErr := folder.readRevocations(RevocationAsked)
	applied, appliedErr := folder.readRevocations(RevocationApplied)
	refused, refusedErr := folder.readRevocations(RevocationRefused)
	if err := errors.Join(askedErr, appliedErr, refusedErr); err != nil {
		return nil, err
	}
	names := map[string]RevokedName{}
	for _, r := range applied {
		names[r.Name] = RevokedName{Name: r.Name, Applied: max(names[r.Name].Applied, r.IssuedBefore)}
	}
	// A refusal cancels one request. With --keep, a later one can have the same time.
	refusals := make(map[Revocation]int, len(refused))
	for _, r := range refused {
		refusals[r]++
	}
	for _, r := range asked {
		if refusals[r] > 0 {
			refusals[r]--
		} else if known := names[r.Name]; r.IssuedBefore > known.Applied {
			known.Name, known.Pending = r.Name, append(known.Pending, r.IssuedBefore)
			slices.Sort(known.Pending)
			names[r.Name] = known
		}
	}
	list := make([]RevokedName, 0, len(names))
	for _, name := range slices.Sorted(maps.Keys(names)) {
		list = append(list, names[name])
	}
	return list, nil
}

// RevocationsOfAll returns that list.
func (folder Folder) RevocationsOfAll() ([]Revocation, error) {
	return folder.readRevocations(RevocationOfAll)
}

func (folder Folder) readRevocations(stage RevocationStage) (list []Revocation, _ error) {
	for _, path := range folder.revokedPaths(string(stage)) {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if last := bytes.LastIndexByte(text, '\n') + 1; !isWhole(text[last:]) {
			text = text[:last]
		}
		number := 0
		for line := range bytes.Lines(text) {
			number++
			quoted, digits, _ := bytes.Cut(bytes.TrimSpace(line), []byte("\t"))
			name, nameErr := strconv.Unquote(string(quoted))
			before, timeErr := strconv.ParseUint(string(digits), 10, 64)
			if nameErr != nil || timeErr != nil {
				return nil, fmt.Errorf("%s: line %d is damaged; mend or remove it", path, number)
			}
			list = append(list, Revocation{name, before})
		}
	}
	return list, nil
}
