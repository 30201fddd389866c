package broker

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// Any command may be delayed and repeated. So from format 2 on it says how much
// of the log its sender knew of, in wire.Command.Heard, and it does not run if
// something that bears on it has happened since.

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
	c.abandoned = append(c.abandoned[max(0, len(c.abandoned)+1-maxAbandoned):], gone.following())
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

var changesSection = section{
	Capture: func(b *Broker) checkpoint.Image {
		c := b.changes
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			for _, n := range c.numbers() {
				e.Uint(uint64(*n))
			}
			e.Uint(uint64(len(c.abandoned)))
			e.Uints(c.abandoned...)
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		for _, n := range b.changes.numbers() {
			*n = wire.Commit(d.AtMost("the commit number of a change", uint64(b.entry.Commit)))
		}
		for range d.List("deleted positions", maxAbandoned) {
			b.changes.abandoned = append(b.changes.abandoned, d.Uint())
		}
	},
}

// News returns the commit number of the latest event that an edge must hear of
// before its commands run again: a revocation, or a position made or deleted.
func (b *Broker) News() wire.Commit { return max(b.changes.position, b.revocations.newest) }

// uncheckedRevocation reports whether the running command's credential was
// revoked later than its edge knew of. Only an edge can tell which certificate
// sent it, so it does not run. If its sender is still welcome, it tries again.
func (b *Broker) uncheckedRevocation() bool {
	cmd, r := &b.entry.Command, &b.revocations
	return cmd.Heard < r.newest && b.entry.Format >= wire.Format2 && r.latest[cmd.Key].commit > cmd.Heard
}

// putOff answers a client's command with retry_later, and does not run it.
func (b *Broker) putOff(out *[]byte) {
	w := b.entry.Step
	b.entry.Fold(flat.Hash(&w.Command.Key), uint64(w.At))
	b.verdict.needed = b.verdict.needed || w.WellFormed && len(w.Submit.Writes) > 0
	if out == nil {
		return
	}
	var c wire.Close
	var p wire.Position
	switch kind := w.Command.Kind; {
	case w.WellFormed:
		*out = answer.Later(*out, &w.Command.Key, &w.Submit, w.End())
	case kind == wire.KindClose && c.Decode(w.Command.Body) == nil && !c.Quiet:
		*out = answer.Later(*out, &w.Command.Key, &wire.Submit{Session: c.Session}, w.End())
	case kind == wire.KindPosition && b.decodePosition(&p) == nil:
		*out = (&wire.Positioned{ID: p.ID, Result: wire.RetryLater}).Append(*out)
	default:
		apply.NoAnswer(out)
	}
}
