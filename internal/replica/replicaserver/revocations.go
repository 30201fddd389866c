package replicaserver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var errRevoked = errors.New("the certificate is revoked")

// revocations keeps revoked nodes and operators out.
type revocations struct {
	node    *replica.Node // nil in a replica that has retired
	list    *blocklist.List
	failure saveFailure
	last    wire.Commit // the latest applied; guarded by the node's lock
	// saved is the latest applied that is in the blocklist's file.
	saved   atomic.Uint64
	unsaved chan struct{}
	conns   sync.Map // of *conn, the authenticated ones
}

// watchRevocations is called with the node's lock held, after each event.
func (s *server) watchRevocations() {
	if last := s.node.Revocations().Last(); last != s.revocations.last {
		s.revocations.last = last
		signal(s.revocations.unsaved)
		s.shutOutRevoked()
	}
}

func (r *revocations) revoked(id pki.Identity) bool { return id.IsRevokedIn(r.timeOf) }

// timeOf returns the time of a name's revocation, by the file or the log, or 0.
func (r *revocations) timeOf(name string) uint64 {
	before := r.list.RevokedBefore(name)
	if r.node != nil {
		before = max(before, r.node.Revocations().RevokedBefore(wire.KeyOf(name)))
	}
	return before
}

// shutOutRevoked closes the connections of revoked certificates. The caller holds the node's
// lock, so from its next event on the node neither hears nor counts such a peer.
func (s *server) shutOutRevoked() {
	for key := range s.revocations.conns.Range {
		if c := key.(*conn); !c.revoked && s.revocations.revoked(c.peer) {
			c.revoked = true
			c.close()
		}
	}
	for i := range s.peers {
		if control := s.peers[i].routes[vsr.ChannelControl]; control.in != nil && control.in.revoked {
			control.in = nil
			s.node.PeerDown(i)
		}
	}
}

// hold runs serve on an authenticated connection, and closes it when serve
// returns, its certificate is revoked, either side's expires, or ctx ends.
func (s *server) hold(ctx context.Context, c *conn, serve func(context.Context, *conn) error) error {
	ends := []time.Time{s.config.Credential.Current().Expires, c.tls.ConnectionState().PeerCertificates[0].NotAfter}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.running.Go(func() { s.endWith(ctx, slices.MinFunc(ends, time.Time.Compare), cancel) })
	context.AfterFunc(ctx, c.close)
	s.revocations.conns.Store(c, nil)
	defer s.revocations.conns.Delete(c)
	if !s.revocations.revoked(c.peer) {
		return serve(ctx, c)
	}
	s.tellRefusedEdge(c)
	if peer, ok := c.peer.ReplicaIndex(); ok && peer < s.book.Len() {
		return cmp.Or(s.book.CheckCertificate(peer, c.peer.Issued), errRevoked)
	}
	return errRevoked
}
