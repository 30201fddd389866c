package broker

import (
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A forgotten prefix had records released up to some number, and it is no longer
// known of which topics: they were dropped, or that happened in format 1.
type forgotten struct {
	prefix   string
	released wire.Commit
	loss     lossMark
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

func (list forgottenList) with(f forgotten) forgottenList {
	if f.released == 0 {
		return list
	}
	list = append(slices.Clone(list), f)
	if len(list) > maxForgotten {
		a, b := list[0], &list[1]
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

// widen adds to a prefix's extent what may have been released of topics that are forgotten.
func (list forgottenList) widen(e extent, prefix []byte) extent {
	for _, f := range list {
		if n := min(len(prefix), len(f.prefix)); string(prefix[:n]) == f.prefix[:n] {
			e.began, e.released = 1, max(e.released, f.released)
		}
	}
	return e
}
