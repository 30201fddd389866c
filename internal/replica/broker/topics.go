package broker

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// FirstTopics is how many topics a credential may make while any are left. Its
// further ones come from half of Limits.Topics, and only while it holds fewer of
// that half than remain. So no few credentials can use up a fleet's topics.
// A limit that grows by itself allows more: see furtherTopicsEach.
const FirstTopics = 4

// topicSeed keeps gateways from choosing names that collide. It differs from one
// process to the next, so nothing replicated may depend on it.
var topicSeed = maphash.MakeSeed()

func topicHash(name []byte) uint64 { return maphash.Bytes(topicSeed, name) }

// topics numbers topics from 1 in order of first use. The number of a deleted one is used again.
type topics struct {
	names names
	pool  flat.Pool[topic]
	index flat.Index
	count int
	slots int      // the highest number so far
	free  flat.Ref // the last to be deleted; its records is the number of the one before

	made    flat.Counts // how many each maker has
	further int         // topics beyond their maker's FirstTopics

	scouting *scouting // nil until an entry is applied to them
}

type topic struct {
	name    nameRef     // 0 once it is deleted
	records uint64      // ever written, and so the next offset
	first   wire.Commit // it has no retained record below this commit number
	last    wire.Commit // the commit number of its latest record
	maker   uint64      // a hash of the credential that first wrote to it; 0 in format 1
}

func (t *topics) name(ref flat.Ref) []byte { return t.names.of(t.pool.At(ref).name) }

func (t *topics) len() int { return t.count }

// find returns the topic with this name, or 0.
func (t *topics) find(name []byte) flat.Ref {
	return t.index.Find(topicHash(name), func(ref flat.Ref) bool { return bytes.Equal(t.name(ref), name) })
}

func (t *topics) add(name []byte, v topic) flat.Ref {
	if t.scouting != nil {
		t.scouting.latch.Close()
	}
	ref := t.free
	if ref != 0 {
		t.free = flat.Ref(t.pool.At(ref).records)
	} else {
		ref = t.addSlot()
	}
	v.name = t.names.add(name)
	*t.pool.Edit(ref) = v
	t.count++
	t.index.Add(topicHash(name), ref)
	t.countMaker(v.maker)
	return ref
}

func (t *topics) countMaker(maker uint64) {
	if maker != 0 && t.made.Add(maker, +1) > FirstTopics {
		t.further++
	}
}

func (t *topics) addSlot() flat.Ref {
	t.slots++
	return t.pool.Alloc()
}

func (t *topics) remove(ref flat.Ref) {
	if t.scouting != nil {
		t.scouting.willRename()
	}
	v := *t.pool.At(ref)
	t.index.Remove(topicHash(t.name(ref)), ref)
	t.names.remove(v.name)
	*t.pool.Edit(ref), t.free = topic{records: uint64(t.free)}, ref
	t.count--
	if v.maker != 0 && t.made.Add(v.maker, -1) >= FirstTopics {
		t.further--
	}
}

// topicFor returns the topic of the running command's write, or 0 if it is new
// and there is no room for it. It tries guess first, which may be any number.
func (b *Broker) topicFor(name []byte, guess flat.Ref) flat.Ref {
	t := &b.topics
	if guess != 0 && int(guess) <= t.slots && len(name) > 0 && bytes.Equal(t.name(guess), name) {
		return guess
	}
	if ref := t.find(name); ref != 0 || !b.mayMakeTopic() {
		return ref
	}
	if b.entry.Format < wire.Format2 {
		return t.add(name, topic{})
	}
	return t.add(name, topic{maker: makerOf(&b.entry.Command.Key)})
}

// mayMakeTopic reports whether the cluster, and the running command's credential, have room for one more.
func (b *Broker) mayMakeTopic() bool {
	t := &b.topics
	further := t.made.Get(makerOf(&b.entry.Command.Key)) - FirstTopics
	return t.len() < b.limits.Current().Topics && (b.entry.Format < wire.Format2 || further < 0 || further < b.limits.Current().Topics/2-t.further || b.fleetExplainsTopic())
}

func makerOf(credential *wire.Key) uint64 { return flat.Hash(credential) | 1 }

// topicMark stands for a topic in the digest.
func (b *Broker) topicMark(ref flat.Ref, name []byte) uint64 {
	if b.entry.Format < wire.Format2 {
		return xxh3.Hash(name)
	}
	return uint64(ref) << 40
}

// dropTopics is beginDeletion for entries of format 2. It numbers the other topics
// afresh, so it takes time in proportion to them.
func (b *Broker) dropTopics(prefix string, discard bool) {
	var left topics
	var was []flat.Ref
	for i := range b.topics.len() {
		name, t := b.topics.name(flat.Ref(i+1)), b.topics.pool.At(flat.Ref(i+1))
		if !hasPrefix(name, prefix) || b.entry.Unseen(t.last) || !discard && (t.last > b.Floor() || !t.empty()) {
			left.add(name, *t)
			was = append(was, flat.Ref(i+1))
		}
	}
	b.scouting.willRename()
	b.renumber(prefix, &left, was)
	b.topics, b.retention.sweep = left, sweep{}
	b.entry.Fold(uint64(left.len()), uint64(b.entry.At))
}

func (t *topics) bytes() int64 {
	return t.names.bytes() + t.made.Bytes() + t.pool.Bytes() + t.index.Bytes()
}

// capture returns the image of the topics. From format 5 on each name is written as its difference from the one before.
func (t *topics) capture(format wire.Format) checkpoint.Image {
	names, view := t.names, t.pool.Freeze()
	return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) {
		e.Uint(uint64(view.Last()))
		numbers, before := checkpoint.SeriesOf(format), []byte(nil)
		for _, t := range view.Drain() {
			if name := names.of(t.name); format >= wire.Format5 {
				e.Like(name, before)
				before = name
			} else {
				e.Bytes(name)
			}
			e.Uint(t.records)
			numbers.Write(e, t.first, t.last)
			if format >= wire.Format2 {
				e.Word(t.maker)
			}
		}
	}}
}

func (t *topics) decode(d *flat.Decoder, format wire.Format, numbers checkpoint.Series) {
	var name []byte
	var v topic
	for range d.List("topics", MaxTopics) {
		if format >= wire.Format5 {
			name = d.Like(name, t.names.of(v.name), math.MaxUint8)
		} else {
			name = checkpoint.Text(d)
		}
		v = topic{records: d.Uint(), first: numbers.Read(d), last: numbers.Read(d)}
		if format >= wire.Format2 {
			v.maker = d.Word()
		}
		if deleted := len(name) == 0 && v.last == 0 && format >= wire.Format3; !deleted {
			v.name = t.names.add(name)
			t.count++
		}
		*t.pool.Edit(t.addSlot()) = v
	}
	together(t.count, t.countMakers, func() {
		t.index.Build(t.count, t.pool.Last(),
			func(ref flat.Ref) (uint64, bool) { return topicHash(t.name(ref)), t.pool.At(ref).name != 0 },
			func(earlier, ref flat.Ref) bool {
				repeats := bytes.Equal(t.name(earlier), t.name(ref))
				if repeats {
					d.Fail("topic %q appears twice", t.name(ref))
				}
				return repeats
			})
	})
}

// countMakers follows the loading of the topics.
func (t *topics) countMakers() {
	const ahead = 16
	for ref, last := flat.Ref(1), t.pool.Last(); ref <= last; ref++ {
		t.made.Fetch(t.pool.At(min(ref+ahead, last)).maker)
		if v := t.pool.At(ref); v.name != 0 {
			t.countMaker(v.maker)
		}
	}
}

// A Topic describes a topic to an operator.
type Topic struct {
	Name    string
	Records uint64      // ever written; offsets run from 0 to Records-1
	Last    wire.Commit // the commit number of the latest record
	// Deletable says that the log has none of its records, so that a deletion without a discard would take it.
	Deletable bool
}

// Topics captures the topics that begin with prefix.
// The capture is cheap, and any goroutine may range over it, once.
func (b *Broker) Topics(prefix string) iter.Seq[Topic] {
	names, view, floor := b.topics.names, b.topics.pool.Freeze(), b.Floor()
	return func(yield func(Topic) bool) {
		defer view.Release()
		for _, t := range view.Drain() {
			if name := names.of(t.name); t.name != 0 && hasPrefix(name, prefix) && !yield(Topic{string(name), t.records, t.last, t.empty() && t.last <= floor}) {
				return
			}
		}
	}
}

func hasPrefix(name []byte, prefix string) bool {
	return len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix
}
