package replica

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// forking is a primary's part in a fork.
type forking struct {
	roll lineup.Roll
	// proposed is set until the fork is applied. The next lineup may be
	// committing by then, though a quorum of this one still follows, so barriers must wait.
	proposed bool
	learning bool // see Node.hearFromGroup
}

// followLineups tells replication of a fork that has been applied.
func (n *Node) followLineups() {
	s, splits := &n.applied.lineups, &n.applied.splits
	n.vsr.KeepLog(n.ended() || s.Branched())
	switch {
	case s.Current.Number != n.config.Lineup:
	case splits.Map != nil && splits.Group != n.config.Group: // the two sides of a split have one id
		n.vsr.Stop(fmt.Errorf("the data folder is of group %d, and this replica is of group %d: start it on an empty one", splits.Group, n.config.Group))
	default:
		n.vsr.Begin(s.Fork)
	}
}

// ended reports whether a later lineup has taken this node's place.
func (n *Node) ended() bool { return n.applied.lineups.Current.Number > n.config.Lineup }

// Lineups is broker.Lineups, as far as the node has applied the log.
func (n *Node) Lineups() lineup.State { return n.applied.lineups }

// A Succession is a node as those see it who pass a log from one replica to its successor.
// Its methods are called as the node's are, one at a time.
type Succession struct{ n *Node }

// Succession returns that view of the node.
func (n *Node) Succession() Succession { return Succession{n} }

// Lendable returns the op through which a follower may copy this node's log, and whether it may now.
// A lineup that has ended lends all through the fork, whether or not it could still elect a primary.
func (s Succession) Lendable() (vsr.Op, bool) {
	status := s.n.vsr.Status()
	return min(s.n.applied.op, status.Synced), s.n.serving() && status.Whole || s.n.ended()
}

// Lend is [vsr.Replica.LendToCopy].
func (s Succession) Lend(index int, after vsr.Op, checkpoint bool) {
	s.n.vsr.LendToCopy(index, after, checkpoint)
}

// Inherit is [vsr.Replica.Inherit]. It also returns the op through which the log is synced and applied.
func (s Succession) Inherit(entries []vsr.Entry) (head vsr.Header, done vsr.Op) {
	n := s.n
	head = n.vsr.Inherit(entries)
	n.proceed()
	return head, n.vsr.Sight(n.config.Index).Done
}

// BeginLate is [vsr.Replica.BeginLate].
func (s Succession) BeginLate(f vsr.Fork) {
	s.n.vsr.BeginLate(f)
	s.n.proceed()
}

// Elected reports whether the node's lineup is known to have had a primary.
func (s Succession) Elected() bool { return s.n.vsr.Head().View > s.n.config.Lineup.FirstView() }

// Established reports whether the node's lineup has committed an entry. A quorum
// of it then holds the whole log, and the lineup before it is no longer needed.
func (s Succession) Established() bool {
	a := &s.n.applied
	return a.lineups.Current.Number == s.n.config.Lineup && a.op > a.lineups.Fork.Op || s.n.ended() && s.Elected()
}

// Offer describes a node that waits for the fork which begins its lineup.
func (s Succession) Offer() lineup.Offer {
	n := s.n
	o := lineup.Offer{Lineup: n.config.Lineup, Edges: s.linkedEdges()}
	if o.Run, o.Folder = n.vsr.Identity(); o.Folder == 0 || !n.clock.IsTold() {
		o.Lacks = "has just started"
	}
	if n.StillChecking(n.config.Index) {
		o.Lacks = "is checking its log"
	}
	for i := range n.config.Replicas {
		if !n.vsr.Sight(i).Live {
			o.Lacks = fmt.Sprintf("does not hear new replica %d", i)
		}
	}
	return o
}

func (s Succession) linkedEdges() (count int) {
	for _, e := range s.n.edges.list {
		if e.pinged {
			count++
		}
	}
	return count
}

// HearOffer takes the offer of a planned replica, and logs the fork once all are ready. Until then it says why not.
func (s Succession) HearOffer(index int, o lineup.Offer) error {
	n := s.n
	t, plan, now := n.term, n.applied.lineups.Next, n.host.Now()
	switch {
	case !n.role().primary:
		return ErrNotPrimary
	case plan.Number != o.Lineup || plan.Since != o.Since || index >= plan.Size:
		return errors.New("the group has not been told of these replicas, so run \"harrowgate resize\" or \"harrowgate split\" again")
	case t.forking.proposed || n.applied.lineups.Branched():
		return nil
	}
	t.forking.roll.Hear(now, index, o)
	fork, err := t.forking.roll.Fork(now, plan, s.linkedEdges())
	if err == nil {
		t.forking.proposed = true
		n.commit(sender{numbers: 1}, broker.AppendFork(nil, plan.Number, fork), func(_ wire.Commit, err error) { t.forking.proposed = err == nil && !plan.Splits })
	}
	return err
}

// Withdraw forgets the offer of a planned replica. Its result reports whether it is proved that no fork had
// begun that lineup at the time of this call. The replica's folder then holds only a copy of this lineup's log.
func (s Succession) Withdraw(index int, theirs vsr.Lineup) (unforked func() bool) {
	n := s.n
	if n.term != nil && index < vsr.MaxReplicas {
		n.term.forking.roll.Hear(n.host.Now(), index, lineup.Offer{})
	}
	leads := n.AskIfLeading()
	return func() bool {
		return leads() && n.applied.lineups.Next.Number == theirs && !n.applied.lineups.Branched()
	}
}

// tellLineup tells an edge of the lineup after this node's own, whenever there is news of one. It follows
// a State frame, which has turned the edge to this node's lineup if it serves.
func (n *Node) tellLineup(e *Edge, serving bool) {
	s := &n.applied.lineups
	plan := s.Next
	if plan.Splits {
		plan = lineup.Plan{} // see tellSplits
	}
	if plan.Number = s.Given; n.ended() {
		plan = s.Current
	} else if !serving || s.Given <= n.config.Lineup {
		return
	}
	if m := (wire.Lineup{Number: uint16(plan.Number), Size: uint8(plan.Size), Begun: n.ended(), Addresses: plan.Addresses}); m != e.lineup {
		e.lineup = m
		e.send(m.Append(nil))
	}
}
