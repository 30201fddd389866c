package reads

import "corvale.example/harrowgate/internal/proto/wire"

// A wake-up by UDP is repeated until its gateway shows that it has read the record, as a rule by registering again. But in a broadcast
// one edge wakes it well before the others, and so gets its confirmation too, which shows as much. So that edge keeps the
// registration, and spares both a request and a reply. If no confirmation comes, the repeats are ordinary wake-ups.

// keptByUDP is how many wake-ups such a registration outlasts. The rest of its replies are for one that is repeated.
const keptByUDP = 3

func (c *Core) mayKeep(l *registered) bool {
	if l.reliable {
		return l.stem != nil && l.wakeUps < keptWakeUps
	}
	return l.stem != nil && l.wakeUps < keptByUDP && l.ahead && c.uses[fromQueue] > 0.5 && l.lead == nil && !l.standby && l.copies == 0
}

// wakeAndKeep sends a wake-up that leaves the registration in place.
func (c *Core) wakeAndKeep(l *registered) {
	c.stats.Woken++
	news := l.news
	news.Registered, l.after, l.wakeUps, l.owed = true, news.Newest, l.wakeUps+1, false
	c.listeners.endLead(l)
	if l.waker.Tell(news); !l.reliable {
		l.unconfirmed = true
		c.repeatLater(l)
	}
}

// Confirms takes the news that a credential has read a prefix through a commit number. It ends the repeats of the
// kept wake-ups that accept takes for that gateway's own. One credential may have several.
func (c *Core) Confirms(reader uint64, prefix string, through wire.Commit, accept func(Waker) bool) {
	for l := c.listeners.byReader[reader]; l != nil; l = l.older {
		if l.unconfirmed && l.prefix == prefix && through >= l.after && accept(l.waker) {
			l.unconfirmed, l.copies, l.repeatAt = false, 0, 0
		}
	}
}
