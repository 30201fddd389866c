package replicaserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// moverRoute is the route's number in the hello of a replica that is moving. See package moving.
const moverRoute = 255

// mover returns the follower of a replica whose node.toml says that it is moving here, or nil.
func (s *server) mover(disk moving.Disk, found vsr.Recovered) *moving.Follower {
	own := s.config.Residence()
	if own.Since <= s.book.Residence(s.config.Index).Since || s.config.Moved.CopyRate == 0 || found.Meta.Whole && !s.onEarlierData() {
		return nil
	}
	f := s.newFollower(disk, moving.Move{Since: own.Since, Address: own.Peer}, s.book, s.config.Moved.CopyRate)
	if f.Dial = s.dialPeerAsFollower; s.onEarlierData() {
		if f.Leftover = (&moving.Leftover{Head: found.Head}); found.Meta.Whole && s.mayBeCarried() {
			s.opening.leftover.Store(f.Leftover)
		}
	}
	if seat := s.config.Seat; seat != nil {
		f.Home, f.Roams, f.QuietRate = int(seat.Source)%s.book.Len(), true, quietRebuildRate
		f.Gained = func() { s.opening.gains.Add(1) }
	}
	return f
}

// Progress is how far a replica has got that has yet to take over.
type Progress struct {
	Doing string
	Full  bool   // its file system is
	Gains uint64 // as in healing.Answer
}

// acceptProbes hangs up on all who connect to the peers' port, until stop. That shows the primary that it can reach this machine.
func (s *server) acceptProbes(ctx context.Context) (stop func(), err error) {
	listener, err := listenAt(ctx, "peer", s.config.Listen.Peer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var accepting sync.WaitGroup
	accepting.Go(func() {
		if s.options.WhileMoving != nil {
			s.options.WhileMoving(ctx, listener, func() Progress {
				return Progress{s.opening.describe(), s.opening.spaceless.Load() > 0, s.opening.gains.Load()}
			})
			return
		}
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	})
	return func() {
		cancel()
		_ = listener.Close()
		accepting.Wait()
	}, nil
}

func (s *server) checkDialled(id pki.Identity, peer int) error {
	if want := pki.ReplicaNameIn(s.config.Group(), peer); id.Name != want {
		return fmt.Errorf("%s answers there, not %s: check peers in node.toml", id.Name, want)
	}
	return cmp.Or(id.CheckLineup(int(s.lineup())), s.book.CheckCertificate(peer, id.Issued), s.book.CheckSeat(peer, id))
}

// tradeBooks tells a peer where the replicas are, and learns the same. It cuts off the old
// machine of each that has moved.
func (s *server) tradeBooks(c *conn) error {
	own, _ := s.book.Encode()
	err := errors.Join(c.send(binary.LittleEndian.AppendUint32(nil, uint32(len(own))), own), c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout)))
	if err != nil {
		return err
	}
	theirs, err := readGreeting(c)
	if err != nil {
		return err
	}
	s.noteMoves(s.book.Learn(theirs))
	return c.socket.SetReadDeadline(time.Time{})
}

// noteMoves follows a change to the book.
func (s *server) noteMoves(moved []int, err error) {
	if err != nil {
		s.log.Warn("cannot keep the replicas' new addresses", "error", err)
	}
	for _, peer := range moved {
		s.log.Info("a replica has moved", "replica", peer, "address", s.book.Residence(peer).Peer)
	}
	for key := range s.revocations.conns.Range {
		other := key.(*conn)
		if peer, ok := other.peer.ReplicaIndex(); ok && other.peer.Lineup == int(s.lineup()) && peer < s.book.Len() && s.book.CheckCertificate(peer, other.peer.Issued) != nil {
			other.close()
		}
	}
}

// tellMoves sends an edge the book, unless it has had this version.
func (s *server) tellMoves(out *sendQueue, sent *int) {
	if book, version := s.book.Encode(); version != *sent {
		*sent = version
		s.enter(func() { s.post(out, wire.AppendBook(nil, book)) })
	}
}

// host is the replica as one that is moving sees it.
type host struct{ *server }

func (h host) State() (state moving.State) {
	h.enter(func() { state = moving.StateOf(h.node) })
	state.Book, _ = h.book.Encode()
	return state
}

func (h host) name(replica int) string { return pki.ReplicaNameIn(h.config.Group(), replica) }

func (h host) IsShutOut(replica int, since uint64) bool {
	return h.node.Revocations().Covers(h.name(replica), since-1) || h.book.Residence(replica).Since >= since
}

func (h host) CheckOthers(ctx context.Context, but int, ready []int) error {
	status, err := backend(h).Status(ctx)
	if err != nil || !status.IsPrimary {
		return errors.Join(admin.ErrNotPrimary, err)
	}
	troubled := 0
	for i, standing := range status.Standings {
		var checking bool
		if h.enter(func() { checking = h.node.StillChecking(i) }); checking && i != but && !standing.Excused {
			return fmt.Errorf("replica %d has yet to check its older log", i)
		}
		if standing.Trouble == "" || standing.DiskFull { // a full one is level, and votes
			continue
		}
		troubled++
		// Moving a replica that is out of step costs no margin, and one that is excused or has no room may never catch up.
		alike := status.Standings[but].Trouble != "" && (standing.Excused || standing.NoRoom || slices.Contains(ready, i))
		if i != but && !alike || troubled > len(status.Standings)/2 {
			return fmt.Errorf("replica %d must be in step first, and %s", i, standing.Describe())
		}
	}
	return nil
}

func (h host) CheckMove(ctx context.Context, replica int, since uint64, address string) (err error) {
	h.enter(func() { err = h.checkStillWanted(replica, since) })
	if err != nil || address == "" {
		return err
	}
	if err := h.book.CheckArrival(replica, address, h.primaryDirectory().Sites()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	probe, err := h.options.Dial(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("the primary cannot reach it at %s, so check its name and its firewall: %w", address, err)
	}
	return probe.Close()
}

// movePlans returns the moves in a directory that have not happened.
func (h host) movePlans(d directory.Directory) (plans []admin.MovePlan) {
	for replica := range h.book.Len() {
		name := h.name(replica)
		to := admin.LoggedMove(d, h.config.History(), int(h.lineup()), name)
		if to.Since <= h.book.Residence(replica).Since {
			continue
		}
		replaced := h.node.Revocations().Covers(name, to.Since)
		calledOff := h.node.Revocations().Covers(admin.MovesOf(name), to.Since) && !h.IsShutOut(replica, to.Since)
		plans = append(plans, admin.MovePlan{Index: replica, Residence: to, CalledOff: calledOff || replaced})
	}
	return plans
}

// checkStillWanted fails if a move was called off, or if its take-over would not shut the old machine out. The caller holds the node.
func (h host) checkStillWanted(replica int, since uint64) error {
	if h.node.Revocations().Covers(admin.MovesOf(h.name(replica)), since) {
		return errors.New("this move was called off, so stop this machine")
	}
	var issued uint64
	if replica == h.config.Index {
		issued = h.config.Credential.Issued
	} else if old := h.peers[replica].routes[vsr.ChannelControl].in; old != nil {
		issued = old.peer.Issued
	}
	if issued >= since {
		return errors.New("the old machine's certificate is newer than this move, so run \"harrowgate move\" again")
	}
	return nil
}

// ShutOut revokes by key alone. The old machine is not stolen, and new ticket keys would cost every gateway a handshake.
func (h host) ShutOut(ctx context.Context, replica int, since uint64) error {
	name := h.name(replica)
	revocation := wire.Revocation{Key: wire.KeyOf(name), IssuedBefore: since}
	change, command := admin.Change{Revoke: []admin.Revocation{{Name: name, IssuedBefore: since}}}, broker.AppendRevokeKey(nil, revocation, "")
	// Clocks that were ahead may have dated the old machine, and the move must follow that date.
	if dated := max(h.book.Residence(replica).Since, h.revocations.timeOf(name)); dated > uint64(h.date().UnixNano()) && since <= dated+uint64(time.Second) {
		change.Postdated, command = true, broker.AppendAdopt(nil, nil, []wire.Revocation{revocation})
	}
	check := func() error { return errors.Join(backend(h).check(change), h.checkStillWanted(replica, since)) }
	var err error
	if h.enter(func() { err = check() }); err != nil {
		return err
	}
	if err := h.dismiss(ctx, replica); err != nil {
		return err
	}
	defer h.enter(func() { h.node.EndDismissal(replica) })
	_, err = h.commit(ctx, check, command, 1)
	return err
}

// A dismissal takes two commits. If they take longer than dismissalPatience, which is less than a mover's turn, it goes on while that asks again.
const (
	dismissalPoll     = 2 * time.Millisecond
	dismissalPatience = 2 * time.Second
)

// dismiss waits until the other replicas have gone on without one.
func (h host) dismiss(ctx context.Context, replica int) error {
	ctx, cancel := context.WithTimeout(ctx, dismissalPatience)
	defer cancel()
	for ready := false; ; {
		if h.enter(func() { ready = h.node.Dismiss(replica) }); ready {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the other replicas have yet to store an entry without replica %d", replica)
		case <-time.After(dismissalPoll):
		}
	}
}

func (h host) StepDown(aside time.Duration) (err error) {
	h.enter(func() { err = h.node.StepAside(aside) })
	return err
}

func (h host) StepBack() { h.enter(h.node.StepBack) }

// Write lets a connection carry package moving's answers.
func (c *conn) Write(b []byte) (int, error) { return len(b), c.send(b) }
