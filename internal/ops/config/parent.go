package config

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"corvale.example/harrowgate/internal/base/textfile"
)

// ParentEdgesFile lies in the folders of a successor's edges. Each line is the address of one of the old cluster's edges.
const ParentEdgesFile = "parent-edges.txt"

// WriteParentEdges writes that file for each of a new cluster's edges. It leaves out the addresses that those have taken over.
func (c Cluster) WriteParentEdges(parents ...Cluster) (err error) {
	var text []byte
	known := map[string]bool{}
	for i, cluster := range append([]Cluster{c}, parents...) {
		for _, e := range cluster.Edges {
			if i > 0 && !known[e.Binary] {
				text = fmt.Appendln(text, e.Binary)
			}
			known[e.Binary] = true
		}
	}
	for i := 0; i < len(c.Edges) && len(text) > 0; i++ {
		err = errors.Join(err, WritePrivate(filepath.Join(c.EdgeDir(i), ParentEdgesFile), text))
	}
	return err
}

// ParentEdges returns the addresses in the edge's ParentEdgesFile, if it has one. With an error it returns those that are sound.
func (e Edge) ParentEdges() (addresses []string, _ error) {
	file := filepath.Join(e.Dir, ParentEdgesFile)
	text, err := textfile.Read(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for address := range strings.FieldsSeq(string(text)) {
		if _, _, malformed := net.SplitHostPort(address); malformed != nil {
			err = fmt.Errorf("%s: %w", file, malformed)
		} else {
			addresses = append(addresses, address)
		}
	}
	return addresses, err
}
