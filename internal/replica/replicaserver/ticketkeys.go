package replicaserver

import (
	"context"
	"crypto/rand"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Ticket keys never touch the log or the disk. The primary draws them, and each
// edge keeps sending every replica the keys that it has, and takes that replica's
// in return. So they outlast a failover, and a restart of either sort of node.

// tradeKeys takes an edge's TicketKeys frame, and answers with this replica's.
func (s *server) tradeKeys(c *conn, out *outbox, frame wire.Frame) (err error) {
	theirs, _, err := seal.DecodeRing(frame.Body())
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
		clock := s.node.Clock()
		ring, told := s.ticketKeys.InEpoch(s.revocations.edgeEpoch()).Merge(uint32(clock.Unix()), theirs), int64(0)
		if s.node.Status().IsPrimary && s.node.Format() >= wire.Format2 {
			ring, told = ring.Draw(uint32(clock.Unix()), func(b []byte) { rand.Read(b) }), clock.UnixMilli()
		}
		s.ticketKeys = *ring
		s.post(out, ring.Append(nil, told)) // if the link is that far behind, it is about to be closed
	})
	return err
}

// eraseKeys drops the keys whose tickets have ended, even if no edge is linked.
func (s *server) eraseKeys(ctx context.Context) {
	every(ctx, time.Minute, func() {
		s.enter(func() { s.ticketKeys = *s.ticketKeys.Merge(uint32(s.node.Clock().Unix()), new(seal.Ring)) })
	})
}
