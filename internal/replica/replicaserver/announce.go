package replicaserver

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// announceEvery is the time between two tries to reach an edge that is down.
const announceEvery = time.Second

// announce tells each edge where a new lineup is, once in each run in which this replica leads.
// An edge that was down throughout a resize has no other way to find the group once the old replicas have gone.
func (s *server) announce(ctx context.Context) {
	if s.config.Forked == nil {
		return
	}
	var telling sync.WaitGroup
	for _, address := range s.config.Forked.Edges {
		telling.Go(func() {
			ctx, told := context.WithCancel(ctx)
			defer told()
			every(ctx, announceEvery, func() {
				var own wire.Lineup
				s.enter(func() {
					if p := s.node.Lineups().Current; s.node.Status().IsPrimary && p.Addresses != "" {
						own = wire.Lineup{Number: uint16(p.Number), Size: uint8(p.Size), Begun: true, Addresses: p.Addresses}
					}
				})
				if own.Begun && s.tellEdge(ctx, address, own) == nil {
					told()
				}
			})
		})
	}
	telling.Wait()
}

// tellEdge returns nil once the edge has echoed the frame.
func (s *server) tellEdge(ctx context.Context, address string, own wire.Lineup) error {
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: s.config.Credential.ClientTLS(pki.RoleEdge)}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	limited := conn.SetDeadline(time.Now().Add(pulseTimeout))
	_, sent := conn.Write(own.Append(nil))
	echo, err := wire.ReadFrame(conn, nil, wire.MaxClientFrame)
	if err == nil && echo.Type() != wire.TypeLineup {
		err = wire.ErrMalformed
	}
	return errors.Join(limited, sent, err)
}
