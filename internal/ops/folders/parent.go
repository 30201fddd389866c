package folders

import (
	"errors"
	"net"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// ownEdgesFile, beside the authority's key, has the binary addresses for which edges' folders were made. An edit of cluster.toml leaves it alone.
const ownEdgesFile = "own-edges.txt"

func noteEdges(c config.Cluster) error {
	return config.Notes(c.AuthorityFile(ownEdgesFile)).Add(c.BinaryAddresses()...)
}

// EdgesEver returns each binary address at which an edge of this cluster, or of one that it replaces, may run.
// It passes over files that cannot be read, since those must not stop a salvage.
func EdgesEver(c config.Cluster) []string {
	ancestors, _ := config.Notes(c.AuthorityFile(config.ParentEdgesFile)).Read()
	own, _ := config.Notes(c.AuthorityFile(ownEdgesFile)).Read()
	for place := range c.Edges { // version 0.5.0 and earlier kept no ownEdgesFile
		own = append(own, addressesBeforeEdit(c, place)...)
	}
	return slices.Concat(ancestors, own, c.BinaryAddresses())
}

// addressesBeforeEdit returns those that an edge's folder was made for, if cluster.toml now has another.
func addressesBeforeEdit(c config.Cluster, place int) (addresses []string) {
	e, err := config.LoadEdge(c.EdgeDir(place))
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
func NoteParentEdges(c config.Cluster, addresses []string) error {
	return config.Notes(c.AuthorityFile(config.ParentEdgesFile)).Add(addresses...)
}

// ParentEdges returns the addresses from NoteParentEdges. Those that the cluster lists as its own are among them,
// since an old edge may start there before the new one is installed, or in its place.
func ParentEdges(c config.Cluster) ([]string, error) {
	return config.Notes(c.AuthorityFile(config.ParentEdgesFile)).Read()
}

// TellOfParent writes the cluster's ParentEdges and Visitors in the folder of one of its edges.
func TellOfParent(c config.Cluster, place int) error {
	addresses, err := ParentEdges(c)
	return errors.Join(err, config.WriteParentEdges(c.EdgeDir(place), addresses), copyVisitors(c, filepath.Join(c.EdgeDir(place), config.VisitorsDir)))
}

// IssueOlderVisitors writes each edge's OlderVisitorFile, and keeps a visitor for the signer and later edges. It must follow State.
func IssueOlderVisitors(c config.Cluster, older *pki.Authority) error {
	replaced, err := Replaces(c)
	if err == nil {
		err = KeepVisitor(c, older)
	}
	for place := 0; place < len(c.Edges) && err == nil; place++ {
		var visitor *pki.Credential
		if visitor, err = older.For(c.ID).Issue(pki.Identity{Name: c.EdgeName(place), Role: pki.RoleEdge, Replaces: replaced}); err == nil {
			err = errors.Join(config.MakeFolder(c.EdgeDir(place)), config.WritePrivate(filepath.Join(c.EdgeDir(place), config.OlderVisitorFile), visitor.PEM()))
		}
	}
	return err
}
