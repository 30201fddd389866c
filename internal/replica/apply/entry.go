// Package apply has what all parts of the state machine share while they apply the log: the entry and the
// command that are running, the digest, and the walk that numbers an entry's commands.
package apply

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An Entry says where in the log the state machine is. Between two entries it describes the last one.
// The broker advances it, and each of its tables reads it and folds its decisions into the digest.
type Entry struct {
	*Step // the command that is running

	// These are replicated, and a checkpoint has them.
	Format     wire.Format
	Op         vsr.Op
	Commit     wire.Commit   // the last number before this entry's commands, and its own last once they have run
	Time       time.Duration // log time, which stands still while the cluster is down
	Bytes      uint64        // of every entry so far
	LastRecord wire.Commit   // the commit number of the latest record
	Malformed  uint64        // how many commands were skipped
	Digest     uint64        // a running hash of every decision

	Elapsed time.Duration // by how much this entry has advanced Time
	Clock   time.Time     // see vsr.Header.Clock
}

// Fold mixes a decision into the digest.
func (e *Entry) Fold(x, y uint64) { e.Digest = flat.Mix(e.Digest^x, y) }

// Unseen reports whether the operator whose command is running cannot have known
// of the event with this commit number. Tools of format 1 do not say what they know.
func (e *Entry) Unseen(event wire.Commit) bool {
	heard := e.Command.Heard
	return heard != 0 && event > heard
}

// SkipMalformed passes over a command that the primary should never have logged.
func (e *Entry) SkipMalformed(out *[]byte) {
	e.Malformed++
	NoAnswer(out)
}

// NoAnswer appends the mark of wire.AppendNoAnswer to out, which is nil if nobody wants answers.
func NoAnswer(out *[]byte) {
	if out != nil {
		*out = wire.AppendNoAnswer(*out)
	}
}
