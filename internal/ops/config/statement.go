package config

import (
	"errors"
	"fmt"
	"os"

	"corvale.example/harrowgate/internal/proto/pki"
)

// StatementFile holds the authority's statement that a cluster replaces others. A successor has it beside
// the authority's key, so that it is backed up with that. In a replica's folder it stops that replica.
const StatementFile = "replaced.pem"

// StatementPath is where a successor's folder has that file.
func (c Cluster) StatementPath() string { return c.authorityFile(StatementFile) }

// Replaces returns the clusters that this one replaces, oldest first.
func (c Cluster) Replaces() ([][16]byte, error) {
	statement, err := os.ReadFile(c.StatementPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var replaced [][16]byte
	if err == nil {
		replaced, err = pki.Replaced(statement)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.StatementPath(), err)
	}
	return replaced, nil
}

// State has the authority state that this cluster replaces others, of which the last few are kept.
// It must come before the nodes' certificates are issued, since they repeat it.
func (c Cluster) State(authority *pki.Authority, replaced [][16]byte) error {
	replaced = replaced[max(0, len(replaced)-pki.MaxReplaced):]
	// Nobody keeps this certificate's key, so it is of no use but as a statement.
	credential, err := authority.For(c.ID).Issue(pki.Identity{Name: "statement", Role: pki.RoleEdge, Replaces: replaced})
	if err != nil {
		return err
	}
	return WritePrivate(c.StatementPath(), credential.Statement())
}
