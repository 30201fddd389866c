package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/apply"
)

// Any command may be delayed and repeated. So from format 2 on it says how much
// of the log its sender knew of, in wire.Command.Heard, and it does not run if
// something that bears on it has happened since.

// News returns the commit number of the latest event that an edge must hear of
// before its commands run again: a revocation, or a position made or deleted.
func (b *Broker) News() wire.Commit {
	return max(b.topicLog.PositionsChanged(), b.revocations.Newest())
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
	case kind == wire.KindPosition && b.topicLog.DecodePosition(&p) == nil:
		*out = (&wire.Positioned{ID: p.ID, Result: wire.RetryLater}).Append(*out)
	default:
		apply.NoAnswer(out)
	}
}
