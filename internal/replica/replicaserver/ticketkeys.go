package replicaserver

import (
	"context"
	"crypto/rand"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The seeds of ticket keys never touch the log, and a disk only when locked. The first group's primary draws them, and each
// edge keeps sending every replica the keys that it has, and takes that replica's
// in return. So they outlast a failover, and a restart of either sort of node.

// tradeKeys takes an edge's TicketKeys frame, and answers with this replica's.
func (s *server) tradeKeys(c *conn, out *sendQueue, frame wire.Frame) (err error) {
	theirs, err := seal.DecodeRing(frame.Body())
	if err != nil {
		return err
	}
	s.enter(func() {
		// The revocation that raises the epoch is applied in the same step, so the
		// edge that it shuts out never sees the keys that replace its own.
		if s.revocations.revoked(c.peer) {
			err = errRevoked
			return
		}
		now := uint32(s.node.Date().Unix())
		ring := s.ticketKeys.InEpoch(uint64(s.node.Revocations().Tickets().Epoch)).Merge(now, theirs)
		ring.Use = s.node.Revocations().Tickets().Use
		if s.node.Status().IsPrimary && s.config.Group().Index == 0 && s.node.Format() >= wire.OldestFormat {
			ring = ring.Draw(now, func(b []byte) { rand.Read(b) })
		}
		s.ticketKeys = *ring
		s.post(out, ring.Append(nil)) // if the link is that far behind, it is about to be closed
	})
	return err
}

// eraseKeys drops the keys whose tickets have ended, even if no edge is linked.
func (s *server) eraseKeys(ctx context.Context) {
	every(ctx, time.Minute, func() {
		s.enter(func() { s.ticketKeys = *s.ticketKeys.Merge(uint32(s.node.Date().Unix()), new(seal.Ring)) })
	})
}
