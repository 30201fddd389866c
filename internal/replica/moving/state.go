package moving

import (
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// StateOf returns what a node says to a follower, but for the Book.
func StateOf(n *replica.Node) State {
	status, lineups := n.Status(), n.Lineups()
	s := State{
		View: status.View, Primary: status.Primary, Checkpoint: status.Checkpoint, Keep: status.Keep, Clock: n.Clock().Told(),
		LogRate: status.Health.LogRate, WritesWait: status.Health.WritesWait,
		Current: lineups.Current.Number, Next: lineups.Next.Number, Given: lineups.Given, Fork: lineups.Fork,
		Elected: n.Succession().Elected(), Ended: lineups.Current.Number > status.View.Lineup(),
		Archived: archived.ClaimsOf(n.Archive().Proved(), ""),
	}
	for i, peer := range status.Peers {
		if peer.Away > 0 {
			s.Away |= 1 << i
		}
	}
	if s.Applied, s.Serving = n.Succession().Lendable(); s.Ended {
		s.Primary = -1
	}
	return s
}

// StateFor is StateOf for a follower of a later lineup. The node lends its log only while that lineup is wanted.
// A split's child gets nothing after its fork, since the rest of the log is the parent's alone.
func StateFor(n *replica.Node, theirs vsr.Lineup) State {
	s, lineups, splits := StateOf(n), n.Lineups(), n.Splits()
	s.Serving, s.SplitOff = s.Serving && (s.Next == theirs || s.Current == theirs), splits.HasChild(theirs)
	if s.Next == theirs {
		s.Since = lineups.Next.Since
	} else if s.Current == theirs {
		s.Since = lineups.Current.Since
	}
	if lineups.Branched() && s.Next == theirs {
		s.Applied, s.Serving, s.Ended, s.Primary = min(s.Applied, lineups.Branch.Op), true, true, -1
	}
	// A jump after the fork goes by the parent's wall clocks, which may be wrong. An unapplied one may be after the fork.
	if lineups.Next.Splits && s.Next == theirs && (lineups.Branched() || n.Clock().HasUnappliedJump()) {
		s.Clock = clock.Count{}
	}
	return s
}
