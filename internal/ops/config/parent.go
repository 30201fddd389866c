package config

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// ParentEdgesFile lies in the folders of a successor's edges, and beside its authority's key.
	// Each line is the address of an edge of a cluster that it replaces.
	ParentEdgesFile = "parent-edges.txt"
	// OlderVisitorFile, in the folder of a successor's edge, has a credential from the parent's authority, if the successor began with a newer one.
	OlderVisitorFile = "older-visitor.pem"
	// ownEdgesFile, beside the authority's key, has the binary addresses for which edges' folders were made. An edit of cluster.toml leaves it alone.
	ownEdgesFile = "own-edges.txt"
)

func (c Cluster) noteEdges() error {
	return Notes(c.authorityFile(ownEdgesFile)).Add(c.BinaryAddresses()...)
}

// EdgesEver returns each binary address at which an edge of this cluster, or of one that it replaces, may run.
// It passes over files that cannot be read, since those must not stop a salvage.
func (c Cluster) EdgesEver() []string {
	ancestors, _ := Notes(c.authorityFile(ParentEdgesFile)).Read()
	own, _ := Notes(c.authorityFile(ownEdgesFile)).Read()
	for place := range c.Edges { // version 0.5.0 and earlier kept no ownEdgesFile
		own = append(own, c.addressesBeforeEdit(place)...)
	}
	return slices.Concat(ancestors, own, c.BinaryAddresses())
}

// addressesBeforeEdit returns those that an edge's folder was made for, if cluster.toml now has another.
func (c Cluster) addressesBeforeEdit(place int) (addresses []string) {
	e, err := LoadEdge(c.EdgeDir(place))
	if err != nil {
		return nil
	}
	_, port, _ := net.SplitHostPort(e.Listen.Binary)
	for _, host := range e.Credential.Hosts() {
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	if slices.Contains(addresses, c.Edges[place].Binary) {
		return nil
	}
	return addresses
}

// NoteParentEdges adds to the addresses at which the cluster's edges are to look for those that they replace.
func (c Cluster) NoteParentEdges(addresses []string) error {
	return Notes(c.authorityFile(ParentEdgesFile)).Add(addresses...)
}

// ParentEdges returns the addresses from NoteParentEdges, but for those that the cluster has taken over.
func (c Cluster) ParentEdges() ([]string, error) {
	addresses, err := Notes(c.authorityFile(ParentEdgesFile)).Read()
	own := c.BinaryAddresses()
	return slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(own, address) }), err
}

// TellOfParent writes the cluster's ParentEdges and Visitors in the folder of one of its edges.
func (c Cluster) TellOfParent(place int) error {
	addresses, err := c.ParentEdges()
	return errors.Join(err, WriteParentEdges(c.EdgeDir(place), addresses), c.copyVisitors(filepath.Join(c.EdgeDir(place), visitorsDir)))
}

// IssueOlderVisitors writes each edge's OlderVisitorFile, and keeps a visitor for the signer and later edges. It must follow State.
func (c Cluster) IssueOlderVisitors(older *pki.Authority) error {
	replaced, err := c.Replaces()
	if err == nil {
		err = c.KeepVisitor(older)
	}
	for place := 0; place < len(c.Edges) && err == nil; place++ {
		var visitor *pki.Credential
		if visitor, err = older.For(c.ID).Issue(pki.Identity{Name: c.EdgeName(place), Role: pki.RoleEdge, Replaces: replaced}); err == nil {
			err = errors.Join(vfs.MakeDir(c.EdgeDir(place)), WritePrivate(filepath.Join(c.EdgeDir(place), OlderVisitorFile), visitor.PEM()))
		}
	}
	return err
}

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
