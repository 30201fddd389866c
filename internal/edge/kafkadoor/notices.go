package kafkadoor

import (
	"sync"

	"corvale.example/harrowgate/internal/proto/wire"
)

// notices remembers who has had kafka.LossNotice, so that they can go on, even after a restart.
// No notice lapses with time, since a periodic job that ends at the error would then never get past it.
// A client that is forgotten, or comes to another edge, is told again.
type notices struct {
	mu    sync.Mutex
	given map[addressee]notice
}

// An addressee is a reader with one client id.
type addressee struct {
	reader
	id uint64 // its hash
}

type notice struct {
	after    wire.Commit // where the client stood
	accepted wire.Commit // it concerns the losses that had happened by this number
}

func (ns *notices) give(to addressee, n notice) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.given == nil || len(ns.given) > maxStreams {
		ns.given = map[addressee]notice{}
	}
	ns.given[to] = n
}

// accepted returns the wire.Place.Accepted of a client that stands after a number, or 0 if it has not been told of what lies ahead.
func (ns *notices) accepted(by addressee, after wire.Commit) wire.Commit {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n, given := ns.given[by]
	if !given || after < n.after {
		return 0
	}
	return n.accepted
}

func (ns *notices) wasGivenAt(to addressee, after wire.Commit) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.given[to].after == after
}

func (ns *notices) forget(to addressee) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	delete(ns.given, to)
}

func (c *conn) addressee(p partition) addressee { return addressee{c.reader(p), c.id} }

// noteSeek follows a client's move to another offset. If it goes back behind its notice, it gets that again:
// a library that has fetched ahead drops the error unseen at a seek or a pause.
func (c *conn) noteSeek(p partition, after wire.Commit) {
	if after < c.noticed[p] {
		delete(c.noticed, p)
		c.door.notices.forget(c.addressee(p))
	}
}
