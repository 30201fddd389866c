package auditing

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// A register only grows, so a copy that has another's last grant has all of that one's grants. The cluster's directory keeps
// the last grant of each copy that has gone its own way. A folder that has all of those knows every credential that the cluster was told of.

// maxEnds bounds those copies. With so many, a folder that lacks one more is all but sure to lack another too.
const maxEnds = 64

// newEnd returns what the directory has yet to learn of a folder's register, or nil.
func newEnd(cluster config.Cluster, known []admin.RegisterEnd) (*admin.RegisterEnd, error) {
	last, err := registry.Of(cluster).LastGrant()
	if err != nil || last.Name == "" || slices.ContainsFunc(known, func(e admin.RegisterEnd) bool { return e.Is(last) }) {
		return nil, err
	}
	authority, err := cluster.Authority()
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	lacking, lackingErr := LackingEnds(cluster, known)
	if err := errors.Join(err, lackingErr); err != nil || len(lacking) >= maxEnds {
		return nil, err
	}
	host, _ := os.Hostname() // the folder is named only to help an operator find it
	path, _ := filepath.Abs(cluster.Dir)
	end := &admin.RegisterEnd{Copy: rand.Text(), Name: last.Name, Issued: last.Issued, Authority: authority.Newest(), Folder: fmt.Sprintf("%.64s:%.128s", host, path)}
	if at := slices.IndexFunc(known, func(e admin.RegisterEnd) bool { return !slices.Contains(lacking, e) }); at >= 0 {
		end.Copy = known[at].Copy
	}
	return end, nil
}

// LackingEnds returns those that a folder's register lacks. It leaves out any whose authority has been retired.
func LackingEnds(cluster config.Cluster, known []admin.RegisterEnd) ([]admin.RegisterEnd, error) {
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, e := range known {
		names = append(names, e.Name)
	}
	register, err := registry.Of(cluster).Register(names)
	return slices.DeleteFunc(slices.Clone(known), func(e admin.RegisterEnd) bool {
		return !authority.Has(e.Authority) || slices.ContainsFunc(register.Grants[e.Name], e.Is)
	}), err
}
