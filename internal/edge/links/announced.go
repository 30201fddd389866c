package links

import (
	"crypto/tls"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Announced takes a connection on which one of the group's replicas says where its lineup is, and echoes that.
// The edge turns to that lineup only if it has no primary.
func (s *Links) Announced(conn *tls.Conn, from pki.Identity) error {
	var m wire.Lineup
	limited := conn.SetDeadline(time.Now().Add(dialTimeout))
	frame, err := wire.ReadFrame(conn, nil, wire.MaxClientFrame)
	if err != nil || frame.Type() != wire.TypeLineup {
		return errors.Join(err, wire.ErrMalformed)
	}
	if err := errors.Join(limited, m.Decode(frame.Body()), from.CheckGroup(s.hub.Core.Group()), from.CheckLineup(int(m.Number))); err != nil {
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
	known := core.Uplink.Lineups().Current.Number >= m.Number
	if s.hub.Unlock(); known && err == nil {
		_, err = conn.Write(frame)
	}
	return err
}
