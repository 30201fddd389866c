package session

import (
	"corvale.example/harrowgate/internal/base/flat"
)

// A session is stranded if its writer had not finished with it when the credential's next session ended. That writer
// may return much later with requests in flight, so the receipt and its replies are kept apart from the credential's last two.
// They are copies of facts that never change. So losing them can only turn an outcome into "unknown".

// maxStranded bounds each of a credential's two lists of stranded sessions.
const maxStranded = 8

// The lists. Sessions that run nothing can follow each other at any pace, so they have their own, and push out no replies.
const (
	ranSomething = iota // before snapshot version 7, all sessions
	ranNothing
	strandedLists
)

type strandedSession struct {
	stub
	keptReplies
}

// strandedSessions are one credential's, newest first. An id is 0 where there is none.
type strandedSessions [maxStranded]strandedSession

// strandedCredentials returns for how many credentials a table keeps each list.
func (t *Table) strandedCredentials() int {
	most := max(t.limits.Slots, t.limits.Receipts/16)
	if t.exact {
		most = max(most, min(t.limits.Receipts, everyStranded))
	}
	return most
}

// A table of up to everyStranded receipts keeps the lists for as many credentials.
const everyStranded = 1 << 16

// placeFor returns the index of the entry that makes way for s: the oldest among those that matter least.
func (list *strandedSessions) placeFor(s *strandedSession) int {
	place, least := 0, awaitedByWriter
	for i := range list {
		if worth := list.worth(i, s); worth <= least {
			place, least = i, worth
		}
	}
	return place
}

// The worths of an entry, from the least.
const (
	free = iota
	finishedByWriter
	followedByWriter // its writer has a newer one
	awaitedByWriter
)

func (list *strandedSessions) worth(i int, newest *strandedSession) int {
	switch old := &list[i]; {
	case old.id == 0:
		return free
	case old.marks&finishedWith != 0:
		return finishedByWriter
	case old.hasWriterOf(&newest.stub):
		return followedByWriter
	}
	for newer := range i {
		if list[i].hasWriterOf(&list[newer].stub) {
			return followedByWriter
		}
	}
	return awaitedByWriter
}

// hasNonce is false for a session that ran nothing and ended before snapshot version 7.
func (s *stub) hasNonce() bool { return s.watermark > 0 || s.nonce != Nonce{} }

func (s *stub) hasWriterOf(other *stub) bool {
	return s.hasNonce() && writerOf(&s.nonce) == writerOf(&other.nonce)
}

// strand takes over the replies of s.
func (t *Table) strand(credential *Key, s strandedSession) {
	lists, placeFor := &t.stranded[ranSomething], (*strandedSessions).placeFor
	if !t.exact {
		placeFor = (*strandedSessions).guessPlaceFor
	} else if s.watermark == 0 {
		lists = &t.stranded[ranNothing]
	}
	r := lists.Find(credential)
	if r == 0 {
		if lists.Len() >= t.strandedCredentials() {
			for _, old := range lists.At(lists.Oldest()) {
				t.dropPieces(old.id, &old.keptReplies)
			}
			lists.Remove(lists.Oldest())
		}
		r, _ = lists.Add(credential)
	}
	list := lists.Use(r)
	place := placeFor(list, &s)
	t.dropPieces(list[place].id, &list[place].keptReplies)
	copy(list[1:], list[:place])
	list[0] = s
	t.fold(uint64(s.id), uint64(lists.Len()))
}

// A strandedPlace is where a stranded session is.
type strandedPlace struct {
	flat.Ref
	list, index int
}

func (t *Table) findStranded(credential *Key, matches func(*stub) bool) (*strandedSession, strandedPlace) {
	for list := range t.stranded {
		r := t.stranded[list].Find(credential)
		for i := 0; r != 0 && i < maxStranded; i++ {
			if s := &t.stranded[list].At(r)[i]; s.id != 0 && matches(&s.stub) {
				return s, strandedPlace{r, list, i}
			}
		}
	}
	return nil, strandedPlace{}
}

// finishStranded drops the replies of the stranded session that matches, if any.
// Its receipt stays until its place is needed, since the answer to a close has it.
func (t *Table) finishStranded(credential *Key, matches func(*stub) bool) {
	if s, at := t.findStranded(credential, matches); s != nil && s.marks&finishedWith == 0 {
		s = &t.stranded[at.list].Edit(at.Ref)[at.index]
		t.dropReplies(s.id, &s.keptReplies)
		s.marks |= finishedWith
		t.fold(uint64(s.id), uint64(at.index))
	}
}

// orStranded returns a receipt that is known, or else that of the credential's stranded session that matches.
func (t *Table) orStranded(receipt Receipt, credential *Key, matches func(*stub) bool) Receipt {
	if receipt.Known {
		return receipt
	}
	switch s, _ := t.findStranded(credential, matches); {
	case s == nil:
		return receipt
	case s.watermark == 0:
		return Receipt{Known: true}
	default:
		return s.receipt(s.refused)
	}
}

func (s *Snapshot) encodeStranded(e *flat.Encoder, lists *flat.LRUView[strandedSessions]) {
	e.Uint(uint64(lists.Len()))
	for key, list := range lists.All() {
		e.Raw(key[:])
		for _, each := range list {
			if e.Uint(uint64(each.id)); each.id == 0 {
				break
			}
			e.Raw(each.nonce[:])
			e.Uints(uint64(each.watermark), uint64(each.refused))
			e.Word(uint64(each.digest))
			if s.exact {
				e.Bool(each.marks&finishedWith != 0)
				each.encodeReplies(e, &commitCoder{}, true)
			}
		}
	}
}

func (t *Table) decodeStranded(d *flat.Decoder, lists *flat.LRU[strandedSessions]) {
	for range d.List("credentials with stranded sessions", MaxReceipts) {
		_, list := add(d, lists)
		for i := range list {
			s := &list[i]
			if s.id = ID(d.Uint()); s.id == 0 {
				break
			}
			s.nonce, s.watermark, s.refused, s.digest = d.Key(), RequestNum(d.Uint()), refusals(d), Digest(d.Word())
			if t.exact {
				s.marks = finishedWith.when(d.Bool())
				s.decodeReplies(d, &commitCoder{}, true, s.watermark)
			}
		}
	}
}
