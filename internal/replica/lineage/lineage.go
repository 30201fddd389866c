// Package lineage keeps what a log knows of its own past: the restores and salvages that took it back in time, the commit
// numbers that it has skipped, and the views that gave out the others. With those it tells a client's number from a lost history's.
package lineage

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/views"
)

// Why Table.FinishRestore changed nothing.
var (
	ErrOtherRestore = errors.New("the group has gone back in time again since this command began")
	ErrDecided      = errors.New("the restore has already been finished, with the other decision on its commands")
)

// maxDeletedNames bounds Table.deleted. A further name may be made again, which loses nothing.
const maxDeletedNames = 1 << 14

// A History is a log that goes on from an old copy of its parent's.
type History struct {
	ID, Parent [16]byte
	// Shared is the last commit number that is known to be committed in both. The copy ended at End.
	// The entries between the two are kept as they were, though the parent may have replaced them.
	Shared, End wire.Commit
	// Began is above all numbers of the copy, and below all that this history has given out. It is 0 if the log has never gone back.
	Began wire.Commit
}

// A PutBack is proof that a group has started from old disks without a salvage.
type PutBack struct {
	Shared wire.Commit // the last number that those disks knew to be committed
	Seen   wire.Commit // a later one, which an edge had heard of and the log has skipped; 0 if there is no proof
}

// A Summary is all that the log has been told of going back in time.
type Summary struct {
	History History // the latest
	// Unfinished says that nothing is released, because newer names and holds may be missing.
	Unfinished bool
	// Unasked is wire.State.Unasked. It ends with Unfinished.
	Unasked bool
	wire.Withheld
	// PutBack stops the group, until an operator confirms its disks or takes it back in time.
	PutBack PutBack
	// Confirmed is the commit number at which an operator last did either. No earlier number counts as proof again.
	Confirmed wire.Commit
}

// Frozen reports that no record may be released, whoever has read it and whatever the limits are.
func (l *Summary) Frozen() bool { return l.Unfinished || l.PutBack.Seen != 0 }

// A Table holds one log's lineage.
type Table struct {
	entry   *apply.Entry
	summary Summary
	skips   wire.Skips // replaced or appended to, never changed
	views   views.Table
	// deleted has the names that were deleted while the restore was unfinished, and must not be made
	// again from older lists. Its elements never change, so a snapshot may share them.
	deleted []string
	// doubted is the date of the last command about the lineage, in Unix nanoseconds. The log may lack what was done before.
	doubted uint64
	// finished is the log time at which the last restore was finished. It is 0 before format 6.
	finished time.Duration
	// lastWritten has the topics with a record among the uncertain last entries, until the restore is finished. Its elements never change.
	lastWritten []LastWrite

	// These are what this process has seen. They are not replicated, and bear only on answers.
	foreign  wire.Commit
	unbroken unbrokenRun
}

// A LastWrite is the commit number of a topic's latest record.
type LastWrite struct {
	Topic  string
	Commit wire.Commit
}

// NewTable returns the lineage of an empty log.
func NewTable(entry *apply.Entry) *Table { return &Table{entry: entry} }

// Succeed gives a table that was loaded from a checkpoint what this process had seen in the table that it replaces.
func (t *Table) Succeed(old *Table) { t.foreign, t.unbroken = old.foreign, old.unbroken }

// Summary returns all that the log has been told of going back in time.
func (t *Table) Summary() Summary { return t.summary }

// Frozen is Summary.Frozen.
func (t *Table) Frozen() bool { return t.summary.Frozen() }

// Began returns History.Began of the latest history, which is 0 if the log has never gone back in time.
func (t *Table) Began() wire.Commit { return t.summary.History.Began }

// DoubtedUntil returns the date before which the log may lack what was done, in Unix nanoseconds, or 0.
func (t *Table) DoubtedUntil() uint64 { return t.doubted }

// SinceRestore returns the log time since the last restore was finished, or 0 while one is unfinished.
func (t *Table) SinceRestore() time.Duration {
	if t.summary.Unfinished {
		return 0
	}
	return t.entry.Time - t.finished
}

// UncertainWrites lists the topics with a record among the uncertain last entries of an unfinished restore.
func (t *Table) UncertainWrites() []LastWrite { return t.lastWritten }

// MayBeginHistory reports whether the running command directly follows a skip of commit numbers, as BeginHistory needs.
func (t *Table) MayBeginHistory() bool {
	return len(t.skips) > 0 && t.skips[len(t.skips)-1].To == t.entry.At-1
}

// BeginHistory begins an unfinished restore, given each topic's latest record. It returns History.Shared.
func (t *Table) BeginHistory(id, parent [16]byte, shared wire.Commit, topics iter.Seq[LastWrite]) wire.Commit {
	t.skips = slices.Clone(t.skips)
	skip, l := &t.skips[len(t.skips)-1], &t.summary
	shared = min(shared, skip.From)
	skip.Unsure, t.views = skip.From-shared, t.views.BeginHistory(uint16(xxh3.Hash(id[:]))).Doubt(shared)
	l.History = History{ID: id, Parent: parent, Shared: shared, End: skip.From, Began: skip.To}
	l.Unfinished, l.Undecided, t.deleted = true, skip.To, nil
	l.Uncertain = l.Uncertain.With(wire.RestoredTail{Shared: shared, End: skip.From})
	for w := range topics {
		if w.Commit > shared {
			t.lastWritten = append(t.lastWritten, w)
		}
	}
	t.ConfirmDisks()
	return shared
}

// SetUnasked follows BeginHistory.
func (t *Table) SetUnasked(is bool) { t.summary.Unasked = is }

// FinishRestore ends the restore that began at a commit number, and with cancel withholds the commands that waited for gateways.
func (t *Table) FinishRestore(began wire.Commit, cancel bool, reports wire.Prefixes) error {
	l := &t.summary
	if l.Unfinished && t.entry.Format.Has(rule.MQTTExpiryFromRestore) {
		t.finished = t.entry.Time
	}
	switch {
	case began != l.History.Began:
		return ErrOtherRestore
	case !l.Unfinished && cancel != (began != 0 && l.Cancelled == began), !l.Unfinished && reports != "" && reports != l.Reports:
		return ErrDecided
	case cancel:
		l.Cancelled = max(l.Cancelled, l.Undecided)
	}
	l.Unfinished, l.Unasked, l.Undecided, t.deleted, t.lastWritten, l.Reports = false, false, 0, nil, nil, cmp.Or(reports, l.Reports)
	return nil
}

// AdoptOldRestore makes a restore that version 0.4.0 had found wait for FinishRestore, like any other.
func (t *Table) AdoptOldRestore() { t.summary.Unfinished = true }

// NotePutBack stops the group, unless the proof is void or an operator has confirmed the disks since.
func (t *Table) NotePutBack(p PutBack) {
	if p.Seen > t.summary.Confirmed && p.Seen < t.entry.At && p.Shared < p.Seen {
		t.summary.PutBack = p
	}
}

// ConfirmDisks takes an operator's word that the group's disks are current.
func (t *Table) ConfirmDisks() { t.summary.PutBack, t.summary.Confirmed = PutBack{}, t.entry.At }

// EndCommand follows each command about the lineage, given its date.
func (t *Table) EndCommand(date time.Time) {
	l := &t.summary
	if *l != (Summary{}) {
		t.doubted = max(t.doubted, uint64(max(0, date.UnixNano())))
	}
	t.entry.Fold(uint64(l.Undecided^l.Cancelled<<1), uint64(l.PutBack.Seen^l.Confirmed)+uint64(wire.Flag(l.Unfinished, 1)|wire.Flag(l.Unasked, 2)))
}

// NoteDeletion is told when a consumer's name is deleted.
func (t *Table) NoteDeletion(name string) {
	if t.summary.Unfinished && len(t.deleted) < maxDeletedNames && !t.WasDeleted(name) {
		t.deleted = append(t.deleted, name)
	}
}

// WasDeleted reports whether a consumer's name was deleted during the restore that is unfinished.
func (t *Table) WasDeleted(name string) bool { return slices.Contains(t.deleted, name) }
