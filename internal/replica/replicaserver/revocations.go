package replicaserver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
)

var errRevoked = errors.New("the certificate is revoked")

// revocations keeps revoked nodes and operators out.
type revocations struct {
	node    *replica.Node
	last    wire.Commit // the latest seen; guarded by the node's lock
	changed chan struct{}
	conns   sync.Map // of *conn, the authenticated ones
}

// watch is called with the node's lock held, after each event.
func (r *revocations) watch() {
	if last := r.node.LastRevocation(); last != r.last {
		r.last = last
		signal(r.changed)
	}
}

func (r *revocations) revoked(id pki.Identity) bool { return r.node.Revoked(id.Name, id.Issued) }

// edgeEpoch rises with each revocation of an edge, alike on every replica. The
// caller holds the node's lock.
func (r *revocations) edgeEpoch() wire.Commit { return r.node.EdgeRevoked() }

// enforce closes the connections that each new revocation covers.
func (r *revocations) enforce(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.changed:
		}
		for key := range r.conns.Range {
			if c := key.(*conn); r.revoked(c.peer) {
				c.close()
			}
		}
	}
}

// hold runs serve on an authenticated connection, and closes it when serve
// returns, its certificate is revoked, either side's expires, or ctx ends.
func (s *server) hold(ctx context.Context, c *conn, serve func(context.Context, *conn) error) error {
	ends := []time.Time{s.config.Credential.Expires, c.tls.ConnectionState().PeerCertificates[0].NotAfter}
	ctx, cancel := context.WithDeadline(ctx, slices.MinFunc(ends, time.Time.Compare))
	defer cancel()
	context.AfterFunc(ctx, c.close)
	s.revocations.conns.Store(c, nil)
	defer s.revocations.conns.Delete(c)
	if s.revocations.revoked(c.peer) {
		return errRevoked
	}
	return serve(ctx, c)
}
