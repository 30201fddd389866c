package broker

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/tagruns"
	"corvale.example/harrowgate/session"
)

// tags holds the tag of each credential's latest record that has one. From format 5 on it has
// every credential that stores a record, with the date of its last and with its earlier tags.
type tags struct {
	last      flat.LRU[writer]
	forgotten bool        // some credential with a tag has been displaced
	began     wire.Commit // the last commit number of format 1, in which edges dropped tags
	// unlisted is the last second in which a credential that has no date here can have stored a record, or 0.
	unlisted uint32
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

// noteWriter notes a record of the running command's credential. Its tag may be 0.
func (b *Broker) noteWriter(tag uint64, at wire.Commit) {
	t, key, early := &b.tags, &b.entry.Command.Key, b.entry.Format < wire.Format5
	if early && tag == 0 {
		return
	}
	ref := t.last.FindLikely(key, b.entry.TagHint)
	if ref == 0 {
		if ref = b.addWriter(key, tag); ref == 0 {
			return
		}
	}
	b.entry.TagHint = ref // for the command's other writes
	w := t.last.Edit(ref)
	if !early {
		if w.stored == 0 {
			w.runs = b.firstRuns(key, w.tag)
		}
		if tag != 0 {
			w.runs.Add(w.tag, tag)
		} else if b.entry.Submit.MQTT != nil {
			w.runs.Blur() // an MQTT message's tag is not its record's, but an operator may ask for it
		}
		w.stored = b.second()
		head, rest := w.runs.Words()
		b.entry.Digest ^= head<<32 ^ rest ^ uint64(w.stored) // the record's own fold mixes it
	}
	if tag != 0 || w.tag == 0 {
		if early || w.commit>>tagEraBits != at>>tagEraBits {
			t.last.Use(ref)
		}
		w.tag, w.commit = tag, at
	}
}

// addWriter adds a credential. At the limit, one with a tag displaces the oldest, and another is left out.
func (b *Broker) addWriter(key *wire.Key, tag uint64) flat.Ref {
	t := &b.tags
	if t.last.Len() >= b.limits.Of(capacity.Tags) {
		if tag == 0 {
			t.unlisted = max(t.unlisted, b.second())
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
func (b *Broker) firstRuns(key *wire.Key, tag uint64) (runs tagruns.Set) {
	if tag != 0 {
		runs.Add(0, tag)
	}
	if tag != 0 || b.tags.unlisted != 0 && (b.lastTag(key).Forgotten || b.mqtt.Remembers(key)) {
		runs.Blur()
	}
	return runs
}

// second returns the date of the entry being applied, as a writer has it.
func (b *Broker) second() uint32 {
	return uint32(min(max(1, (b.entry.Clock.UnixMilli()-b.Lead().Milliseconds())/1000), math.MaxUint32))
}

// beginDating runs on entering format 5.
func (b *Broker) beginDating() {
	if b.entry.LastRecord != 0 {
		b.tags.unlisted = b.second()
	}
}

// lastTag never says "none" where a tag may have been lost, since a gateway that
// is told so sends everything again.
func (b *Broker) lastTag(key *wire.Key) wire.LastTag {
	t := &b.tags
	if ref := t.last.Find(key); ref != 0 && t.last.At(ref).tag != 0 {
		return wire.LastTag{Tag: t.last.At(ref).tag, Commit: t.last.At(ref).commit}
	}
	return wire.LastTag{Forgotten: t.forgotten || t.began > 0 && wroteBy(b.table.Inspect(*key), session.ID(t.began))}
}

// wroteBy reports whether the table remembers a session, numbered last or lower, that ran anything.
func wroteBy(r session.Record, last session.ID) bool {
	return r.Live != nil && r.Live.ID <= last && r.Live.Watermark > 0 ||
		slices.ContainsFunc(r.Receipts, func(r session.Receipt) bool { return r.Session <= last && r.Watermark > 0 })
}

// | forgotten | began | (key 16 | tag | commit)..., oldest first |
//
// From format 5 on, each commit is followed by | stored | the two words of the runs |, and the list by | unlisted |.
// The commits are then one series, and the dates another.
var tagsSection = section{
	Name: "tags", Share: 2,
	Capture: func(b *Broker) checkpoint.Image {
		view, forgotten, began, unlisted := b.tags.last.Freeze(), b.tags.forgotten, b.tags.began, b.tags.unlisted
		dated := b.entry.Format >= wire.Format5
		commits, dates := checkpoint.Series{Steps: dated}, checkpoint.Series{Steps: true}
		return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) {
			e.Bool(forgotten)
			e.Uints(uint64(began), uint64(view.Len()))
			for key, v := range view.All() {
				e.Raw(key[:])
				e.Uint(v.tag)
				commits.Write(e, v.commit)
				if dated {
					dates.Write(e, wire.Commit(v.stored))
					e.Uints(v.runs.Words())
				}
			}
			if dated {
				e.Uint(uint64(unlisted))
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		b.tags.forgotten, b.tags.began = d.Bool(), wire.Commit(d.AtMost("the end of format 1", uint64(b.entry.Commit)))
		dated := b.entry.Format >= wire.Format5
		commits, dates := checkpoint.Series{Steps: dated}, checkpoint.Series{Steps: true}
		for range d.List("tags", capacity.MaxGateways) {
			_, v := b.tags.last.Load(new(d.Key()))
			v.tag, v.commit = d.Uint(), commits.Read(d)
			if dated {
				v.stored, v.runs = uint32(dates.Read(d)), tagruns.FromWords(d.AtMost("a run of tags", tagruns.MaxHead), d.Uint())
			}
		}
		if dated {
			b.tags.unlisted = uint32(d.AtMost("a date", math.MaxUint32))
		}
		if ref := b.tags.last.Loaded(); ref != 0 {
			d.Fail("credential %x has two last tags", b.tags.last.Key(ref))
		}
	},
}
