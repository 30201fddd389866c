package moving

import "corvale.example/harrowgate/internal/replica"

// StateOf returns what a node says to a follower, but for the Book.
func StateOf(n *replica.Node) State {
	status, lineups := n.Status(), n.Lineups()
	s := State{
		View: status.View, Primary: status.Primary, Checkpoint: status.Checkpoint, Keep: status.Keep, Clock: n.Clock().Told(),
		Current: lineups.Current.Number, Next: lineups.Next.Number, Given: lineups.Given, Fork: lineups.Fork,
		Elected: n.Succession().Elected(), Ended: lineups.Current.Number > status.View.Lineup(),
	}
	if s.Applied, s.Serving = n.Succession().Lendable(); s.Ended {
		s.Primary = -1
	}
	return s
}
