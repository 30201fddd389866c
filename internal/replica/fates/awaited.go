package fates

import (
	"iter"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// awaited lists, for each gateway, the commit numbers of its records that are in the stage handed.
// It is made anew from a checkpoint, so the order of a list differs between replicas.
type awaited struct {
	firsts flat.Index // the first link of each gateway's list, by hashOf its reader
	links  flat.Pool[link]
	count  int // of links
	listed listed
}

type link struct {
	reader     uint64
	commit     wire.Commit
	next, last flat.Ref // only a first link knows the last
}

func hashOf(reader uint64) uint64 { return flat.Mix(reader, 1) }

func (a *awaited) firstOf(reader uint64) flat.Ref {
	return a.firsts.Find(hashOf(reader), func(ref flat.Ref) bool { return a.links.At(ref).reader == reader })
}

// of yields one gateway's list.
func (a *awaited) of(reader uint64) iter.Seq[wire.Commit] {
	return func(yield func(wire.Commit) bool) {
		for ref := a.firstOf(reader); ref != 0 && yield(a.links.At(ref).commit); {
			ref = a.links.At(ref).next
		}
	}
}

func (a *awaited) add(reader uint64, commit wire.Commit) {
	first, ref := a.firstOf(reader), a.links.Alloc()
	*a.links.Edit(ref), a.count = link{reader: reader, commit: commit, last: ref}, a.count+1
	if first == 0 {
		a.firsts.Add(hashOf(reader), ref)
		return
	}
	a.links.Edit(a.links.At(first).last).next = ref
	a.links.Edit(first).last = ref
}

func (a *awaited) remove(reader uint64, commit wire.Commit) {
	a.removeWhere(reader, func(other wire.Commit) (remove, more bool) { return other == commit, other != commit })
}

func (a *awaited) removeWhere(reader uint64, visit func(wire.Commit) (remove, more bool)) {
	first, previous := a.firstOf(reader), flat.Ref(0)
	for ref, more := first, true; ref != 0 && more; {
		var remove bool
		next := a.links.At(ref).next
		if remove, more = visit(a.links.At(ref).commit); remove {
			first = a.unlink(first, previous, ref)
		} else {
			previous = ref
		}
		ref = next
	}
}

// unlink returns the list's first link afterwards.
func (a *awaited) unlink(first, previous, ref flat.Ref) flat.Ref {
	l := a.links.At(ref)
	if previous != 0 {
		if a.links.Edit(previous).next = l.next; l.next == 0 {
			a.links.Edit(first).last = previous
		}
	} else {
		a.firsts.Remove(hashOf(l.reader), ref)
		if first = l.next; first != 0 {
			a.firsts.Add(hashOf(l.reader), first)
			a.links.Edit(first).last = l.last
		}
	}
	delete(a.listed, l.commit)
	a.links.Free(ref)
	a.count--
	return first
}
