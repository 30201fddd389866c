package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file is a replica's part in stopping the histories that the salvage of one group has replaced: see package salvaged.

// groupReplacedError stops a replica for good, as ErrClusterReplaced does.
type groupReplacedError struct{ error }

func (groupReplacedError) Is(target error) bool { return target == ErrClusterReplaced }

// checkSalvaged returns that error if a book shows that the replica's history has been replaced.
func checkSalvaged(cfg config.Replica, book *salvaged.Book) error {
	if err := book.Check(cfg.Group().Index, cfg.History()); err != nil {
		return groupReplacedError{fmt.Errorf("%w, as %s proves; keep the data folder, which may have writes that the new history lacks. "+
			"If this folder is from the latest salvage, that one did not know of an earlier: salvage again while an edge or another group runs", err, salvaged.FileName)}
	}
	return nil
}

// openSalvaged returns the book of a replica that may start.
func openSalvaged(cfg config.Replica, options Options) (*salvaged.Book, error) {
	book, err := salvaged.Open(cfg.Dir, cfg.Credential)
	if err != nil {
		options.Logger.Warn("a file in the replica's folder is ignored", "error", err)
	}
	return book, checkSalvaged(cfg, book)
}

// hearOfSalvages takes an edge's statements. One that this replica cannot verify may be of an authority that has since been retired.
func (s *server) hearOfSalvages(statements []byte) {
	if err := s.salvaged.Learn(statements); err != nil {
		s.warn("an edge's word on a salvaged group is ignored", "error", err)
	}
	if err := checkSalvaged(s.config, s.salvaged); err != nil {
		s.halt(errors.Join(err, s.salvaged.Save()))
	}
}

// tellOfSalvages sends an edge the book, unless it has been sent this version.
func (s *server) tellOfSalvages(c *conn, out *sendQueue, sent *int) {
	if !c.speaks.Has(rule.SalvagedGroups) {
		return
	}
	if frame := s.salvaged.AppendNews(nil, sent); frame != nil {
		s.enter(func() { s.post(out, frame) })
	}
}

// tellRefusedEdge sends the book to an edge that is about to be refused. One that was removed while it was lost would otherwise serve the old replicas of a salvaged group.
func (s *server) tellRefusedEdge(c *conn) {
	frame := s.salvaged.AppendNews(nil, new(int))
	if frame == nil || c.peer.Role != pki.RoleEdge || !c.speaks.Has(rule.SalvagedGroups) {
		return
	}
	if _, err := c.Write(frame); err == nil && c.tls.CloseWrite() == nil && c.tls.SetReadDeadline(time.Now().Add(pulseTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, c, wire.MaxClientFrame) // closing first could reset the connection before the frame is read
	}
}

// keepSalvaged saves the book, and adds the replica's own statement once it serves a history that a salvage began.
func (s *server) keepSalvaged(ctx context.Context) {
	stated := s.config.Group().ID == config.ID{} || s.config.Credential.Spare != nil // neither can make one
	every(ctx, statementPeriod, func() {
		var err error
		if !stated {
			if status := s.status(); status.Serving {
				if stated = true; status.Lineage.History.Began != 0 {
					err = s.stateHistory()
				}
			}
		}
		if err = errors.Join(err, s.salvaged.Save()); err != nil {
			s.warn("cannot keep the proof that a group has been salvaged", "error", err)
		}
	})
}

func (s *server) stateHistory() error {
	statement, err := s.config.Credential.StateHistory()
	if err != nil {
		return err
	}
	return s.salvaged.Add(statement)
}
