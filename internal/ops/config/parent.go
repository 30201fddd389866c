package config

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// ParentEdgesFile lies in the folders of a successor's edges, and beside its authority's key.
	// Each line is the address of an edge of a cluster that it replaces.
	ParentEdgesFile = "parent-edges.txt"
	// OlderVisitorFile, in the folder of a successor's edge, has a credential from the parent's authority, if the successor began with a newer one.
	OlderVisitorFile = "older-visitor.pem"
)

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

// A replaced cluster stops at a handshake with a certificate that names it as replaced, but it knows no later authority.
// So before a successor gives up the authority that it began with, that signs a visitor: a credential for those handshakes alone.

// VisitorsDir, beside the authority's key and in edges' folders, has at most one visitor for the cluster and one for each ancestor.
const VisitorsDir = "visitors"

// Visitors returns those in the edge's folder. With an error it returns those that are sound.
func (e Edge) Visitors() ([]*pki.Credential, error) {
	return LoadVisitors(filepath.Join(e.Dir, VisitorsDir))
}

// LoadVisitors reads a folder of visitors. With an error it returns those that are sound.
func LoadVisitors(dir string) (visitors []*pki.Credential, err error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".pem" {
			continue
		}
		if visitor, unread := pki.Load(filepath.Join(dir, file.Name())); unread != nil {
			err = errors.Join(err, unread)
		} else {
			visitors = append(visitors, visitor)
		}
	}
	return visitors, err
}

// StatementFile holds the authority's statement that a cluster replaces others. A successor has it beside
// the authority's key, so that it is backed up with that. In a replica's folder it stops that replica.
const StatementFile = "replaced.pem"
