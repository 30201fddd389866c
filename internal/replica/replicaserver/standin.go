package replicaserver

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/base/periodic"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/store"
)

// slowCheckEvery is how often a replica that is opening its folder looks whether its disk is slow.
const slowCheckEvery = 50 * time.Millisecond

// standInIfSlow runs a stand-in from when the disk proves slow until the result is called, which frees the peers' port.
// A machine to which the replica is moving has no vote, and so needs none.
func (s *server) standInIfSlow(ctx context.Context) (standDown func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		waiting, slow := context.WithCancel(ctx)
		defer slow()
		periodic.Every(waiting, slowCheckEvery, func() {
			if s.diskTimer.isSlow() && !s.isArriving() {
				slow()
			}
		})
		if ctx.Err() != nil {
			return
		}
		s.log.Warn("the disk is very slow; until the data folder is open, this replica votes in a cold start as one with a damaged disk")
		if err := s.runStandIn(ctx); ctx.Err() == nil {
			s.log.Error("this replica cannot vote until its data folder is open", "error", err)
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}

// runStandIn serves the peers with a node that has a blank disk, until ctx ends. It serves nobody else, and runs none of that node's jobs.
func (s *server) runStandIn(ctx context.Context) error {
	in := newServer(s.config, s.options)
	in.process, in.book, in.revocations.list = s.process, s.book, s.revocations.list
	in.past.known = true // there is no folder to mark
	disk, found, err := store.OpenBlank()
	if err != nil {
		return err
	}
	node := nodeConfig(s.config)
	node.StandIn = true
	in.node = replica.New(node, in, disk, found)
	peers, err := listenAt(ctx, "peer", s.config.Listen.Peer)
	if err != nil {
		return err
	}
	if s.options.WrapPeer != nil {
		peers = s.options.WrapPeer(peers)
	}
	ctx, in.halt = context.WithCancelCause(ctx)
	in.halted = ctx.Done()
	in.dialPeers(ctx)
	in.running.Go(func() { in.tick(ctx) })
	in.running.Go(func() { in.watchClocks(ctx) })
	in.running.Go(func() { in.accept(ctx, peers, pki.RoleReplica, in.servePeer) })
	<-ctx.Done()
	_ = peers.Close()
	in.running.Wait()
	return context.Cause(ctx)
}
