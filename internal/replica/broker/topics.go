package broker

import (
	"bytes"
	"hash/maphash"
	"iter"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// FirstTopics is how many topics a credential may make while any are left. Its
// further ones come from half of Limits.Topics, and only while it holds fewer of
// that half than remain. So no few credentials can use up a fleet's topics.
const FirstTopics = 4

// topicSeed keeps gateways from choosing names that collide. It differs from one
// process to the next, so nothing replicated may depend on it.
var topicSeed = maphash.MakeSeed()

func topicHash(name []byte) uint64 { return maphash.Bytes(topicSeed, name) }

// topics numbers topics from 1 in order of first use.
type topics struct {
	names names
	pool  flat.Pool[topic]
	index flat.Index

	made    map[uint64]uint32 // how many each maker has
	further int               // topics beyond their maker's FirstTopics
}

type topic struct {
	records uint64      // ever written, and so the next offset
	first   wire.Commit // it has no retained record below this commit number
	last    wire.Commit // the commit number of its latest record
	maker   uint64      // a hash of the credential that first wrote to it; 0 in format 1
}

// names only grows, so a copy of it can be read while the original is added to.
type names struct {
	text  []byte
	spans []uint64 // start<<8 | length, for topic i+1
}

func (n *names) of(ref flat.Ref) []byte {
	span := n.spans[ref-1]
	return n.text[span>>8:][:span&0xff]
}

func (t *topics) len() int { return len(t.names.spans) }

// find returns the topic with this name, or 0.
func (t *topics) find(name []byte) flat.Ref {
	return t.index.Find(topicHash(name), func(ref flat.Ref) bool { return bytes.Equal(t.names.of(ref), name) })
}

func (t *topics) add(name []byte, v topic) flat.Ref {
	ref := t.pool.Alloc()
	*t.pool.Edit(ref) = v
	t.names.spans = append(t.names.spans, uint64(len(t.names.text))<<8|uint64(len(name)))
	t.names.text = append(t.names.text, name...)
	t.index.Add(topicHash(name), ref)
	if v.maker != 0 {
		if t.made == nil {
			t.made = make(map[uint64]uint32)
		}
		if t.made[v.maker]++; t.made[v.maker] > FirstTopics {
			t.further++
		}
	}
	return ref
}

// topicFor returns the topic of the running command's write, or 0 if it is new
// and there is no room for it. It tries guess first, which may be any number.
func (b *Broker) topicFor(name []byte, guess flat.Ref) flat.Ref {
	t := &b.topics
	if guess != 0 && int(guess) <= t.len() && bytes.Equal(t.names.of(guess), name) {
		return guess
	}
	if ref := t.find(name); ref != 0 || t.len() >= b.limits.Topics {
		return ref
	}
	if b.format < wire.Format2 {
		return t.add(name, topic{})
	}
	maker := flat.Hash(&b.walk.command.Key) | 1
	if further := int(t.made[maker]) - FirstTopics; further >= 0 && further >= b.limits.Topics/2-t.further {
		return 0
	}
	return t.add(name, topic{maker: maker})
}

// topicMark stands for a topic in the digest.
func (b *Broker) topicMark(ref flat.Ref, name []byte) uint64 {
	if b.format < wire.Format2 {
		return xxh3.Hash(name)
	}
	return uint64(ref) << 40
}

// dropTopics forgets the topics that begin with prefix, but for those written to
// since the operator looked and, unless discard is set, those with retained
// records. It numbers the others afresh, so it takes time in proportion to them.
func (b *Broker) dropTopics(prefix string, discard bool) {
	var left topics
	var was []flat.Ref
	for i := range b.topics.len() {
		name, t := b.topics.names.of(flat.Ref(i+1)), b.topics.pool.At(flat.Ref(i+1))
		if !hasPrefix(name, prefix) || b.unseen(t.last) || !discard && (t.last > b.Floor() || !t.empty()) {
			left.add(name, *t)
			was = append(was, flat.Ref(i+1))
		}
	}
	b.renumber(prefix, &left, was)
	b.topics, b.retention.sweep = left, sweep{}
	b.fold(uint64(left.len()), uint64(b.walk.at))
}

func (t *topics) bytes() int64 {
	return int64(cap(t.names.text)+8*cap(t.names.spans)+24*len(t.made)) + t.pool.Bytes() + t.index.Bytes()
}

func encodeTopics(e *flat.Encoder, format wire.Format, names *names, view *flat.View[topic]) {
	e.Uint(uint64(len(names.spans)))
	for i := range names.spans {
		t := view.At(flat.Ref(i + 1))
		e.Bytes(names.of(flat.Ref(i + 1)))
		if e.Uints(t.records, uint64(t.first), uint64(t.last)); format >= wire.Format2 {
			e.Word(t.maker)
		}
	}
}

func (t *topics) decode(d *flat.Decoder, format wire.Format) {
	for range d.List("topics", MaxTopics) {
		name := text(d)
		if t.find(name) != 0 {
			d.Fail("topic %q appears twice", name)
		}
		v := topic{records: d.Uint(), first: wire.Commit(d.Uint()), last: wire.Commit(d.Uint())}
		if format >= wire.Format2 {
			v.maker = d.Word()
		}
		t.add(name, v)
	}
}

// A Topic describes a topic to an operator.
type Topic struct {
	Name    string
	Records uint64      // ever written; offsets run from 0 to Records-1
	Last    wire.Commit // the commit number of the latest record
}

// Topics captures the topics that begin with prefix, in order of first use.
// The capture is cheap, and any goroutine may range over it, once.
func (b *Broker) Topics(prefix string) iter.Seq[Topic] {
	names, view := b.topics.names, b.topics.pool.Freeze()
	return func(yield func(Topic) bool) {
		defer view.Release()
		for i := range names.spans {
			ref := flat.Ref(i + 1)
			if name, t := names.of(ref), view.At(ref); hasPrefix(name, prefix) && !yield(Topic{string(name), t.records, t.last}) {
				return
			}
		}
	}
}

func hasPrefix(name []byte, prefix string) bool {
	return len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix
}
