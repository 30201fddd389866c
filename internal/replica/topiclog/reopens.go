package topiclog

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A reader whose open or place a restore has lost opens its position again. That must not undo what was
// done after the restore, or a worker that had hung would fence its replacement. So it brings a number
// that it met in the lost history, which is above all that the copy had and below all that came since.

// reopens reports whether an operation is such an open. Before format 4 it is one like any other.
func (st *State) reopens(p *wire.Position) bool {
	return st.entry.Format.Has(rule.ReopenAfterRestore) && p.Op == wire.PositionOpen && st.lineage.Skips().Holds(p.Made)
}

// takenSinceRestore reports whether such an open is of a share that a reader has taken since.
func (st *State) takenSinceRestore(c *consumer, p *wire.Position) bool {
	return st.reopens(p) && c.holder > wire.Nobody && c.heldAt > p.Made
}

// deletedSinceRestore reports whether such an open is of a name that has been deleted since. Names share
// the elements of changes.deletions, so a position of its credential and prefix must have been deleted too.
func (st *State) deletedSinceRestore(name consumerName, p *wire.Position) bool {
	like := consumer{owner: string(st.entry.Command.Name), prefix: string(p.Prefix)}
	return st.reopens(p) && *st.changes.deletion(name) > p.Made && slices.Contains(st.changes.abandoned, like.ownerAndPrefix())
}
