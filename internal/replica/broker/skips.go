package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// maxSkips bounds the skips that are remembered. A number in an older one is taken for
// the skip's first, so a reader that brings it still misses no record.
const maxSkips = 1024

// skipTo passes over the commit numbers that lie before an entry's first, which it may
// have from format 3 on. Position From stays as good as any: it only has further to go.
func (b *Broker) skipTo(e *vsr.Entry) {
	if !b.unbroken.begun || e.First() > b.entry.Commit+1 {
		b.unbroken = unbrokenRun{true, max(e.Time, b.entry.Time)}
	}
	if wire.Format(e.Format) < wire.Format3 || e.First() <= b.entry.Commit+1 {
		return
	}
	skip := wire.Skip{From: b.entry.Commit, To: e.First() - 1, Unsure: min(e.Unsure(), b.entry.Commit)}
	b.skips = append(b.skips[max(0, len(b.skips)+1-maxSkips):], skip)
	b.entry.Commit = skip.To
}

// kindBranch tells of a history that an earlier salvage or restore began. It needs format 4.
const kindBranch = wire.KindBroker + 25 // | first 8 | root 8 |

// AppendBranch appends the command that says that the skipped numbers from first on may be
// of a history that has only those through root in common with this log.
func AppendBranch(dst []byte, first, root wire.Commit) []byte {
	return (&wire.Command{Kind: kindBranch, Body: le.AppendUint64(le.AppendUint64(nil, uint64(first)), uint64(root))}).Append(dst)
}

// branch runs that command.
func (b *Broker) branch(first, root wire.Commit) {
	if skips, at := b.skips.Branched(first, root); at >= 0 {
		b.skips = skips
		b.entry.Fold(uint64(skips[at].Branch), uint64(skips[at].Root))
	}
}

// Skips returns the commit numbers that the log has passed over.
func (b *Broker) Skips() wire.Skips { return b.skips }

// Spent returns the floor, or the end of a skip that follows it at once. The log may begin with the entry
// after that skip, and then has no entry for the number after the floor.
func (b *Broker) Spent() wire.Commit {
	if b.Floor() == 0 {
		return 0
	}
	return b.skips.Next(b.Floor()) - 1
}

// MayHaveReached reports whether this log can once have ended at a commit number. It has not
// if it skipped that number, and nobody can say if the number is before the skips that are remembered.
func (b *Broker) MayHaveReached(number wire.Commit) bool {
	if number > 0 && len(b.skips) == maxSkips && number < b.skips[0].From {
		return false
	}
	return !slices.ContainsFunc(b.skips, func(s wire.Skip) bool { return s.From < number && number < s.To })
}

// Foreign returns the last commit number of another history that a command has brought
// since this process began to apply the log, or 0.
func (b *Broker) Foreign() wire.Commit { return b.foreign }

// isForeign reports whether a client's number is of another history, and notes it if so.
func (b *Broker) isForeign(number wire.Commit) bool {
	if !b.skips.Holds(number) {
		return false
	}
	b.foreign = number
	return true
}

// refuseForeign answers a submit whose since or session is of another history, and reports
// whether it was one. Its writes may have run there, so their outcome is unknown.
func (b *Broker) refuseForeign(out *[]byte, commit wire.Commit) bool {
	s := &b.entry.Submit
	number := wire.Commit(s.Session)
	if number == 0 {
		number = s.Since
	}
	if !b.isForeign(number) {
		return false
	}
	if out != nil {
		*out = answer.Unknown(*out, s, commit, b.refusedFor())
	}
	return true
}

// | count | (from | to | branch and root, from format 4 on)... |
var skipsSection = section{
	Name:  "skips",
	Since: wire.Format3,
	Capture: func(b *Broker) checkpoint.Image {
		skips, format := b.skips, b.entry.Format
		if len(skips) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uint(uint64(len(skips)))
			for _, s := range skips {
				e.Uints(uint64(s.From), uint64(s.To))
				if format >= wire.Format4 {
					e.Uints(uint64(s.Branch), uint64(s.Root))
				}
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		var last wire.Commit
		for range d.List("skips", maxSkips) {
			s := wire.Skip{From: wire.Commit(d.Uint()), To: wire.Commit(d.AtMost("the end of a skip", uint64(b.entry.Commit)))}
			if s.From < last || s.To <= s.From {
				d.Fail("the skip from commit %d to %d is out of order", s.From, s.To)
			}
			if b.entry.Format >= wire.Format4 {
				s.Branch, s.Root = wire.Commit(d.AtMost("a skip's branch", uint64(s.To))), wire.Commit(d.AtMost("a skip's root", uint64(s.From)))
			}
			b.skips, last = append(b.skips, s), s.To
		}
	},
}

// | unsure, for each skip |
var unsureSection = section{
	Name:  "unsure",
	Since: wire.Format4,
	Capture: func(b *Broker) checkpoint.Image {
		skips := b.skips
		if !slices.ContainsFunc(skips, func(s wire.Skip) bool { return s.Unsure != 0 }) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			for _, s := range skips {
				e.Uint(uint64(s.Unsure))
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		for i, s := range b.skips {
			b.skips[i].Unsure = wire.Commit(d.AtMost("a skip's unsure numbers", uint64(s.From)))
		}
	},
}
