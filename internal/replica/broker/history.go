package broker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// A group goes back in time only by an operator's command, which begins a new history in its log.
// The state here is what the log has been told of that. All of these commands need format 5.
const (
	kindBeginHistory  = wire.KindBroker + 40 + iota // | id 16 | parent 16 | shared 8 |
	kindRemakeName                                  // the owner's key and name; | shares 2 | name length 1 | name | prefix |
	kindFinishRestore                               // | began 8 | cancel 1 | wire.Prefixes of reports |
	kindPutBack                                     // | shared 8 | seen 8 |
	kindConfirmDisks                                // empty
	kindRemakeMQTT                                  // from format 6 on; | root 8 | filter length 2 | filter |, and then as kindRemakeName
)

// maxDeletedNames bounds lineage.deleted. A further name may be made again, which loses nothing.
const maxDeletedNames = 1 << 14

// Why one of those commands changed nothing.
var (
	ErrOtherRestore  = errors.New("the group has gone back in time again since this command began")
	ErrDecided       = errors.New("the restore has already been finished, with the other decision on its commands")
	ErrNoRoomForName = errors.New("its owner has as many positions as it may")
)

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

// A Lineage is all that the log has been told of going back in time.
type Lineage struct {
	History History // the latest
	// Unfinished says that nothing is released, because newer names and holds may be missing.
	Unfinished bool
	wire.Withheld
	// PutBack stops the group, until an operator confirms its disks or takes it back in time.
	PutBack PutBack
	// Confirmed is the commit number at which an operator last did either. No earlier number counts as proof again.
	Confirmed wire.Commit
}

// Frozen reports that no record may be released, whoever has read it and whatever the limits are.
func (l *Lineage) Frozen() bool { return l.Unfinished || l.PutBack.Seen != 0 }

type lineage struct {
	Lineage
	// deleted has the names that were deleted while the restore was unfinished, and must not be made
	// again from older lists. Its elements never change, so a snapshot may share them.
	deleted []string
	// doubted is the date of the last of these commands, in Unix nanoseconds. The log may lack what was done before.
	doubted uint64
	// finished is the log time at which the last restore was finished. It is 0 before format 6.
	finished time.Duration
	// lastWritten has the topics with a record among the uncertain last entries, until the restore is finished. Its elements never change.
	lastWritten []lastWrite
}

type lastWrite struct {
	name string
	last wire.Commit
}

// Lineage returns the present one.
func (b *Broker) Lineage() Lineage { return b.lineage.Lineage }

// AppendBeginHistory appends the command that begins a history. It must be the first of an entry that skips numbers.
// It forgets every session and receipt, since those cannot show what ran in the part of the parent's log that is lost.
func AppendBeginHistory(dst []byte, id, parent [16]byte, shared wire.Commit) []byte {
	return (&wire.Command{Kind: kindBeginHistory, Body: wire.AppendU64(slices.Concat(id[:], parent[:]), shared)}).Append(dst)
}

// AppendFinishRestore appends the command that lets the history which began at a commit number release records.
// It also delivers the commands that were waiting for gateways, or cancels them. Topics under reports are not commands.
func AppendFinishRestore(dst []byte, began wire.Commit, cancel bool, reports ...string) []byte {
	body := append(append(wire.AppendU64(nil, began), wire.Flag(cancel, 1)), wire.PrefixesOf(reports)...)
	return (&wire.Command{Kind: kindFinishRestore, Body: body}).Append(dst)
}

// AppendPutBack appends the command that stops the group.
func AppendPutBack(dst []byte, p PutBack) []byte {
	return (&wire.Command{Kind: kindPutBack, Body: wire.AppendU64(wire.AppendU64(nil, p.Shared), p.Seen)}).Append(dst)
}

// AppendConfirmDisks appends the command by which an operator says that the group's disks are current.
func AppendConfirmDisks(dst []byte) []byte {
	return (&wire.Command{Kind: kindConfirmDisks}).Append(dst)
}

// historyCommand runs one of those commands.
func (b *Broker) historyCommand() (err error) {
	cmd, at, l := &b.entry.Command, b.entry.At, &b.lineage
	name, remakes := decodeRemake(cmd)
	switch c := wire.NewCursor(cmd.Body); {
	case cmd.Kind == kindBeginHistory && c.Len() == 40 && len(b.skips) > 0 && b.skips[len(b.skips)-1].To == at-1:
		b.beginHistory([16]byte(cmd.Body), [16]byte(cmd.Body[16:]), wire.Commit(le.Uint64(cmd.Body[32:])))
	case remakes:
		err = b.remakeName(name)
	case cmd.Kind == kindFinishRestore && c.Len() >= 9 && c.Len() <= 9+wire.MaxReportsSize:
		if l.Unfinished && b.entry.Format >= wire.Format6 {
			l.finished = b.entry.Time
		}
		err = l.finish(c.Commit(), c.U8() != 0, wire.Prefixes(cmd.Body[9:]))
		if err == nil && l.Cancelled == l.History.Began {
			b.fates.CancelSalvaged(at)
		}
	case cmd.Kind == kindPutBack && c.Len() == 16:
		if p := (PutBack{c.Commit(), c.Commit()}); p.Seen > l.Confirmed && p.Seen < at && p.Shared < p.Seen {
			l.PutBack = p
		}
	case cmd.Kind == kindConfirmDisks && c.Len() == 0:
		l.PutBack, l.Confirmed = PutBack{}, at
	default:
		b.entry.Malformed++
		return fmt.Errorf("%w: a command of kind %d with a body of %d bytes", wire.ErrMalformed, cmd.Kind, len(cmd.Body))
	}
	if l.Lineage != (Lineage{}) {
		l.doubted = max(l.doubted, uint64(max(0, b.date().UnixNano())))
	}
	b.entry.Fold(uint64(l.Undecided^l.Cancelled<<1), uint64(l.PutBack.Seen^l.Confirmed)+uint64(wire.Flag(l.Unfinished, 1)))
	return err
}

func (b *Broker) beginHistory(id, parent [16]byte, shared wire.Commit) {
	b.skips = slices.Clone(b.skips)
	skip, l := &b.skips[len(b.skips)-1], &b.lineage
	shared = min(shared, skip.From)
	skip.Unsure, b.views = skip.From-shared, b.views.BeginHistory(uint16(xxh3.Hash(id[:]))).Doubt(shared)
	l.History = History{ID: id, Parent: parent, Shared: shared, End: skip.From, Began: skip.To}
	l.Unfinished, l.Undecided, l.deleted = true, skip.To, nil
	l.Uncertain = l.Uncertain.With(wire.RestoredTail{Shared: shared, End: skip.From})
	for t := range b.Topics("") {
		if t.Last > shared {
			l.lastWritten = append(l.lastWritten, lastWrite{t.Name, t.Last})
		}
	}
	l.PutBack, l.Confirmed = PutBack{}, b.entry.At
	b.fates.Salvage(shared)
	b.table.Disown(b.entry.At)
	b.disownMQTT()
	_ = b.lineups.CallOff(b.lineups.Given) // it fails if none is planned
}

func (l *lineage) finish(began wire.Commit, cancel bool, reports wire.Prefixes) error {
	switch {
	case began != l.History.Began:
		return ErrOtherRestore
	case !l.Unfinished && cancel != (began != 0 && l.Cancelled == began), !l.Unfinished && reports != "" && reports != l.Reports:
		return ErrDecided
	case cancel:
		l.Cancelled = max(l.Cancelled, l.Undecided)
	}
	l.Unfinished, l.Undecided, l.deleted, l.lastWritten, l.Reports = false, 0, nil, nil, cmp.Or(reports, l.Reports)
	return nil
}

// noteDeletion is called when a consumer's name is deleted.
func (l *lineage) noteDeletion(n consumerName) {
	if l.Unfinished && n.gateway == "" && len(l.deleted) < maxDeletedNames && !slices.Contains(l.deleted, n.name) {
		l.deleted = append(l.deleted, n.name)
	}
}

// adoptOldRestore runs on entering format 5. A group that 0.4.0 had found to be restored, and
// that still releases nothing, now waits for the command that finishes any other restore.
func (b *Broker) adoptOldRestore() {
	if b.follows.told == Unsure {
		b.follows.told, b.lineage.Unfinished = RegisterMark{}, true
	}
}

// | id 16 | parent 16 | unfinished | doubted | shared | end | began | undecided | cancelled | put back: shared, seen | confirmed | (shared | end) x 4 | deleted names |
// | reports | (topic | last)... | finished, from format 6 on |
var lineageSection = section{
	Name: "lineage", Since: wire.Format5,
	Capture: func(b *Broker) checkpoint.Image {
		l, format := b.lineage, b.entry.Format
		if l.Lineage == (Lineage{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Raw(l.History.ID[:])
			e.Raw(l.History.Parent[:])
			e.Bool(l.Unfinished)
			e.Uint(l.doubted)
			for _, n := range l.numbers() {
				e.Uint(uint64(*n))
			}
			e.Uint(uint64(len(l.deleted)))
			for _, name := range l.deleted {
				e.Bytes([]byte(name))
			}
			e.Bytes([]byte(l.Reports))
			e.Uint(uint64(len(l.lastWritten)))
			for _, t := range l.lastWritten {
				e.Bytes([]byte(t.name))
				e.Uint(uint64(t.last))
			}
			if format >= wire.Format6 {
				e.Uint(uint64(l.finished))
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		l := &b.lineage
		l.History.ID, l.History.Parent, l.Unfinished, l.doubted = d.Key(), d.Key(), d.Bool(), d.Uint()
		for _, n := range l.numbers() {
			*n = wire.Commit(d.AtMost("a commit number of the lineage", uint64(b.entry.Commit)))
		}
		for range d.List("deleted names", maxDeletedNames) {
			l.deleted = append(l.deleted, string(checkpoint.Text(d)))
		}
		l.Reports = wire.Prefixes(d.Bytes("the prefixes of reports", wire.MaxReportsSize))
		for range d.List("topics of the last entries", uint64(b.entry.Commit)) {
			l.lastWritten = append(l.lastWritten, lastWrite{string(checkpoint.Text(d)), wire.Commit(d.Uint())})
		}
		if b.entry.Format >= wire.Format6 {
			l.finished = time.Duration(checkpoint.Bounded(d))
		}
	},
}

// numbers lists the commit numbers in the checkpoint's order.
func (l *Lineage) numbers() []*wire.Commit {
	h := &l.History
	list := []*wire.Commit{&h.Shared, &h.End, &h.Began, &l.Undecided, &l.Cancelled, &l.PutBack.Shared, &l.PutBack.Seen, &l.Confirmed}
	for i := range l.Uncertain {
		list = append(list, &l.Uncertain[i].Shared, &l.Uncertain[i].End)
	}
	return list
}
