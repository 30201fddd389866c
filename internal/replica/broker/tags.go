package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/session"
)

// tags holds the tag of each credential's latest record that has one.
type tags struct {
	last      flat.LRU[lastTag]
	forgotten bool        // some credential has been displaced
	began     wire.Commit // the last commit number of format 1, in which edges dropped tags
}

type lastTag struct {
	tag    uint64
	commit wire.Commit
}

// From format 5 on, credentials are ordered by the era of their last tags, and not exactly. An era is 2^tagEraBits commit
// numbers: about ten minutes at 200,000 writes a second. That spares a frequent writer three cache misses for each write.
const tagEraBits = 28

// setTag records a credential's last tag. At the limit, a newcomer displaces the one that has gone longest without a tagged record.
func (b *Broker) setTag(key *wire.Key, v lastTag) {
	t := &b.tags
	if ref := t.last.FindLikely(key, b.walk.tag); ref != 0 {
		if b.format < wire.Format5 || t.last.At(ref).commit>>tagEraBits != v.commit>>tagEraBits {
			t.last.Use(ref)
		}
		*t.last.Edit(ref) = v
		return
	}
	if t.last.Len() >= b.limitOf(capacity.Tags) {
		t.last.Remove(t.last.Oldest())
		t.forgotten = true
	}
	_, added := t.last.Add(key)
	*added = v
}

// lastTag never says "none" where a tag may have been lost, since a gateway that
// is told so sends everything again.
func (b *Broker) lastTag(key *wire.Key) wire.LastTag {
	t := &b.tags
	if ref := t.last.Find(key); ref != 0 {
		return wire.LastTag{Tag: t.last.At(ref).tag, Commit: t.last.At(ref).commit}
	}
	return wire.LastTag{Forgotten: t.forgotten || t.began > 0 && wroteBy(b.table.Inspect(*key), session.ID(t.began))}
}

// wroteBy reports whether the table remembers a session, numbered last or lower, that ran anything.
func wroteBy(r session.Record, last session.ID) bool {
	return r.Live != nil && r.Live.ID <= last && r.Live.Watermark > 0 ||
		slices.ContainsFunc(r.Receipts, func(r session.Receipt) bool { return r.Session <= last && r.Watermark > 0 })
}

// | forgotten | began | (key 16 | tag | commit)..., oldest first |; from format 5 on, the commits are a series
var tagsSection = section{
	name: "tags", share: 2,
	capture: func(b *Broker) image {
		view, forgotten, began := b.tags.last.Freeze(), b.tags.forgotten, b.tags.began
		commits := series{steps: b.format >= wire.Format5}
		return image{release: view.Release, write: func(e *flat.Encoder) {
			e.Bool(forgotten)
			e.Uints(uint64(began), uint64(view.Len()))
			for key, v := range view.All() {
				e.Raw(key[:])
				e.Uint(v.tag)
				commits.write(e, v.commit)
			}
		}}
	},
	load: func(b *Broker, d *flat.Decoder) {
		b.tags.forgotten, b.tags.began = d.Bool(), wire.Commit(d.AtMost("the end of format 1", uint64(b.commit)))
		commits := series{steps: b.format >= wire.Format5}
		for range d.List("tags", capacity.MaxGateways) {
			_, v := b.tags.last.Load(new(d.Key()))
			v.tag, v.commit = d.Uint(), commits.read(d)
		}
		if ref := b.tags.last.Loaded(); ref != 0 {
			d.Fail("credential %x has two last tags", b.tags.last.Key(ref))
		}
	},
}
