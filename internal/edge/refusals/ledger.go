package refusals

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// PerCredential is how many different entries of each sort are kept for one credential.
	PerCredential = 4
	// MaxCredentials bounds the credentials that are kept, for each sort. Half as many, those noted last, always are.
	MaxCredentials = 1 << 15
	// MaxRanked bounds a Ranking.
	MaxRanked = 1000
)

// A Ranking has the credentials with the most events in this hour and the one before, by the edge's clock, worst first.
type Ranking struct {
	Credentials []Ranked `json:"credentials"`
	// Since is the start of that time, or later if the edge has forgotten some of it. Partial says which.
	Since   time.Time `json:"since"`
	Partial bool      `json:"partial"`
}

// A Ranked is one credential of a Ranking.
type Ranked struct {
	Name   string `json:"name"`
	Count  uint64 `json:"count"`
	Latest Entry  `json:"latest"`
}

// Compare puts the worse of two first.
func (a Ranked) Compare(b Ranked) int {
	return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name))
}

// A ledger has each credential's latest events of one sort.
type ledger struct {
	mu sync.Mutex
	// When recent is full it replaces older, so the credentials that were noted longest ago are forgotten.
	recent, older           map[string]page
	recentSince, olderSince time.Time
}

// A page is one credential's.
type page struct {
	entries []Entry // the newest first
	// These count the events in the hour of the newest, and in the hour before.
	thisHour, lastHour uint32
}

func hourOf(t time.Time) int64 { return t.Unix() / 3600 }

// countsAt returns the events of the hour of a time, and of the hour before.
func (p page) countsAt(now time.Time) (this, last uint32) {
	if len(p.entries) == 0 {
		return 0, 0
	}
	switch passed := hourOf(now) - hourOf(p.entries[0].Last); {
	case passed <= 0:
		return p.thisHour, p.lastHour
	case passed == 1:
		return 0, p.thisHour
	}
	return 0, 0
}

func newLedger(now time.Time) *ledger {
	return &ledger{recent: map[string]page{}, recentSince: now, olderSince: now}
}

func (l *ledger) add(credential string, from netip.Addr, r Refusal, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, isRecent := l.recent[credential]
	if !isRecent {
		p = l.older[credential]
		delete(l.older, credential)
		if len(l.recent) == MaxCredentials/2 {
			l.recent, l.older, l.recentSince, l.olderSince = map[string]page{}, l.recent, now, l.recentSince
		}
	}
	p.thisHour, p.lastHour = p.countsAt(now)
	p.thisHour++
	entry := Entry{r, now, now, 1, from}
	if at := slices.IndexFunc(p.entries, func(e Entry) bool { return e.Refusal == r }); at >= 0 {
		entry.First, entry.Count = p.entries[at].First, p.entries[at].Count+1
		p.entries = slices.Delete(p.entries, at, at+1)
	}
	p.entries = slices.Insert(p.entries[:min(len(p.entries), PerCredential-1)], 0, entry)
	l.recent[credential] = p
}

// of also returns the time since which no credential's events have been forgotten.
func (l *ledger) of(credential string) (_ []Entry, since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, isRecent := l.recent[credential]
	if !isRecent {
		p = l.older[credential]
	}
	return append([]Entry{}, p.entries...), l.olderSince
}

func (l *ledger) rank(now time.Time) Ranking {
	r := Ranking{Credentials: []Ranked{}, Since: time.Unix((hourOf(now)-1)*3600, 0)}
	l.mu.Lock()
	for _, pages := range [...]map[string]page{l.recent, l.older} {
		for name, p := range pages {
			if this, last := p.countsAt(now); this+last > 0 {
				r.Credentials = append(r.Credentials, Ranked{name, uint64(this) + uint64(last), p.entries[0]})
			}
		}
	}
	if r.Partial = l.olderSince.After(r.Since); r.Partial {
		r.Since = l.olderSince
	}
	l.mu.Unlock()
	slices.SortFunc(r.Credentials, Ranked.Compare)
	r.Credentials = r.Credentials[:min(len(r.Credentials), MaxRanked)]
	return r
}
