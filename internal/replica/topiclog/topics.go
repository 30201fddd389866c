package topiclog

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/limits"
)

// FirstTopics is how many topics a credential may make while any are left. Its
// further ones come from half of Limits.Topics, and only while it holds fewer of
// that half than remain. So no few credentials can use up a fleet's topics.
// A limit that grows by itself allows more: see FurtherTopicsEach.
const FirstTopics = 4

// topicSeed keeps gateways from choosing names that collide. It differs from one
// process to the next, so nothing replicated may depend on it.
var topicSeed = maphash.MakeSeed()

// Hash returns the hash by which a Prefetcher finds a topic or a gateway.
func Hash(name []byte) uint64 { return maphash.Bytes(topicSeed, name) }

// topics numbers topics from 1 in order of first use. The number of a deleted one is used again.
type topics struct {
	names names
	pool  flat.Pool[topic]
	index flat.Index
	count int
	slots int      // the highest number so far
	free  flat.Ref // the last to be deleted; its records is the number of the one before

	// lostThrough is a commit number above which every record is retained. It is not replicated, and only spares lookups.
	lostThrough wire.Commit

	novel int64 // what the names that this process has added take in a checkpoint

	made    flat.Counts // how many each maker has
	further int         // topics beyond their maker's FirstTopics

	scouting *scouting // nil in a table that no other goroutine can see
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
	return t.index.Find(Hash(name), func(ref flat.Ref) bool { return bytes.Equal(t.name(ref), name) })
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
	if ref > 1 {
		start, end := flat.Shared(name, t.name(ref-1))
		t.novel += int64(len(name) - start - end)
	}
	v.name = t.names.add(name)
	*t.pool.Edit(ref) = v
	t.count++
	t.index.Add(Hash(name), ref)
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
		t.scouting.willRenumber()
	}
	v := *t.pool.At(ref)
	t.index.Remove(Hash(t.name(ref)), ref)
	t.names.remove(v.name)
	*t.pool.Edit(ref), t.free = topic{records: uint64(t.free)}, ref
	t.count--
	t.lostThrough = max(t.lostThrough, v.last)
	if v.maker != 0 && t.made.Add(v.maker, -1) >= FirstTopics {
		t.further--
	}
}

// releaseBelow gives up a topic's records below a commit number.
func (t *topics) releaseBelow(ref flat.Ref, first wire.Commit) {
	t.pool.Edit(ref).first, t.lostThrough = first, max(t.lostThrough, first-1)
}

// TopicFor returns the topic of the running command's write, or 0 if it is new
// and there is no room for it.
func (st *State) TopicFor(name []byte) flat.Ref {
	t := &st.topics
	if ref := t.find(name); ref != 0 || !st.mayMakeTopic() {
		return ref
	}
	if !st.entry.Format.Has(rule.TopicQuotas) {
		return t.add(name, topic{})
	}
	return t.add(name, topic{maker: makerOf(&st.entry.Command.Key)})
}

// mayMakeTopic reports whether the cluster, and the running command's credential, have room for one more.
func (st *State) mayMakeTopic() bool {
	t := &st.topics
	further := t.made.Get(makerOf(&st.entry.Command.Key)) - FirstTopics
	return t.len() < st.limits.Current().Topics && (!st.entry.Format.Has(rule.TopicQuotas) || further < 0 || further < st.limits.Current().Topics/2-t.further || st.fleetExplainsTopic())
}

func makerOf(credential *wire.Key) uint64 { return flat.Hash(credential) | 1 }

// DigestMark stands for a topic in the digest.
func DigestMark(format wire.Format, ref flat.Ref, name []byte) uint64 {
	if !format.Has(rule.TopicNumbersInDigest) {
		return xxh3.Hash(name)
	}
	return uint64(ref) << 40
}

// dropTopicsAtOnce is beginDeletion for entries of format 2. It numbers the other topics
// afresh, so it takes time in proportion to them.
func (st *State) dropTopicsAtOnce(prefix string, discard bool) {
	var left topics
	var was []flat.Ref
	for i := range st.topics.len() {
		name, t := st.topics.name(flat.Ref(i+1)), st.topics.pool.At(flat.Ref(i+1))
		if !hasPrefix(name, prefix) || st.entry.Unseen(t.last) || !discard && (t.last > st.Floor() || !t.empty()) {
			left.add(name, *t)
			was = append(was, flat.Ref(i+1))
		}
	}
	st.scouting.willRenumber()
	left.scouting = &st.scouting
	st.renumber(prefix, &left, was)
	st.topics, st.retention.sweep = left, sweep{}
	st.entry.Fold(uint64(left.len()), uint64(st.entry.At))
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
			if name := names.of(t.name); format.Has(rule.PackedTables) {
				e.Like(name, before)
				before = name
			} else {
				e.Bytes(name)
			}
			e.Uint(t.records)
			numbers.Write(e, t.first, t.last)
			if format.Has(rule.TopicQuotas) {
				e.Word(t.maker)
			}
		}
	}}
}

func (t *topics) decode(d *flat.Decoder, format wire.Format, numbers checkpoint.Series) {
	var name []byte
	var v topic
	for range d.List("topics", limits.MaxTopics) {
		if format.Has(rule.PackedTables) {
			name = d.Like(name, t.names.of(v.name), math.MaxUint8)
		} else {
			name = checkpoint.Text(d)
		}
		v = topic{records: d.Uint(), first: numbers.Read(d), last: numbers.Read(d)}
		if format.Has(rule.TopicQuotas) {
			v.maker = d.Word()
		}
		if deleted := len(name) == 0 && v.last == 0 && format.Has(rule.GradualDeletion); !deleted {
			v.name = t.names.add(name)
			t.count++
		}
		*t.pool.Edit(t.addSlot()), t.lostThrough = v, max(t.lostThrough, v.last)
	}
	together(t.count, t.countMakers, func() {
		t.index.Build(t.count, t.pool.Last(),
			func(ref flat.Ref) (uint64, bool) { return Hash(t.name(ref)), t.pool.At(ref).name != 0 },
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
func (st *State) Topics(prefix string) iter.Seq[Topic] {
	names, view, floor := st.topics.names, st.topics.pool.Freeze(), st.Floor()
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

// Append makes a record of a topic at a commit number, and returns its offset.
func (st *State) Append(ref flat.Ref, at wire.Commit, by wire.ShareMark) (offset uint64) {
	if ref < maxAuthored && st.entry.Format.Has(rule.TopicAuthors) {
		st.release.ledger.noteAuthor(ref, at, by)
	}
	t := st.topics.pool.Edit(ref)
	switch s, since := &st.release.gaps, (recordGap{t.last, at}); {
	case st.release.ledger == nil:
		if t.last <= st.retention.floor.commit {
			t.first = at
		}
	case t.empty():
		t.first = at
	case s.long(since):
		s.add(ref, since, max(st.release.kept.through, st.archivedGaps()))
	}
	offset = t.records
	t.records, t.last, st.entry.LastRecord = offset+1, at, at
	return offset
}

// TopicCount returns how many topics there are.
func (st *State) TopicCount() int { return st.topics.len() }

// leafBytes is about what entering a topic in the ledger adds to a checkpoint.
const leafBytes = 5

// Weight returns about what new topics' names and the ledger take in a checkpoint, and what releasing the other topics would add.
func (st *State) Weight() (now, coming int64) {
	var entered int
	if l := st.release.ledger; l != nil {
		entered = l.entered
	}
	return st.topics.novel + leafBytes*int64(entered), leafBytes * int64(max(0, st.topics.len()-entered))
}

// UnmakeTopic removes a topic that TopicFor has made for the running command, and that has no record.
func (st *State) UnmakeTopic(ref flat.Ref) { st.topics.remove(ref) }

// HasRoomFor reports whether TopicFor would return a topic.
func (st *State) HasRoomFor(topic []byte) bool {
	return st.topics.find(topic) != 0 || st.mayMakeTopic()
}

// ForceTopic makes a topic for the running command's credential, if it is new, whatever the limits are.
func (st *State) ForceTopic(name []byte) {
	if st.topics.find(name) == 0 && st.topics.len() < limits.MaxTopics {
		st.topics.add(name, topic{maker: makerOf(&st.entry.Command.Key)})
	}
}

// Retains reports whether a topic's record with a commit number has yet to be released.
func (st *State) Retains(topic []byte, commit wire.Commit) bool {
	ref := st.topics.find(topic)
	return ref != 0 && st.topics.pool.At(ref).first <= commit
}
