package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxTagged bounds the credentials whose last tag is remembered. One more displaces
// the one that has gone longest without a tagged record.
const MaxTagged = 1 << 22

// tags holds the tag of each credential's latest record that has one.
type tags struct {
	last      flat.LRU[lastTag]
	forgotten bool // some credential has been displaced
}

type lastTag struct{ tag, commit uint64 }

func (t *tags) set(key *wire.Key, v lastTag) {
	if ref := t.last.Find(key); ref != 0 {
		*t.last.Use(ref) = v
		return
	}
	if t.last.Len() == MaxTagged {
		t.last.Remove(t.last.Oldest())
		t.forgotten = true
	}
	_, added := t.last.Add(key)
	*added = v
}

func (t *tags) of(key *wire.Key) wire.LastTag {
	if ref := t.last.Find(key); ref != 0 {
		return wire.LastTag{Tag: t.last.At(ref).tag, Commit: t.last.At(ref).commit}
	}
	return wire.LastTag{Forgotten: t.forgotten}
}

// | forgotten | (key 16 | tag | commit)..., oldest first |
var tagsSection = section{
	name: "tags",
	capture: func(b *Broker) image {
		view, forgotten := b.tags.last.Freeze(), b.tags.forgotten
		return image{release: view.Release, write: func(e *flat.Encoder) {
			e.Bool(forgotten)
			e.Uint(uint64(view.Len()))
			for key, v := range view.All() {
				e.Raw(key[:])
				e.Uints(v.tag, v.commit)
			}
		}}
	},
	load: func(b *Broker, d *flat.Decoder) {
		b.tags.forgotten = d.Bool()
		for range d.List("tags", MaxTagged) {
			b.tags.set(new(d.Key()), lastTag{d.Uint(), d.Uint()})
		}
	},
}
