package links

import (
	"math/bits"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge that has just started, or was cut off, may not know that a replica's certificate is revoked. A false book from
// that replica would keep it from the true ones for good. So it believes a book only while a majority of the replicas
// have sent it their revocations. Until then it only tries the book's addresses, beside those that it knows.

// hearsay has the books that wait for that majority. It is safe for concurrent use.
type hearsay struct {
	mu    sync.Mutex
	told  uint // a bit for each replica whose present link has brought a State, which follows its revocations
	books [wire.MaxReplicas]sentBook
}

type sentBook struct {
	from pki.Identity
	text []byte // nil if there is none
}

// checkRevoked refuses a replica's certificate by its name, or by that of the spare which has its seat. No hub may be locked.
func (s *Links) checkRevoked(id pki.Identity) error {
	s.hub.Lock()
	defer s.hub.Unlock()
	err := s.hub.Core.CheckRevoked(edge.Identity{Name: id.Name, Issued: id.Issued, Precedents: id.Precedents})
	if err == nil && id.Spare != nil {
		err = s.hub.Core.CheckRevoked(edge.Identity{Name: id.Spare.Name})
	}
	return err
}

// noteTold notes whether this link has brought the replica's revocations.
func (l *link) noteTold(told bool) {
	h := &l.hearsay
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.told
	if h.told &^= 1 << l.index; told {
		h.told |= 1 << l.index
	}
	if h.told != before {
		l.weighHearsay()
	}
}

// hear takes a replica's book, and reports whether it was believed at once.
func (l *link) hear(from pki.Identity, book []byte) (believed bool) {
	index, is := from.ReplicaIndex()
	if !is || index < 0 || index >= l.book.Len() {
		return false
	}
	h := &l.hearsay
	h.mu.Lock()
	defer h.mu.Unlock()
	if from.Issued >= h.books[index].from.Issued { // a machine that was replaced cannot silence its successor
		h.books[index] = sentBook{from, slices.Clone(book)}
	}
	return l.weighHearsay()
}

// weighHearsay drops the books of revoked senders. It learns the rest and reports true, or else supposes them. The caller holds the hearsay.
func (l *link) weighHearsay() (believed bool) {
	h := &l.hearsay
	believed = bits.OnesCount(h.told) > l.book.Len()/2
	var supposed [][]byte
	for i, sent := range h.books {
		switch {
		case sent.text == nil:
		case l.checkRevoked(sent.from) != nil:
			h.books[i] = sentBook{}
		case believed:
			h.books[i] = sentBook{}
			l.learn(sent.text)
		default:
			supposed = append(supposed, sent.text)
		}
	}
	l.book.Suppose(supposed)
	return believed
}
