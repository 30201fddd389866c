package topiclog

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// Any command may be delayed and repeated. So from format 2 on it says how much of the log its sender knew of, in
// wire.Command.Heard, and it does not run if a position that bears on it has been made or deleted since.

// changes holds the commit numbers of such events. They are 0 in format 1.
type changes struct {
	position wire.Commit // one was last made or deleted
	// deletions says when a position was last deleted, by a hash of its name. Names
	// that share an element can only cause each other a retry, but see deletedSinceRestore.
	deletions [1024]wire.Commit
	// abandoned has the consumer.following of the last positions to be deleted, oldest
	// first. Its elements never change, so a snapshot may share them.
	abandoned []uint64
}

const maxAbandoned = 1024

func (c *changes) abandon(gone *consumer) {
	c.abandoned = append(c.abandoned[max(0, len(c.abandoned)+1-maxAbandoned):], gone.ownerAndPrefix())
}

func (c *changes) deletion(n consumerName) *wire.Commit {
	return &c.deletions[flat.Mix(xxh3.HashString(n.gateway), xxh3.HashString(n.name))%uint64(len(c.deletions))]
}

// numbers lists the fields in the checkpoint's order.
func (c *changes) numbers() []*wire.Commit {
	list := []*wire.Commit{&c.position}
	for i := range c.deletions {
		list = append(list, &c.deletions[i])
	}
	return list
}

// ChangesSection is when positions were made and deleted.
var ChangesSection = checkpoint.Section[*State]{
	Capture: func(st *State) checkpoint.Image {
		c := st.changes
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			for _, n := range c.numbers() {
				e.Uint(uint64(*n))
			}
			e.Uint(uint64(len(c.abandoned)))
			e.Uints(c.abandoned...)
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		for _, n := range st.changes.numbers() {
			*n = wire.Commit(d.AtMost("the commit number of a change", uint64(st.entry.Commit)))
		}
		for range d.List("deleted positions", maxAbandoned) {
			st.changes.abandoned = append(st.changes.abandoned, d.Uint())
		}
	},
}

// PositionsChanged returns the commit number at which a position was last made or deleted, or a share changed its reader.
func (st *State) PositionsChanged() wire.Commit { return st.changes.position }
