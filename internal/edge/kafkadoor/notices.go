package kafkadoor

import (
	"sync"

	"github.com/zeebo/xxh3"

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
	// program is that of its lastingID. A notice that its client has not used may go to the program's next run, under another id.
	program uint64
}

// anyRun returns the key of the program's unused notice. It is the addressee itself if its id lasts.
func (a addressee) anyRun() addressee { return addressee{a.reader, a.program, a.program} }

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
	ns.given[to], ns.given[to.anyRun()] = n, n
}

// use returns a client's notice, as it is about to read on by that. The caller holds ns.mu.
func (ns *notices) use(by addressee) (n notice, given bool) {
	n, given = ns.given[by]
	if unused, waits := ns.given[by.anyRun()]; waits && by != by.anyRun() {
		if delete(ns.given, by.anyRun()); !given {
			n, given, ns.given[by] = unused, true, unused
		}
	}
	return n, given
}

// accepted returns the wire.Place.Accepted of a client that stands after a number, or 0 if it has not been told of what lies ahead.
func (ns *notices) accepted(by addressee, after wire.Commit) wire.Commit {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n, given := ns.use(by)
	if !given || after < n.after {
		return 0
	}
	return n.accepted
}

func (ns *notices) wasGivenAt(to addressee, after wire.Commit) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n, _ := ns.use(to)
	return n.after == after
}

func (ns *notices) forget(to addressee) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	delete(ns.given, to)
	delete(ns.given, to.anyRun())
}

func (c *conn) addressee(p partition) addressee {
	return addressee{c.reader(p), c.id, xxh3.HashString(lastingID(c.clientID))}
}

// noteSeek follows a client's move to another offset. If it goes back behind its notice, it gets that again:
// a library that has fetched ahead drops the error unseen at a seek or a pause.
func (c *conn) noteSeek(p partition, after wire.Commit) {
	if after < c.noticed[p] {
		delete(c.noticed, p)
		c.door.notices.forget(c.addressee(p))
	}
}
