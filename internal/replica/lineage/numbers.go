package lineage

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// maxSkips bounds the skips that are remembered. A number in an older one is taken for
// the skip's first, so a reader that brings it still misses no record.
const maxSkips = 1024

// An unbrokenRun is the part of the log that this process has applied since the last skip of commit numbers,
// and so since the cluster can last have gone back in time. It is not replicated, and bears only on answers.
type unbrokenRun struct {
	begun bool
	since time.Duration // in log time, which never runs ahead of real time
}

// Follow runs before each entry is applied. It notes the entry's view, and advances the commit number over any that the entry skips.
func (t *Table) Follow(e *vsr.Entry) {
	t.followView(e)
	t.skipTo(e)
}

// followView gives a view its id at the first of its entries that uses or skips a commit number. It runs
// before the entry is applied. Only a cold start or a salvage skips numbers, and so begins a run.
//
// The id is drawn from the entry's checksum. Through the chain of checksums that covers the view's opening, which
// holds the numbers that the replicas drew at random when they started.
func (t *Table) followView(e *vsr.Entry) {
	if !wire.Format(e.Format).Has(rule.ViewIDs) || e.Last == t.entry.Commit {
		return
	}
	if e.First() > t.entry.Commit+1 {
		t.views = t.views.BeginRun(e.Sum, uint64(e.View), t.entry.Commit, t.entry.Commit-min(e.Unsure(), t.entry.Commit))
	} else if !t.views.Continues(uint64(e.View)) {
		t.views = t.views.Begin(e.Sum, uint64(e.View), t.entry.Commit)
	}
}

// skipTo passes over the commit numbers that lie before an entry's first, which it may
// have from format 3 on. Position From stays as good as any: it only has further to go.
func (t *Table) skipTo(e *vsr.Entry) {
	if !t.unbroken.begun || e.First() > t.entry.Commit+1 {
		t.unbroken = unbrokenRun{true, max(e.Time, t.entry.Time)}
	}
	if !wire.Format(e.Format).Has(rule.SkippedNumbers) || e.First() <= t.entry.Commit+1 {
		return
	}
	skip := wire.Skip{From: t.entry.Commit, To: e.First() - 1, Unsure: min(e.Unsure(), t.entry.Commit)}
	t.skips = append(t.skips[max(0, len(t.skips)+1-maxSkips):], skip)
	t.entry.Commit = skip.To
}

// Branch notes that the skipped numbers from first on may be of a history that has only those through root in common with this log.
func (t *Table) Branch(first, root wire.Commit) {
	if skips, at := t.skips.Branched(first, root); at >= 0 {
		t.skips = skips
		t.entry.Fold(uint64(skips[at].Branch), uint64(skips[at].Root))
	}
}

// IsForeign reports whether a client's number is of another history, and notes it if so.
func (t *Table) IsForeign(number wire.Commit) bool {
	if !t.skips.Holds(number) {
		return false
	}
	t.foreign = number
	return true
}

// IsLost reports whether a place is of another history.
func (t *Table) IsLost(place wire.Place) bool { return t.LastShared(place) != place.After }

// Skips returns the commit numbers that the log has passed over. Any goroutine may read the result.
func (t *Table) Skips() wire.Skips { return t.skips }

// Views returns the views that have given out commit numbers, from format 5 on. Any goroutine may read the result.
func (t *Table) Views() views.Table { return t.views }

// LastShared returns the last commit number, at or before a reader's place, that its history has in common with this log.
func (t *Table) LastShared(place wire.Place) wire.Commit { return t.views.Shared(place, t.skips) }

// Foreign returns the last number for which IsForeign was true in this process, or 0.
func (t *Table) Foreign() wire.Commit { return t.foreign }

// UnbrokenFor returns the log time that this process has applied since the log last skipped commit numbers.
func (t *Table) UnbrokenFor() time.Duration {
	if !t.unbroken.begun {
		return 0
	}
	return t.entry.Time - t.unbroken.since
}

// MayHaveReached reports whether this log can once have ended at a commit number. It has not
// if it skipped that number, and nobody can say if the number is before the skips that are remembered.
func (t *Table) MayHaveReached(number wire.Commit) bool {
	if number > 0 && len(t.skips) == maxSkips && number < t.skips[0].From {
		return false
	}
	return !slices.ContainsFunc(t.skips, func(s wire.Skip) bool { return s.From < number && number < s.To })
}
