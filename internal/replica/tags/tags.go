// Package tags remembers each credential's latest tag, its earlier ones, and the date of its last record.
package tags

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/dates"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/tagruns"
	"corvale.example/harrowgate/session"
)

// A Table holds the tag of each credential's latest record that has one. From format 5 on it has
// every credential that stores a record, with the date of its last and with its earlier tags.
type Table struct {
	entry  *apply.Entry
	limits *limits.Table
	clock  *dates.Clock

	last      flat.LRU[writer]
	forgotten bool        // some credential with a tag has been displaced
	began     wire.Commit // the last commit number of format 1, in which edges dropped tags
	// unlisted is the last second in which a credential that has no date here can have stored a record, or 0.
	unlisted uint32

	notes   notes
	entered flat.Ref // the credential of the last note that was not queued
}

// NewTable returns an empty one.
func NewTable(entry *apply.Entry, l *limits.Table, clock *dates.Clock) *Table {
	return &Table{entry: entry, limits: l, clock: clock}
}

// Sessions shows whether a credential that the Table lacks has written before.
type Sessions interface {
	Inspect(wire.Key) session.Record
	RemembersMQTT(wire.Key) bool
}

// A writer is what is known of one credential's records.
type writer struct {
	tag    uint64
	commit wire.Commit // of the record with that tag; if there is none, of its last record

	// These are zero until it has stored a record in format 5.
	stored uint32      // the date of its last record, in Unix seconds
	runs   tagruns.Set // of which tag is the latest
}

// From format 5 on, credentials are ordered by the era of writer.commit, and not exactly. An era is 2^tagEraBits commit
// numbers: about ten minutes at 200,000 writes a second. That spares a frequent writer three cache misses for each write.
const tagEraBits = 28

// NoteWrite notes a credential's record, which may be an MQTT message. Its tag may be 0.
func (t *Table) NoteWrite(s Sessions, key *wire.Key, tag uint64, at wire.Commit, mqtt bool) {
	early := !t.entry.Format.Has(rule.DatedWriters)
	if early && tag == 0 {
		return
	}
	queues := t.Queues()
	if !queues {
		t.settle()
	}
	t.notes.queued = append(t.notes.queued, note{})
	n := &t.notes.queued[len(t.notes.queued)-1]
	n.key, n.tag, n.commit, n.second, n.mqtt = *key, tag, at, t.clock.Second(), mqtt
	if !queues {
		t.notes.queued = t.notes.queued[:0]
		t.enter(s, n, early)
	}
}

// enter enters any note in a table that is settled.
func (t *Table) enter(s Sessions, n *note, early bool) {
	if t.entered = t.last.FindLikely(&n.key, t.entered); t.entered == 0 {
		if t.entered = t.addWriter(&n.key, n.tag); t.entered == 0 {
			return
		}
		t.notes.count = t.last.Len()
	}
	w := t.last.Edit(t.entered)
	if !early {
		if w.stored == 0 {
			w.runs = t.firstRuns(s, &n.key, w.tag)
		}
		if word := w.date(n); t.entry.Format.Has(rule.TagsLagInDigest) {
			t.notes.digest ^= flat.Mix(word, uint64(n.commit))
		} else {
			t.entry.Digest ^= word // the record's own fold mixes it
		}
	}
	if era := w.commit >> tagEraBits; w.keep(n) && (early || era != n.commit>>tagEraBits && t.keepsOrder()) {
		t.last.Use(t.entered)
	}
}

// date gives w the note's date, adds its tag to the runs, and returns a word for the digest.
func (w *writer) date(n *note) uint64 {
	if n.tag != 0 {
		w.runs.Add(w.tag, n.tag)
	} else if n.mqtt {
		w.runs.Blur() // an MQTT message's tag is not its record's, but an operator may ask for it
	}
	w.stored = n.second
	head, rest := w.runs.Words()
	return head<<32 ^ rest ^ uint64(w.stored)
}

// keep makes the note's record the latest, unless that would lose a tag, and reports whether it has.
func (w *writer) keep(n *note) bool {
	if n.tag != 0 || w.tag == 0 {
		w.tag, w.commit = n.tag, n.commit
		return true
	}
	return false
}

// keepsOrder reports whether a writer moves to the back. From format 7 on that waits until the table is crowded,
// so that until then a checkpoint reads it in the order of memory.
func (t *Table) keepsOrder() bool {
	return !t.entry.Format.Has(rule.TablesInPlace) || t.crowdedBy(t.last.Len())
}

// crowdedBy reports whether so many credentials take seven eighths of the table's limit.
func (t *Table) crowdedBy(count int) bool { return 8*(count+1) > 7*t.limits.Of(capacity.Tags) }

// addWriter adds a credential. At the limit, one with a tag displaces the oldest, and another is left out.
func (t *Table) addWriter(key *wire.Key, tag uint64) flat.Ref {
	if t.last.Len() >= t.limits.Of(capacity.Tags) {
		if tag == 0 {
			t.unlisted = max(t.unlisted, t.clock.Second())
			return 0
		}
		oldest := t.last.At(t.last.Oldest())
		t.forgotten, t.unlisted = t.forgotten || oldest.tag != 0, max(t.unlisted, oldest.stored)
		t.last.Remove(t.last.Oldest())
	}
	ref, _ := t.last.Add(key)
	return ref
}

// firstRuns returns the tags of a credential that has no date here, given its last tag or 0.
func (t *Table) firstRuns(s Sessions, key *wire.Key, tag uint64) tagruns.Set {
	runs := runsOf(tag)
	if t.unlisted != 0 && (t.Last(s, key).Forgotten || s.RemembersMQTT(*key)) {
		runs.Blur()
	}
	return runs
}

// runsOf is firstRuns while no credential is unlisted.
func runsOf(tag uint64) (runs tagruns.Set) {
	if tag != 0 {
		runs.Add(0, tag)
		runs.Blur()
	}
	return runs
}

// BeginDating runs on entering format 5.
func (t *Table) BeginDating() {
	if t.entry.LastRecord != 0 {
		t.unlisted = t.clock.Second()
	}
}

// Last returns a credential's latest tag. It never says "none" where a tag may have been lost, since a gateway that
// is told so sends everything again.
func (t *Table) Last(s Sessions, key *wire.Key) wire.LastTag {
	t.settle()
	if ref := t.last.Find(key); ref != 0 && t.last.At(ref).tag != 0 {
		return wire.LastTag{Tag: t.last.At(ref).tag, Commit: t.last.At(ref).commit}
	}
	return wire.LastTag{Forgotten: t.forgotten || t.began > 0 && wroteBy(s.Inspect(*key), session.ID(t.began))}
}

// wroteBy reports whether the table remembers a session, numbered last or lower, that ran anything.
func wroteBy(r session.Record, last session.ID) bool {
	return r.Live != nil && r.Live.ID <= last && r.Live.Watermark > 0 ||
		slices.ContainsFunc(r.Receipts, func(r session.Receipt) bool { return r.Session <= last && r.Watermark > 0 })
}

// Section is the table.
//
//	| forgotten | began | (key 16 | tag | commit)..., oldest first |
//
// From format 5 on, each commit is followed by | stored | the two words of the runs |, and the list by | unlisted |.
// The commits are then one series, and the dates another. From format 7 on it ends with | the digest of the last entry's notes 8 |.
var Section = checkpoint.Section[*Table]{
	Name: "tags", Share: 2,
	Capture: func(t *Table) checkpoint.Image {
		t.settle()
		view, forgotten, began, unlisted, digest := t.last.Freeze(), t.forgotten, t.began, t.unlisted, t.notes.lastDigest
		dated, lags := t.entry.Format.Has(rule.DatedWriters), t.entry.Format.Has(rule.TagsLagInDigest)
		commits, seconds := checkpoint.Series{Steps: dated}, checkpoint.Series{Steps: true}
		return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) {
			e.Bool(forgotten)
			e.Uints(uint64(began), uint64(view.Len()))
			for key, v := range view.Drain() {
				e.Raw(key[:])
				e.Uint(v.tag)
				commits.Write(e, v.commit)
				if dated {
					seconds.Write(e, wire.Commit(v.stored))
					e.Uints(v.runs.Words())
				}
			}
			if dated {
				e.Uint(uint64(unlisted))
			}
			if lags {
				e.Word(digest)
			}
		}}
	},
	Load: func(t *Table, d *flat.Decoder) {
		t.forgotten, t.began = d.Bool(), wire.Commit(d.AtMost("the end of format 1", uint64(t.entry.Commit)))
		dated := t.entry.Format.Has(rule.DatedWriters)
		commits, seconds := checkpoint.Series{Steps: dated}, checkpoint.Series{Steps: true}
		for range d.List("tags", capacity.MaxGateways) {
			_, v := t.last.Load(new(d.Key()))
			v.tag, v.commit = d.Uint(), commits.Read(d)
			if dated {
				v.stored, v.runs = uint32(seconds.Read(d)), tagruns.FromWords(d.AtMost("a run of tags", tagruns.MaxHead), d.Uint())
			}
		}
		if dated {
			t.unlisted = uint32(d.AtMost("a date", math.MaxUint32))
		}
		if t.entry.Format.Has(rule.TagsLagInDigest) {
			t.notes.lastDigest = d.Word()
		}
		t.notes.count = t.last.Len()
		if ref := t.last.Loaded(); ref != 0 {
			d.Fail("credential %x has two last tags", t.last.Key(ref))
		}
	},
}

// Has answers whether a credential has stored a tag. wentBack says that the log may have lost records.
func (t *Table) Has(s Sessions, key *wire.Key, tag uint64, wentBack bool) *question.TagAnswer {
	t.settle()
	var w writer
	if ref := t.last.Find(key); ref != 0 {
		w = *t.last.At(ref)
	}
	if w.stored == 0 {
		w.runs = t.firstRuns(s, key, w.tag)
	}
	a := &question.TagAnswer{Tag: tag, Stored: question.Unknown, Unordered: w.runs.Unordered()}
	switch has := w.runs.Has(w.tag, tag); {
	case has == tagruns.Stored:
		a.Stored = question.Yes
	case has == tagruns.TooLow:
		a.Why = question.TooOld
	case has == tagruns.Blurred:
		a.Why = question.Untracked
	case wentBack:
		a.Why = question.WentBack
	default:
		a.Stored = question.No
	}
	return a
}

// BeginKeeping runs on entering format 2, before which edges dropped tags.
func (t *Table) BeginKeeping() { t.began = t.entry.Commit }

// Len returns how many credentials it has.
func (t *Table) Len() int {
	t.settle()
	return t.last.Len()
}

// RecentLen is Len, but never waits, and may lack the last entry's newcomers. Nothing replicated may depend on it.
func (t *Table) RecentLen() int { return t.notes.count }

// LastStored returns the date of a credential's last record, in Unix seconds, or 0 if it has none here.
func (t *Table) LastStored(key *wire.Key) uint32 {
	t.settle()
	if ref := t.last.Find(key); ref != 0 {
		return t.last.At(ref).stored
	}
	return 0
}

// Unlisted returns the last second in which a credential without a LastStored can have stored a record, or 0.
func (t *Table) Unlisted() uint32 { return t.unlisted }

// Sift looks at about n credentials, and removes those that have left. It reports whether the sieve has been through all.
func (t *Table) Sift(sieve *flat.Sieve, n int, hasLeft func(key *wire.Key, used uint64) bool) (done bool) {
	t.settle()
	defer t.settle()
	return flat.Sift(sieve, &t.last, n, func(r flat.Ref) bool { return hasLeft(t.last.KeyAt(r), uint64(t.last.At(r).commit)) }, t.last.Remove)
}

// Prefetch asks for the memory of some credentials that are about to be asked after, or whose notes will not be queued.
func (t *Table) Prefetch(keys *flat.Lookups) {
	if keys.Len() == 0 {
		return
	}
	if t.await(); t.entry.Format.Has(rule.DatedWriters) {
		t.last.PrefetchInPlace(keys)
	} else {
		t.last.Prefetch(keys)
	}
}
