package reads

import (
	"iter"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway opens replies only to the last registration that it has sent with an id, and the network may deliver that
// one first. Nothing in a registration numbers it. So one replaces another only with proof that it was sent later.
// Without proof, the earlier arrival stays as a rival: a standby that is woken too, until a later one brings the proof.

const (
	// maxOwnRivals bounds one credential's rivals, and maxRivals all. Beyond either, one is told to register again.
	maxOwnRivals = maxOwnListeners
	maxRivals    = maxListeners
)

// follows reports whether a registration was surely sent after a listener's. It was if its gateway has read what that
// listener is woken for, as after each command, or if their dates differ by more than two requests' can when they change places.
func (r *Registration) follows(l *registered) bool {
	return l.news.Newest != 0 && r.After >= l.news.Newest && r.Prefix == l.prefix || int32(r.Sent-l.sent) > seal.MostOvertaken
}

// withID returns a credential's registrations that have an id. The caller may remove the one that it is given.
func (ls *listeners) withID(reader uint64, id uint32) iter.Seq[*registered] {
	return func(yield func(*registered) bool) {
		for l := ls.byReader[reader]; l != nil; l = l.older {
			if l.id == id && !yield(l) {
				return
			}
		}
	}
}

// Wakers returns those of a credential's registrations that have an id.
func (c *Core) Wakers(reader uint64, id uint32) iter.Seq[Waker] {
	return func(yield func(Waker) bool) {
		for l := range c.listeners.withID(reader, id) {
			if !yield(l.waker) {
				return
			}
		}
	}
}

// makeWay ends the registrations that a new one follows, and makes rivals of the others with its id. It returns one
// that has ended, if any, which must be given to add or remove. known reports whether the edge had that id at all.
func (ls *listeners) makeWay(r *Registration) (replaced *registered, known bool) {
	var own, rivals tally
	for l := ls.byReader[r.Reader]; l != nil; l = l.older {
		known = known || l.id == r.ID
		switch {
		case l.id == r.ID && r.follows(l) && replaced == nil:
			ls.silence(l)
			replaced = l
		case l.id == r.ID && r.follows(l):
			ls.remove(l)
		case l.id == r.ID:
			ls.makeRival(l, r)
			rivals.add(l)
		case l.rival:
			rivals.add(l)
		default:
			own.add(l)
		}
	}
	if own.count >= maxOwnListeners {
		ls.evict(own.oldest)
	}
	if rivals.count > maxOwnRivals || rivals.count > 0 && ls.rivals > maxRivals {
		ls.evict(rivals.oldest)
	}
	return replaced, known
}

// makeRival leaves a listener only the delayed wake-ups of a standby, and only for records that the gateway may lack.
func (ls *listeners) makeRival(l *registered, of *Registration) {
	if !l.rival {
		l.rival, l.standby, ls.rivals = true, true, ls.rivals+1
	}
	if ls.endLead(l); l.stem != nil && l.prefix == of.Prefix {
		l.after = max(l.after, of.After)
	}
}

func (ls *listeners) evict(l *registered) {
	l.waker.Tell(wire.News{Result: wire.RetryLater})
	ls.remove(l)
}

// A tally counts listeners, which are given to it newest first.
type tally struct {
	count  int
	oldest *registered
}

func (t *tally) add(l *registered) { t.count, t.oldest = t.count+1, l }
