package broker

import (
	"bytes"
	"iter"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
)

// topics numbers topics from 1 in order of first use. None is ever removed.
type topics struct {
	names names
	pool  flat.Pool[topic]
	index flat.Index
}

type topic struct {
	records uint64 // ever written, and so the next offset
	first   uint64 // no record between the floor and this commit number is the topic's
	last    uint64 // the commit number of its latest record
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

// find returns the topic with this name, or 0, and the name's hash.
func (t *topics) find(name []byte) (flat.Ref, uint64) {
	hash := xxh3.Hash(name)
	return t.index.Find(hash, func(ref flat.Ref) bool { return bytes.Equal(t.names.of(ref), name) }), hash
}

func (t *topics) add(name []byte, hash uint64) flat.Ref {
	ref := t.pool.Alloc()
	*t.pool.Edit(ref) = topic{}
	t.names.spans = append(t.names.spans, uint64(len(t.names.text))<<8|uint64(len(name)))
	t.names.text = append(t.names.text, name...)
	t.index.Add(hash, ref)
	return ref
}

func (t *topics) bytes() int64 {
	return int64(cap(t.names.text)+8*cap(t.names.spans)) + t.pool.Bytes() + t.index.Bytes()
}

// A Topic describes a topic to an operator.
type Topic struct {
	Name    string
	Records uint64 // ever written; offsets run from 0 to Records-1
	Last    uint64 // the commit number of the latest record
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
