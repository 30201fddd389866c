package folders

import (
	"errors"
	"fmt"
	"os"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// StatementPath is where a successor's folder has that file.
func StatementPath(c config.Cluster) string { return c.AuthorityFile(config.StatementFile) }

// Replaces returns the clusters that this one replaces, oldest first.
func Replaces(c config.Cluster) ([][16]byte, error) {
	statement, err := os.ReadFile(StatementPath(c))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var replaced [][16]byte
	if err == nil {
		replaced, err = pki.Replaced(statement)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", StatementPath(c), err)
	}
	return replaced, nil
}

// State has the authority state that this cluster replaces others, of which the last few are kept.
// It must come before the nodes' certificates are issued, since they repeat it.
func State(c config.Cluster, authority *pki.Authority, replaced [][16]byte) error {
	replaced = replaced[max(0, len(replaced)-pki.MaxReplaced):]
	// Nobody keeps this certificate's key, so it is of no use but as a statement.
	credential, err := authority.For(c.ID).Issue(pki.Identity{Name: "statement", Role: pki.RoleEdge, Replaces: replaced})
	if err != nil {
		return err
	}
	return config.WritePrivate(StatementPath(c), credential.Statement())
}
