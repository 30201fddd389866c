package replicaserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

var errRevoked = errors.New("the certificate is revoked")

// revocations keeps revoked nodes and operators out. It indexes the node's
// list under a lock of its own, since that list may be long.
type revocations struct {
	list    atomic.Pointer[[]broker.Revocation]
	changed chan struct{}

	mu       sync.Mutex
	indexed  int
	lastEdge int // the place in the list of the latest revocation of an edge, from 1
	latest   map[wire.Key]uint64
	conns    sync.Map // of *conn, the authenticated ones
}

func (r *revocations) known() []broker.Revocation {
	if list := r.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (r *revocations) publish(list []broker.Revocation) {
	if len(list) > len(r.known()) {
		r.list.Store(new(list))
		signal(r.changed)
	}
}

func (r *revocations) revoked(id pki.Identity) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index()
	return id.Issued < r.latest[wire.KeyOf(id.Name)]
}

// edgeEpoch rises with each revocation of an edge, alike on every replica.
func (r *revocations) edgeEpoch() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index()
	return uint64(r.lastEdge)
}

func (r *revocations) index() {
	if r.latest == nil {
		r.latest = make(map[wire.Key]uint64)
	}
	for _, v := range r.known()[r.indexed:] {
		r.latest[v.Key] = v.IssuedBefore
		if r.indexed++; pki.IsEdgeName(v.Name) {
			r.lastEdge = r.indexed
		}
	}
}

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
// returns, its certificate is revoked or ctx ends.
func (s *server) hold(ctx context.Context, c *conn, serve func(context.Context, *conn) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, c.close)
	s.revocations.conns.Store(c, nil)
	defer s.revocations.conns.Delete(c)
	if s.revocations.revoked(c.peer) {
		return errRevoked
	}
	return serve(ctx, c)
}
