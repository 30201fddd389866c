package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A cluster has a link for each edge and each replica of each group, and an idle one carries little but repeated
// States. So a link that has had no news for quietAfter gets one only every quietEvery. That is well within the
// half second after which edges of every version take a replica for silent. See journal/quiet-links.md.
const (
	quietAfter = 200 * time.Millisecond // until then, repeats make TCP replace a lost packet sooner
	quietEvery = 100 * time.Millisecond
	// Credits that do not divide evenly go round the edges. That is no news to one that has ampleCredits.
	ampleCredits = 2
)

// linkNews is what a regular announcement tells an edge, without the clock.
type linkNews struct {
	state  wire.State
	copies wire.CopyCount
}

// quiet decides which regular announcements one link can do without.
type quiet struct {
	last           linkNews
	newsAt, toldAt time.Duration
}

// spares reports whether an announcement can be left out. Otherwise it counts as sent.
func (q *quiet) spares(now time.Duration, news linkNews) bool {
	s := &news.state
	s.Clock, s.Lead = 0, 0 // edges count those themselves
	s.Credits, s.PriorityCredits = min(s.Credits, ampleCredits), min(s.PriorityCredits, ampleCredits)
	// An edge spends its credits, so even the same number is news while slots are scarce.
	if news != q.last || s.Pressure || !s.Serving || s.Leaderless {
		q.last, q.newsAt = news, now
	}
	if now-q.newsAt >= quietAfter && now-q.toldAt < quietEvery {
		return true
	}
	q.toldAt = now
	return false
}
