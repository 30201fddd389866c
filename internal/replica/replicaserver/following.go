package replicaserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// newFollower returns one that copies from the replicas of a book. The caller sets its Dial.
func (s *server) newFollower(disk moving.Disk, goal moving.Goal, sources moving.Book, rate config.Size) *moving.Follower {
	var told time.Time
	return &moving.Follower{
		Goal: goal, Lineup: s.lineup(), Home: s.config.Index % sources.Len(), Rate: int64(rate), Book: sources, Clock: moving.SystemClock{},
		Disk: disk, Budget: int64(s.config.DiskBudget),
		Tell: func(doing string) {
			s.opening.moving.Store(&doing)
			if time.Since(told) > progressEvery {
				told = time.Now()
				s.log.Info("moving here", "doing", doing)
			}
		},
	}
}

func (s *server) dialPeerAsFollower(ctx context.Context, peer int, address string) (net.Conn, error) {
	return s.dialAsFollower(ctx, address, func(id pki.Identity) error { return s.checkDialled(id, peer) })
}

// dialAsFollower connects to the moving.Source at an address, if check accepts its replica.
func (s *server) dialAsFollower(ctx context.Context, address string, check func(pki.Identity) error) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	raw, err := s.options.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, s.config.Credential.ClientTLS(pki.RoleReplica))
	var id pki.Identity
	if err = conn.HandshakeContext(ctx); err == nil {
		id, err = pki.PeerIdentity(conn.ConnectionState())
	}
	if err == nil && id.Spare != nil && id.Spare.Peer != address {
		err = fmt.Errorf("%s answers there, and its address is %s", id.Spare.Name, id.Spare.Peer)
	}
	if err == nil && id.IsRevokedIn(s.revocations.list.RevokedBefore) {
		err = errRevoked
	}
	if err == nil {
		err = check(id)
	}
	if err == nil {
		_, err = conn.Write([]byte{peerVersion, moverRoute})
	}
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}

func (h host) Lend(index int, after vsr.Op, checkpoint bool) {
	h.enter(func() { h.node.Succession().Lend(index, after, checkpoint) })
}

// fedNode is the node as its follower sees it.
type fedNode struct{ *server }

func (n fedNode) Inherit(entries []vsr.Entry) (head vsr.Header, done vsr.Op) {
	n.enter(func() { head, done = n.node.Succession().Inherit(entries) })
	return head, done
}

func (n fedNode) Offer() (offer lineup.Offer) {
	n.enter(func() { offer = n.node.Succession().Offer() })
	return offer
}

func (n fedNode) Lineups() (lineups lineup.State) {
	n.enter(func() { lineups = n.node.Lineups() })
	return lineups
}

func (n fedNode) Elected() (elected bool) {
	n.enter(func() { elected = n.node.Succession().Elected() })
	return elected
}

func (n fedNode) HearClock(count clock.Count) { n.enter(func() { n.node.Clock().Hear(count) }) }

func (n fedNode) BeginLate(f vsr.Fork) { n.enter(func() { n.node.Succession().BeginLate(f) }) }
