package volume

import (
	"errors"
	"iter"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Two backups of one log close their volumes at different entries. So a volume of one is replaced by parts of several of the other.

// An UncoveredError says that no volume has the entries of this log that end at an op.
type UncoveredError struct{ Last vsr.Op }

func (*UncoveredError) Error() string { return "no volume has those entries" }

var errOtherLog = errors.New("the volume is of another log")

// A Finder gives the volumes that may have an op. A label needs only its Span and Head, and its First may be that of the first entry that is left.
type Finder func(op vsr.Op) iter.Seq2[Label, error]

// Cover returns labels that together have a label's entries, in order. It leaves out those of the first that have no number above spent.
// It reads only the first and last block of each, and so follows the hash chain back from the label's sum.
// With an error it returns the labels of the last entries, as far back as it has come.
func Cover(of Label, spent wire.Commit, find Finder, s Source) (labels []Label, err error) {
	for rest := of; rest.Last >= of.First; {
		var l Label
		if l, rest.Sum, err = coverEnd(rest, spent, find, s); err != nil {
			break
		}
		if labels = append(labels, l); spent > 0 && l.After <= spent {
			break
		}
		rest.Last = l.First - 1
	}
	if len(labels) > 0 {
		labels[0].Stamp = of.Stamp
	}
	slices.Reverse(labels)
	return labels, err
}

// EndingAt returns a label that ends at one of another's entries. Its Stamp is zero unless that entry's block has one.
func EndingAt(s Source, l Label, op vsr.Op) (Label, error) {
	r, err := Open(s, &l)
	if err != nil {
		return l, err
	}
	entries, err := r.blockThrough(op)
	if err != nil {
		return l, err
	}
	end := spanOf(entries)
	l.Last, l.Commit, l.Stamp, l.Sum = op, end.Commit, end.Stamp, entries[len(entries)-1].Sum
	return l, nil
}

// coverEnd returns the label of the last of some entries, and the sum of the entry before those.
func coverEnd(of Label, spent wire.Commit, find Finder, s Source) (_ Label, parent uint64, _ error) {
	for candidate, err := range find(of.Last) {
		var r Reader
		if err == nil {
			r, err = Open(s, &candidate)
		}
		if err == nil {
			candidate.Span, parent, err = r.cut(of, spent)
		}
		if candidate.Sum = of.Sum; !IsDamage(err) && !errors.Is(err, errOtherLog) {
			return candidate, parent, err
		}
	}
	return Label{}, 0, &UncoveredError{of.Last}
}

// cut returns the span of those of a label's entries that the volume has, if it has the last. It also returns the sum of the entry before them.
func (r Reader) cut(of Label, spent wire.Commit) (_ Span, parent uint64, _ error) {
	first := max(of.First, r.First)
	if spent > 0 {
		rows, err := r.RowsAt(spent + 1)
		if err != nil {
			return Span{}, 0, err
		} else if len(rows) > 0 {
			first = min(max(first, rows[0].First), of.Last)
		}
	}
	start, err := r.blockThrough(first)
	if err != nil {
		return Span{}, 0, err
	}
	end, err := r.blockThrough(of.Last)
	if err != nil {
		return Span{}, 0, err
	} else if end[len(end)-1].Sum != of.Sum {
		return Span{}, 0, errOtherLog
	}
	span, e := spanOf(end), &start[len(start)-1]
	span.First, span.After = first, e.First()-1
	share := float64(of.Last-first+1) / float64(r.Last-r.First+1) // the true size would take reading the whole table
	span.Bytes = max(1, int64(share*float64(r.Bytes)))
	return span, e.Parent, nil
}

// blockThrough returns the entries of the block that has an op, as far as that op.
func (r Reader) blockThrough(op vsr.Op) ([]vsr.Entry, error) {
	rows, err := r.RowsFrom(op)
	if err != nil {
		return nil, err
	} else if len(rows) == 0 || rows[0].First > op {
		return nil, errOtherLog
	}
	row := rows[0]
	row.Last = op
	return r.Entries(row)
}
