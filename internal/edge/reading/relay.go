// Package reading serves the reads that an edge's core has permitted, from the
// replicas. The doors use only Relay.Read.
package reading

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/links"
)

const (
	// maxReadBytes is about the most that one read brings.
	maxReadBytes = 1 << 20
	// maxFollowBytes replaces it for a follower that is behind, and took its last
	// answer within quickDelivery. A replica is asked once a round trip, so this
	// much must outlast one.
	maxFollowBytes = 3 << 20
	quickDelivery  = 250 * time.Millisecond
	// MaxFollowers bounds the followers whose reads overlap, each of which holds
	// up to three answers. Others take one read after another.
	MaxFollowers = 16
	// MaxWait is the longest that a read waits for a record.
	MaxWait = 30 * time.Second
	// readTimeout is how long a replica may take beyond a read's wait.
	readTimeout = 10 * time.Second
	// readCheck is how often a waiting read looks whether its replica still serves.
	readCheck = 250 * time.Millisecond
	// maxIdleReadLinks bounds the unused connections kept to one replica.
	maxIdleReadLinks = 16
)

var (
	errNoReplica = errors.New("no replica that could answer it is serving")
	errAbandoned = errors.New("the replica stopped serving, or took too long")
)

// A Relay passes reads to replicas, each on a connection that carries nothing
// else meanwhile. So records never queue in front of a write's answer.
type Relay struct {
	hub   *hub.Hub
	links *links.Links
	// fetching has a token for each read that is at a replica.
	fetching chan struct{}
	// following has one for each follower whose reads overlap.
	following chan struct{}
	buffers   spare.Buffers // for answers

	mu   sync.Mutex
	idle [][]*tls.Conn // by replica
}

// NewRelay returns a relay that uses at most so many open files.
func NewRelay(h *hub.Hub, l *links.Links, files int) *Relay {
	replicas := l.Count()
	return &Relay{
		hub: h, links: l,
		fetching:  make(chan struct{}, max(files-replicas*maxIdleReadLinks, files/2)),
		following: make(chan struct{}, min(MaxFollowers, files/32)),
		idle:      make([][]*tls.Conn, replicas),
	}
}

// watch returns a context that ends after timeout, or when the replica stops
// serving.
func (r *Relay) watch(ctx context.Context, index int, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	r.hub.Workers.Go(func() {
		for serves := true; serves; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(readCheck):
			}
			serves = r.hub.Core.Uplink.Serves(r.hub.Lock(), index)
			r.hub.Unlock()
		}
		cancel()
	})
	return ctx, cancel
}

func (r *Relay) takeIdle(index int) *tls.Conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	idle := r.idle[index]
	if len(idle) == 0 {
		return nil
	}
	r.idle[index] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (r *Relay) putIdle(index int, link *tls.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.idle[index]) < maxIdleReadLinks {
		r.idle[index] = append(r.idle[index], link)
	} else {
		_ = link.NetConn().Close()
	}
}

// Close must follow the last read.
func (r *Relay) Close() {
	for index := range r.idle {
		for link := r.takeIdle(index); link != nil; link = r.takeIdle(index) {
			_ = link.NetConn().Close()
		}
	}
}
