package wire

import "math"

// Barrier returns a command that passes through the log and does nothing. Unless
// its Answer is RetryLater, that answer's Commit is at or above every write that
// was acknowledged, at any edge, before the command was made. No replica's own
// word can promise that: it may have been deposed.
func Barrier(cluster Format) *Command {
	if cluster >= Format2 {
		return &Command{Kind: KindBarrier}
	}
	// Format 1 has no such command. No session will ever have this number, and a
	// replica that answers from its own state cannot know that.
	return &Command{Kind: KindClose, Body: Frame((&Close{Session: math.MaxUint64}).Append(nil)).Body()}
}
