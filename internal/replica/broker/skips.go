package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/views"
)

// kindBranch tells of a history that an earlier salvage or restore began. It needs format 4.
const kindBranch = wire.KindBroker + 25 // | first 8 | root 8 |

// AppendBranch appends the command that says that the skipped numbers from first on may be
// of a history that has only those through root in common with this log.
func AppendBranch(dst []byte, first, root wire.Commit) []byte {
	return (&wire.Command{Kind: kindBranch, Body: le.AppendUint64(le.AppendUint64(nil, uint64(first)), uint64(root))}).Append(dst)
}

// Skips returns the commit numbers that the log has passed over.
func (b *Broker) Skips() wire.Skips { return b.lineage.Skips() }

// Spent returns the local floor, or the end of a skip that follows it at once. The log may begin with the entry
// after that skip, and then has no entry for the number after the floor.
func (b *Broker) Spent() wire.Commit { return b.beyondSkip(b.LocalFloor()) }

func (b *Broker) beyondSkip(floor wire.Commit) wire.Commit {
	if floor == 0 {
		return 0
	}
	return b.lineage.Skips().Next(floor) - 1
}

// Foreign returns the last commit number of another history that a command has brought
// since this process began to apply the log, or 0.
func (b *Broker) Foreign() wire.Commit { return b.lineage.Foreign() }

// refuseForeign answers a submit whose since or session is of another history, and reports
// whether it was one. Its writes may have run there, so their outcome is unknown.
func (b *Broker) refuseForeign(out *[]byte, commit wire.Commit) bool {
	s := &b.entry.Submit
	number := wire.Commit(s.Session)
	if number == 0 {
		number = s.Since
	}
	if !b.lineage.IsForeign(number) {
		return false
	}
	if out != nil {
		*out = answer.Unknown(*out, s, commit, b.refusedFor())
	}
	return true
}

// MayHaveReached is lineage.Table.MayHaveReached.
func (b *Broker) MayHaveReached(number wire.Commit) bool { return b.lineage.MayHaveReached(number) }

// Views returns the table of the views that have given out commit numbers, from format 5 on.
func (b *Broker) Views() views.Table { return b.lineage.Views() }
