package fates

import (
	"cmp"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// listed has the records in the stage handed that have gone only into HTTPS responses, and whose gateways have
// yet to show that one arrived. For each record it has the commit numbers of the later lines of those responses.
type listed map[wire.Commit]wire.Unhanded

// provesArrival reports whether a gateway that comes back with a number has had a record that it was handed.
func (l listed) provesArrival(record, number wire.Commit) bool {
	later, isListed := l[record]
	return !isListed || number == record || later.Has(number)
}

// noteGrant follows the permit for a record that was in some stage.
func (t *Table) noteGrant(r wire.Handing, was stage) {
	switch {
	case !r.Listed:
		delete(t.awaited.listed, r.Commit) // the other clients say what they have not had
	case was < handed && t.awaited.listed == nil:
		t.awaited.listed = listed{r.Commit: nil}
	case was < handed:
		t.awaited.listed[r.Commit] = nil
	}
}

// WouldNote reports whether Note would change the table.
func (t *Table) WouldNote(n wire.ListingNote) bool {
	arrived, extended := t.judgeNote(n)
	return len(arrived)+len(extended) > 0
}

// Note takes an edge's word about an HTTPS read, and returns how many records that concerns.
func (t *Table) Note(n wire.ListingNote) int {
	arrived, extended := t.judgeNote(n)
	for _, record := range arrived {
		delete(t.awaited.listed, record)
	}
	maps.Copy(t.awaited.listed, extended)
	return len(arrived) + len(extended)
}

// judgeNote returns the listed records that a note shows to have arrived, and those to which it adds later lines.
func (t *Table) judgeNote(n wire.ListingNote) (arrived []wire.Commit, extended listed) {
	extended = listed{}
	for record := range t.awaited.of(n.Reader) {
		switch later, isListed := t.awaited.listed[record]; {
		case !isListed:
		case t.awaited.listed.provesArrival(record, n.From):
			arrived = append(arrived, record)
		case n.Exact:
			if kept, inResponse := n.LinesKept(record); inResponse {
				if joined, grown := joinLines(kept, later); grown {
					extended[record] = joined
				}
			}
		case n.Lines.Has(record):
			for _, r := range n.Lines.Above(record) {
				if !slices.Contains(later, r) {
					later = later.With(r.After, r.Through)
					extended[record] = later
				}
			}
		}
	}
	return arrived, extended
}

// joinLines returns the lines of the newest response, and as many older ones as fit. It reports whether any is new.
func joinLines(newest, older wire.Unhanded) (joined wire.Unhanded, grown bool) {
	joined, known := newest, 0
	for _, r := range older {
		if _, found := slices.BinarySearchFunc(newest, r, compareRanges); found {
			known++
		} else if len(joined) < wire.MaxLinesKept {
			joined = append(joined, r)
		}
	}
	return joined, known < len(newest)
}

func compareRanges(a, b wire.CommitRange) int {
	return cmp.Or(cmp.Compare(a.Through, b.Through), cmp.Compare(a.After, b.After))
}

// | (commit | (after | through)...)... |
func (l listed) encode(e *flat.Encoder) {
	e.Uint(uint64(len(l)))
	for _, record := range slices.Sorted(maps.Keys(l)) {
		e.Uints(uint64(record), uint64(len(l[record])))
		for _, r := range l[record] {
			e.Uints(uint64(r.After), uint64(r.Through))
		}
	}
}

func (t *Table) decodeListed(d *flat.Decoder) {
	t.awaited.listed = listed{}
	for range d.List("commands in HTTPS responses", MaxBytes) {
		record := wire.Commit(d.Uint())
		if p, i := t.find(record); p == nil || p.stages[i] != handed {
			d.Fail("no command at commit %d has been handed over", record)
			return
		}
		var later wire.Unhanded
		for range d.List("a response's lines", wire.MaxLinesKept) {
			later = append(later, wire.CommitRange{After: wire.Commit(d.Uint()), Through: wire.Commit(d.Uint())})
		}
		t.awaited.listed[record] = later
	}
}
