package topiclog

import (
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// A forgotten is all that the ledger keeps of a prefix whose topics were deleted, or were released in format 1:
// that some of their records were released, up to a commit number.
type forgotten struct {
	prefix   string
	released wire.Commit
	loss     lossMark

	// From format 6 on, a deletion lists the topics that it removes, unless they are too many.
	listed bool
	topics []deletedTopic
}

type deletedTopic struct {
	name string
	last wire.Commit
}

// MaxListed bounds the topics of one forgotten prefix.
const MaxListed = 128

// mayConcern reports whether a search's reader may lack a record of the forgotten topics.
func (f *forgotten) mayConcern(s *search) bool {
	return f.released > s.after &&
		(!f.listed || slices.ContainsFunc(f.topics, func(t deletedTopic) bool { return t.last > s.after && s.Covers([]byte(t.name)) }))
}

func (f *forgotten) overlaps(prefix string) bool {
	return strings.HasPrefix(prefix, f.prefix) || strings.HasPrefix(f.prefix, prefix)
}

// maxForgotten bounds those. Beyond it, the two oldest become their common prefix.
const maxForgotten = 64

// forget is for a ledger that no other goroutine has seen.
func (l *ledger) forget(prefix string, released wire.Commit) {
	l.forgotten = l.forgotten.with(forgotten{prefix: prefix, released: released})
}

// A forgottenList is never changed.
type forgottenList []forgotten

// widen adds to a prefix's extent what may have been released of topics that are forgotten.
func (list forgottenList) widen(e extent, prefix []byte) extent {
	for _, f := range list {
		if n := min(len(prefix), len(f.prefix)); string(prefix[:n]) == f.prefix[:n] {
			e.began, e.released = 1, max(e.released, f.released)
		}
	}
	return e
}

// listDeleted adds a topic that a deletion is about to remove to that deletion's item.
func (l *ledger) listDeleted(d *deletion, name []byte, last wire.Commit) {
	for i, f := range slices.Backward(l.forgotten) {
		if !f.listed || f.prefix != d.prefix || f.released != d.released || f.loss != d.loss {
			continue
		}
		if f.topics = append(slices.Clip(f.topics), deletedTopic{string(name), last}); len(f.topics) > MaxListed {
			f.listed, f.topics = false, nil
		}
		list := slices.Clone(l.forgotten)
		list[i] = f
		l.mu.Lock()
		l.forgotten = list
		l.mu.Unlock()
		return
	}
}

// encodeTopics writes, from format 6 on: | listed | (name | last record)... |
func (f *forgotten) encodeTopics(e *flat.Encoder, format wire.Format) {
	if !format.Has(rule.ListedDeletions) {
		return
	}
	e.Bool(f.listed)
	e.Uint(uint64(len(f.topics)))
	for _, t := range f.topics {
		e.Bytes([]byte(t.name))
		e.Uint(uint64(t.last))
	}
}

func (f *forgotten) decodeTopics(d *flat.Decoder, format wire.Format) {
	if !format.Has(rule.ListedDeletions) {
		return
	}
	f.listed = d.Bool()
	for range d.List("deleted topics", MaxListed) {
		f.topics = append(f.topics, deletedTopic{string(checkpoint.Text(d)), wire.Commit(d.Uint())})
	}
}

func (list forgottenList) with(f forgotten) forgottenList {
	if f.released == 0 {
		return list
	}
	list = append(slices.Clone(list), f)
	if len(list) > maxForgotten {
		a, b := list[0], &list[1]
		b.listed, b.topics = false, nil
		if a.loss|b.loss != 0 {
			b.loss = markLoss(max(a.loss.moment(a.released), b.loss.moment(b.released)), a.loss.exact() && b.loss.exact())
		}
		for b.released = max(a.released, b.released); !strings.HasPrefix(a.prefix, b.prefix); {
			b.prefix = b.prefix[:len(b.prefix)-1]
		}
		list = list[1:]
	}
	return list
}
