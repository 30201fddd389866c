package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"corvale.example/harrowgate/internal/base/periodic"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// ErrClusterReplaced stops a replica for good. Its data folder is left as it is.
var ErrClusterReplaced = errors.New("an operator has replaced this cluster")

// statementPeriod is how often a replica looks for a statement that somebody has put in its folder.
const statementPeriod = time.Second

// checkReplaced returns ErrClusterReplaced if the replica's folder has the authority's statement of that.
// It returns another error for any other file of that name.
func checkReplaced(cfg config.Replica) error {
	file := filepath.Join(cfg.Dir, config.StatementFile)
	statement, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	var successor [16]byte
	if err == nil {
		successor, err = cfg.Credential.ReplacedBy(statement)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return replacedError(successor, file)
}

func replacedError(successor [16]byte, file string) error {
	return fmt.Errorf("%w by cluster %x, as %s proves; keep the data folder, which may have writes that the new cluster lacks", ErrClusterReplaced, successor, file)
}

// watchStatement stops the replica once checkReplaced says so, and warns of a file that proves nothing.
func (s *server) watchStatement(ctx context.Context) {
	var warned bool
	periodic.Every(ctx, statementPeriod, func() {
		err := checkReplaced(s.config)
		if errors.Is(err, ErrClusterReplaced) {
			s.halt(err)
		} else if err != nil && !warned {
			s.log.Warn("a file in the replica's folder is ignored", "error", err)
		}
		warned = err != nil
	})
}

// hearStatement takes a statement from an edge. The replica checks it itself, so that no edge can stop it without one.
func (s *server) hearStatement(statement []byte) error {
	successor, err := s.config.Credential.ReplacedBy(statement)
	if err != nil {
		return err
	}
	file := filepath.Join(s.config.Dir, config.StatementFile)
	s.halt(errors.Join(replacedError(successor, file), config.WritePrivate(file, pki.StatementPEM(statement))))
	return nil
}
