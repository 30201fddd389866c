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

// WriteParentEdges writes that file in an edge's folder, if there are any addresses.
func WriteParentEdges(dir string, addresses []string) error {
	if len(addresses) == 0 {
		return nil
	}
	return WritePrivate(filepath.Join(dir, ParentEdgesFile), []byte(strings.Join(addresses, "\n")+"\n"))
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
