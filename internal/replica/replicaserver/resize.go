package replicaserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// dismissEvery is the time between a new replica's tries to tell an old one to retire. It gives up after
	// dismissFor, and leaves those that were down to their retired peers.
	dismissEvery = 200 * time.Millisecond
	dismissFor   = time.Minute
)

func (s *server) lineup() vsr.Lineup { return vsr.Lineup(s.config.Credential.Lineup) }

// heir returns the follower of a replica that may have yet to reach the fork which begins its lineup, or nil.
// It is late if a peer shows that the lineup has had a primary, from which it can get the log.
func (s *server) heir(ctx context.Context, disk moving.Disk, found vsr.Recovered) (f *moving.Follower, late bool, _ error) {
	forked := s.config.Forked
	if forked == nil || !moving.MayBeACopy(disk, found, s.lineup()) {
		return nil, false, nil
	}
	parents, err := s.config.OpenParentsBook()
	if err != nil {
		return nil, false, err
	}
	goal := &moving.Fork{
		Lineup: s.lineup(), Since: forked.Since, Index: s.config.Index, Size: len(s.config.Peers),
		DialPeer: func(ctx context.Context, peer int) (net.Conn, error) {
			return s.dialPeerAsFollower(ctx, peer, s.book.Address(peer, 0))
		},
	}
	f = s.newFollower(disk, goal, parents, forked.CopyRate)
	f.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
		return s.dialLineup(ctx, *cmp.Or(forked.Group, new(s.config.Group().Index)), forked.Parent, address)
	}
	if only, err := goal.IsOnlyACopy(ctx, f, found); !only {
		return nil, false, err
	}
	return f, goal.IsLate(ctx, f.Clock), nil
}

// dialLineup connects to the moving.Source of any replica of a group's lineup.
func (s *server) dialLineup(ctx context.Context, group, number int, address string) (net.Conn, error) {
	return s.dialAsFollower(ctx, address, func(id pki.Identity) error {
		if id.Group.Index != group {
			return fmt.Errorf("%q is not of group %d", id.Name, group)
		}
		return id.CheckLineup(number)
	})
}

// awaitFork feeds the node until its lineup has taken over.
func (s *server) awaitFork(ctx context.Context, f *moving.Follower) {
	if err := f.Follow(ctx, fedNode{s}); err != nil {
		s.halt(err)
		return
	}
	s.log.Info("this replica's lineup has taken over")
}

// dismissParents tells the replicas of the lineup before this one to retire, once this one has committed an entry.
func (s *server) dismissParents(ctx context.Context) {
	forked := s.config.Forked
	if forked == nil || forked.Group != nil { // a split's parent goes on
		return
	}
	var own string
	waiting, established := context.WithCancel(ctx)
	defer established()
	every(waiting, dismissEvery, func() {
		s.enter(func() {
			if s.node.Succession().Established() {
				own = s.node.Lineups().Current.Addresses
				established()
			}
		})
	})
	ctx, cancel := context.WithTimeout(ctx, dismissFor)
	defer cancel()
	s.dismiss(ctx, forked.Parent, forked.Peers, own, dismissEvery)
}

// dismiss tells the replicas of a lineup to retire, until all have or ctx ends.
func (s *server) dismiss(ctx context.Context, number int, addresses []string, successor string, period time.Duration) {
	var telling sync.WaitGroup
	for _, address := range addresses {
		telling.Go(func() {
			ctx, told := context.WithCancel(ctx)
			defer told()
			every(ctx, period, func() {
				if conn, err := s.dialLineup(ctx, s.config.Group().Index, number, address); err == nil && moving.Dismiss(conn, moving.SystemClock{}, successor) == nil {
					told()
				}
			})
		})
	}
	telling.Wait()
}

// serveFollower answers a new machine of one of this lineup's replicas, or a replica of a later lineup.
func (s *server) serveFollower(ctx context.Context, c *conn) {
	if oldest := s.following.add(c); oldest != nil {
		oldest.close()
	}
	defer s.following.remove(c)
	index, _ := c.peer.ReplicaIndex()
	source := &s.source
	if c.peer.Spare != nil {
		source = &moving.Source{Index: source.Index, Replica: spareHost{host{s}, c.peer, index}, Disk: source.Disk, Clock: source.Clock}
	} else if theirs := vsr.Lineup(c.peer.Lineup); theirs != s.lineup() {
		source = &moving.Source{Index: source.Index, Replica: parent{host{s}, theirs, c.peer.Group.Index != s.config.Group().Index}, Disk: source.Disk, Clock: source.Clock}
	}
	source.Serve(ctx, c, index)
}

// parent is the replica as one of a later lineup sees it.
type parent struct {
	host
	theirs     vsr.Lineup
	otherGroup bool
}

func (p parent) State() (state moving.State) {
	p.enter(func() { state = moving.StateFor(p.node, p.theirs) })
	state.Book, _ = p.book.Encode()
	return state
}

func (p parent) Retire(successor string) error {
	if p.otherGroup {
		return errors.New("a group that has split from this one does not replace it")
	}
	return p.host.Retire(successor)
}

func (parent) IsShutOut(int, uint64) bool { return false }

func (parent) CheckMove(context.Context, int, uint64, string) error {
	return errors.New("a replica of another lineup cannot move here")
}

func (p parent) HearOffer(index int, offer lineup.Offer) (err error) {
	offer.Lineup = p.theirs
	p.enter(func() { err = p.node.Succession().HearOffer(index, offer) })
	return err
}

func (host) HearOffer(int, lineup.Offer) error {
	return errors.New("this lineup has taken over already")
}

func (h host) Withdraw(index int, theirs vsr.Lineup) func() bool {
	var proved func() bool
	h.enter(func() { proved = h.node.Succession().Withdraw(index, theirs) })
	return func() (unforked bool) {
		h.enter(func() { unforked = proved() })
		return unforked
	}
}

// Retire takes the word of a later lineup, or of a retired peer. A replica that lags may not have heard of that lineup itself.
func (h host) Retire(successor string) error {
	l, err := config.ParseLineup(successor)
	if err != nil {
		return err
	}
	s, number := fedNode(h).Lineups(), vsr.Lineup(l.Number)
	if number <= h.lineup() || s.Given >= number && s.Next.Number != number && s.Current.Number != number {
		return fmt.Errorf("lineup %d has not taken over", number)
	}
	if err := h.config.Retire(l); err != nil {
		return err
	}
	time.AfterFunc(handoverTimeout, func() { h.halt(errRetired) }) // so that the answer leaves first
	return nil
}

// revokeLineups has the primary revoke every lineup that has been replaced or called off. The other groups would go on trusting their keys.
func (s *server) revokeLineups(ctx context.Context) {
	every(ctx, time.Second, func() {
		var commands []byte
		var count int
		s.enter(func() {
			lineups := s.node.Lineups()
			if lineups.Given == 0 || !s.node.Status().IsPrimary {
				return
			}
			for number := range lineups.Given + 1 {
				name := pki.LineupName(s.config.Group(), int(number))
				if number != lineups.Current.Number && (number == 0 || number != lineups.Next.Number) && s.node.Revocations().RevokedBefore(wire.KeyOf(name)) == 0 {
					commands, count = broker.AppendRevoke(commands, name, uint64(s.node.Date().UnixNano())), count+1
				}
			}
		})
		if count > 0 {
			_, _ = s.commit(ctx, func() error { return backend{s}.check(admin.Change{}) }, commands, count) // it tries again
		}
	})
}

// resizeCommand returns the command of a change that plans a lineup, or calls one off.
func resizeCommand(r *admin.Resize) []byte {
	if r.To == nil {
		return broker.AppendCallOff(nil, vsr.Lineup(r.CallOff))
	}
	return broker.AppendPlan(nil, lineup.Plan{Number: vsr.Lineup(r.To.Number), Size: len(r.To.Replicas), Since: r.To.Since, Addresses: r.To.Text()})
}

// describeLineups adds to a status what the replica knows of resizes.
func (s *server) describeLineups(status *admin.Status) {
	known := fedNode{s}.Lineups()
	describe := func(p lineup.Plan) *config.Lineup {
		if l, err := config.ParseLineup(p.Addresses); err == nil {
			return &l
		}
		return nil
	}
	status.Lineups = admin.Lineups{Own: int(s.lineup()), Waiting: known.Current.Number < s.lineup(), Given: int(known.Given), Next: describe(known.Next)}
	if forked := s.config.Forked; forked != nil && forked.Group == nil {
		status.Lineups.From = &forked.Parent
	}
	if s.describeSplits(status); known.Next.Splits {
		status.Lineups.Next = nil
	}
	if known.Current.Number > s.lineup() {
		describeRetired(status, describe(known.Current))
	} else if doing := s.opening.moving.Load(); status.Lineups.Waiting && doing != nil {
		status.Status, status.Waiting, status.WaitingFor = admin.Recovering, *doing, nil
	}
}

func describeRetired(status *admin.Status, successor *config.Lineup) {
	status.Status, status.Waiting, status.Lineups.Successor = admin.Retired, "other replicas have taken over", successor
}
