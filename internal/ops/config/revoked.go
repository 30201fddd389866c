package config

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

// The folder lists every revocation that was asked for from it, since a cluster that is
// restored or salvaged has only those of its backup. Each line is a name in quotes, a tab and the
// time before which its certificates are revoked, in Unix nanoseconds.
const revokedFile = "revoked.txt"

// A Revocation refuses the certificates of a name that were issued before a time.
type Revocation struct {
	Name         string
	IssuedBefore uint64 // Unix nanoseconds
}

// revokedPaths returns where the list may lie: first beside the authority's key, so that it is
// backed up with that, and in a folder without the authority beside the cluster's file.
func (c Cluster) revokedPaths() [2]string {
	return [2]string{c.authorityFile(revokedFile), filepath.Join(c.Dir, revokedFile)}
}

// RecordRevocations adds to the folder's list, durably.
func (c Cluster) RecordRevocations(list []Revocation) error {
	paths := c.revokedPaths()
	path := paths[0]
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		path = paths[1]
	}
	return appendLines(path, func(out io.Writer) {
		for _, r := range list {
			fmt.Fprintf(out, "%s\t%d\n", strconv.Quote(r.Name), r.IssuedBefore)
		}
	})
}

// Revocations returns the latest recorded revocation of each name, in order of name.
func (c Cluster) Revocations() ([]Revocation, error) {
	latest := map[string]uint64{}
	for _, path := range c.revokedPaths() {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		number := 0
		// A line without its end was never reported as written.
		for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
			number++
			quoted, digits, _ := bytes.Cut(bytes.TrimSpace(line), []byte("\t"))
			name, nameErr := strconv.Unquote(string(quoted))
			before, timeErr := strconv.ParseUint(string(digits), 10, 64)
			if nameErr != nil || timeErr != nil {
				return nil, fmt.Errorf("%s: line %d is damaged; mend or remove it", path, number)
			}
			latest[name] = max(latest[name], before)
		}
	}
	var list []Revocation
	for _, name := range slices.Sorted(maps.Keys(latest)) {
		list = append(list, Revocation{name, latest[name]})
	}
	return list, nil
}
