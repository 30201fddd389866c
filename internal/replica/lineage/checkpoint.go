package lineage

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/views"
)

// RestoresSection is the restores, unless there has been none.
//
//	| id 16 | parent 16 | unfinished | doubted | shared | end | began | undecided | cancelled | put back: shared, seen | confirmed | (shared | end) x 4 | deleted names |
//	| reports | (topic | last)... | finished, from format 6 on |
var RestoresSection = checkpoint.Section[*Table]{
	Name: "lineage", Since: rule.ExplicitRestores,
	Capture: func(t *Table) checkpoint.Image {
		l, format := *t, t.entry.Format
		if l.summary == (Summary{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Raw(l.summary.History.ID[:])
			e.Raw(l.summary.History.Parent[:])
			e.Bool(l.summary.Unfinished)
			e.Uint(l.doubted)
			for _, n := range l.summary.numbers() {
				e.Uint(uint64(*n))
			}
			e.Uint(uint64(len(l.deleted)))
			for _, name := range l.deleted {
				e.Bytes([]byte(name))
			}
			e.Bytes([]byte(l.summary.Reports))
			e.Uint(uint64(len(l.lastWritten)))
			for _, w := range l.lastWritten {
				e.Bytes([]byte(w.Topic))
				e.Uint(uint64(w.Commit))
			}
			if format.Has(rule.MQTTExpiryFromRestore) {
				e.Uint(uint64(l.finished))
			}
		}}
	},
	Load: func(t *Table, d *flat.Decoder) {
		t.summary.History.ID, t.summary.History.Parent, t.summary.Unfinished, t.doubted = d.Key(), d.Key(), d.Bool(), d.Uint()
		for _, n := range t.summary.numbers() {
			*n = wire.Commit(d.AtMost("a commit number of the lineage", uint64(t.entry.Commit)))
		}
		for range d.List("deleted names", maxDeletedNames) {
			t.deleted = append(t.deleted, string(checkpoint.Text(d)))
		}
		t.summary.Reports = wire.Prefixes(d.Bytes("the prefixes of reports", wire.MaxReportsSize))
		for range d.List("topics of the last entries", uint64(t.entry.Commit)) {
			t.lastWritten = append(t.lastWritten, LastWrite{string(checkpoint.Text(d)), wire.Commit(d.Uint())})
		}
		if t.entry.Format.Has(rule.MQTTExpiryFromRestore) {
			t.finished = time.Duration(checkpoint.Bounded(d))
		}
	},
}

// numbers lists the commit numbers in the checkpoint's order.
func (l *Summary) numbers() []*wire.Commit {
	h := &l.History
	list := []*wire.Commit{&h.Shared, &h.End, &h.Began, &l.Undecided, &l.Cancelled, &l.PutBack.Shared, &l.PutBack.Seen, &l.Confirmed}
	for i := range l.Uncertain {
		list = append(list, &l.Uncertain[i].Shared, &l.Uncertain[i].End)
	}
	return list
}

// SkipsSection is the skips.
//
//	| count | (from | to | branch and root, from format 4 on)... |
var SkipsSection = checkpoint.Section[*Table]{
	Name:  "skips",
	Since: rule.SkippedNumbers,
	Capture: func(t *Table) checkpoint.Image {
		skips, format := t.skips, t.entry.Format
		if len(skips) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uint(uint64(len(skips)))
			for _, s := range skips {
				e.Uints(uint64(s.From), uint64(s.To))
				if format.Has(rule.HistoryBranches) {
					e.Uints(uint64(s.Branch), uint64(s.Root))
				}
			}
		}}
	},
	Load: func(t *Table, d *flat.Decoder) {
		var last wire.Commit
		for range d.List("skips", maxSkips) {
			s := wire.Skip{From: wire.Commit(d.Uint()), To: wire.Commit(d.AtMost("the end of a skip", uint64(t.entry.Commit)))}
			if s.From < last || s.To <= s.From {
				d.Fail("the skip from commit %d to %d is out of order", s.From, s.To)
			}
			if t.entry.Format.Has(rule.HistoryBranches) {
				s.Branch, s.Root = wire.Commit(d.AtMost("a skip's branch", uint64(s.To))), wire.Commit(d.AtMost("a skip's root", uint64(s.From)))
			}
			t.skips, last = append(t.skips, s), s.To
		}
	},
}

// UnsureSection follows SkipsSection.
//
//	| unsure, for each skip |
var UnsureSection = checkpoint.Section[*Table]{
	Name:  "unsure",
	Since: rule.UnsureNumbers,
	Capture: func(t *Table) checkpoint.Image {
		skips := t.skips
		if !slices.ContainsFunc(skips, func(s wire.Skip) bool { return s.Unsure != 0 }) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			for _, s := range skips {
				e.Uint(uint64(s.Unsure))
			}
		}}
	},
	Load: func(t *Table, d *flat.Decoder) {
		for i, s := range t.skips {
			t.skips[i].Unsure = wire.Commit(d.AtMost("a skip's unsure numbers", uint64(s.From)))
		}
	},
}

// ViewsSection is the views.
var ViewsSection = checkpoint.Section[*Table]{
	Name:  "views",
	Since: rule.ViewIDs,
	Capture: func(t *Table) checkpoint.Image {
		if t.views.Len() == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: t.views.Encode}
	},
	Load: func(t *Table, d *flat.Decoder) { t.views = views.Decode(d, t.entry.Commit) },
}

// UnaskedSection is empty, and is there while Summary.Unasked is set. It follows RestoresSection.
var UnaskedSection = checkpoint.Section[*Table]{
	Name:  "unasked",
	Since: rule.SalvagedGroups,
	Capture: func(t *Table) checkpoint.Image {
		if !t.summary.Unasked {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(*flat.Encoder) {}}
	},
	Load: func(t *Table, _ *flat.Decoder) { t.summary.Unasked = true },
}
