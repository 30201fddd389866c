package broker

import (
	"bytes"
	"sort"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// index lists the topics written in each stretch of the log, so that a reader
// of a narrow prefix skips the others without touching the disk. It is a cache
// in memory: its blocks start at the last checkpoint loaded, it forgets the
// oldest when full, and readers scan what it lacks.
type index struct {
	indexView
	openBytes int
	refs      int // in blocks
}

// indexView is never changed within the lengths of its slices.
type indexView struct {
	// The checkpoint loaded tells only where each topic begins and ends in the log that it covers.
	loaded  uint64
	extents []extent // for topic i+1

	blocks []block // consecutive, oldest first
	open   block   // follows them, and ends at the last entry
}

type extent struct{ first, last uint64 }

type block struct {
	op          vsr.Op // its first entry
	after, last uint64 // it holds the commit numbers in (after, last]
	topics      []flat.Ref
}

const (
	blockBytes     = 32 << 10 // of entries in a block
	maxIndexBlocks = 1 << 18  // 12 MiB
	maxIndexRefs   = 1 << 24  // 64 MiB
	indexChunk     = 1 << 16  // refs allocated at a time, once the index is large
)

// load starts the index at a checkpoint.
func (x *index) load(commit uint64, t *topics) {
	x.loaded, x.extents = commit, make([]extent, t.len())
	for i := range x.extents {
		topic := t.pool.At(flat.Ref(i + 1))
		x.extents[i] = extent{topic.first, topic.last}
	}
}

// begin starts an entry whose commit numbers follow after.
func (x *index) begin(op vsr.Op, after uint64) {
	if x.openBytes >= blockBytes {
		x.blocks, x.refs = append(x.blocks, x.open), x.refs+len(x.open.topics)
		x.openBytes = 0
	}
	if x.openBytes == 0 {
		spare := x.open.topics[len(x.open.topics):]
		if cap(spare) < min(len(x.open.topics)*2, indexChunk) {
			spare = make([]flat.Ref, 0, min(max(x.refs, 2*len(x.open.topics)), indexChunk))
		}
		x.open = block{op: op, after: after, last: after, topics: spare}
	}
}

// note records a write to a topic whose record before had commit number previous.
func (x *index) note(topic flat.Ref, previous uint64) {
	if previous <= x.open.after {
		x.open.topics = append(x.open.topics, topic)
	}
}

func (x *index) end(last uint64, size int, floor uint64) {
	x.open.last = last
	x.openBytes += size
	if floor >= x.loaded {
		x.loaded, x.extents = 0, nil
	}
	for len(x.blocks) > 0 && (x.blocks[0].last <= floor || len(x.blocks) > maxIndexBlocks || x.refs > maxIndexRefs) {
		x.blocks, x.refs = x.blocks[1:], x.refs-len(x.blocks[0].topics)
	}
}

func (x *index) bytes() int64 {
	return int64(x.refs)*4 + int64(len(x.blocks))*48 + int64(len(x.extents))*16
}

// skip raises a position, which is not below the floor, over log before the
// checkpoint that holds no topic beginning with prefix.
func (v *indexView) skip(names *names, prefix []byte, after uint64) uint64 {
	through := v.loaded
	for i := 0; i < len(v.extents) && through > after; i++ {
		if e := v.extents[i]; e.last > after && e.first <= through && bytes.HasPrefix(names.of(flat.Ref(i+1)), prefix) {
			through = max(e.first, 1) - 1
		}
	}
	return max(through, after)
}

// at returns the block that holds a commit number, or nil.
func (v *indexView) at(commit uint64) *block {
	b := &v.open
	if i := sort.Search(len(v.blocks), func(i int) bool { return v.blocks[i].last >= commit }); i < len(v.blocks) {
		b = &v.blocks[i]
	}
	if commit <= b.after || commit > b.last {
		return nil
	}
	return b
}

// holds reports whether the block has a record of a topic that begins with prefix.
func (b *block) holds(names *names, prefix []byte) bool {
	for _, ref := range b.topics {
		if bytes.HasPrefix(names.of(ref), prefix) {
			return true
		}
	}
	return false
}
