package links

import (
	"crypto/tls"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Announced takes a connection on which one of the group's replicas says where its lineup is, and which of its replicas have moved.
// The edge turns to that lineup only if it has no primary.
func (s *Links) Announced(conn *tls.Conn, from pki.Identity) error {
	if from.Spare != nil {
		return errors.New("a spare's word on its own seat proves nothing")
	}
	var m wire.Lineup
	limited := conn.SetDeadline(time.Now().Add(dialTimeout))
	frame, err := wire.ReadFrame(conn, nil, wire.MaxClientFrame)
	if err != nil || frame.Type() != wire.TypeLineup {
		return errors.Join(err, wire.ErrMalformed)
	}
	book, err := wire.ReadFrame(conn, nil, wire.MaxClientFrame)
	if err != nil || book.Type() != wire.TypeBook {
		return errors.Join(err, wire.ErrMalformed)
	}
	if err := from.CheckGroup(s.hub.Core.Group()); err != nil {
		// This edge may be the one whose history is replaced. The statements that follow need no trust in their bearer.
		if statements, unread := wire.ReadFrame(conn, nil, wire.MaxClientFrame); unread == nil && statements.Type() == wire.TypeSalvaged {
			err = errors.Join(err, s.Salvaged.Learn(statements.Body()))
		}
		return err
	}
	if err := errors.Join(limited, m.Decode(frame.Body()), from.CheckLineup(int(m.Number))); err != nil {
		return err
	}
	now, core := s.hub.Lock(), s.hub.Core
	for _, name := range []string{from.Name, pki.LineupName(from.Group, from.Lineup)} {
		err = errors.Join(err, core.CheckRevoked(edge.Identity{Name: name, Issued: from.Issued}))
	}
	if err == nil && core.Uplink.Ready(now) != nil {
		core.Uplink.Announced(m)
		nowait.Send(s.resized)
	}
	s.hub.Unlock()
	current := s.current.Load()
	if err != nil || current.number < m.Number { // the replica tries again, by when the links have turned to its lineup
		return err
	} else if current.number == m.Number && !(&link{Links: s, lineup: current}).hear(from, book.Body()) {
		return nil // it tries again too, since nothing is saved yet
	}
	_, err = conn.Write(frame)
	return err
}

// AskSplits takes the same connection from a replica of a group that the edge does not know, and returns what that replica knows of splits.
func AskSplits(conn *tls.Conn) (m wire.Splits, _ error) {
	limited := conn.SetDeadline(time.Now().Add(dialTimeout))
	_, err := conn.Write(wire.AppendEmpty(nil, wire.TypeSplits))
	var frame wire.Frame
	for err = errors.Join(limited, err); err == nil; {
		if frame, err = wire.ReadFrame(conn, frame, wire.MaxFrame); err == nil && frame.Type() == wire.TypeSplits {
			err = m.Decode(frame.Body())
			break
		}
	}
	return m, err
}

// Moves returns what the edge has heard of the moves of the replicas that serve the group.
func (s *Links) Moves() []config.Residence { return s.current.Load().book.Moves() }
