package fetches

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Reads that are far behind, and close together, go through the log as a convoy.
// Each pass ends in answers, and its readers come back one by one. If the first
// of them set off at once, the convoy would fall into as many as may run, and
// each would read the whole log.
const (
	// passNumbers is about how many commit numbers a shared pass covers.
	passNumbers = 1 << 17
	// A read waits for others that are further behind by up to 1/convoyShare of its own
	// distance, so that from then on they share passes. It waits no longer than convoyPatience.
	convoyShare    = 4
	convoyPatience = 600 * time.Millisecond
	maxConvoy      = 4096
	// regroupTime is how long after a pass its readers are waited for.
	regroupTime = 25 * time.Millisecond
	// sharePatience is how long a share's read waits for the shares that it outruns.
	sharePatience = 300 * time.Millisecond
)

// A convoy is the reads of a far pass that is running, or has just ended.
type convoy struct {
	low, high wire.Commit // the positions of those that belong with it
	ofShares  bool        // it is the shares in one stripe. The cache serves those that come late, so it waits for nobody.
	size      int
	running   bool
	ended     time.Duration
}

// alone reports whether a read gains nothing from company: it is one stretch of
// a reader's many, or a feed, or where its time lies is not yet known.
func (r *read) alone() bool { return r.Until != 0 || r.Set != nil || r.Since != 0 }

func (r *read) ofShare() bool { return r.Share.Count > 1 }

func (s *Scheduler) stripes() balance.Stripes { return balance.StripesFor(s.config.EntryBytes) }

func (s *Scheduler) endsStripe(r *read) bool { return r.Answer.Through >= s.stripes().End(r.After) }

// awaitsShares reports whether a read should let other shares come closer. One that has nearly caught up never waits.
func (s *Scheduler) awaitsShares(r *read) bool {
	return r.ofShare() && s.host.Now() < r.began+sharePatience && s.applied.Commit-s.position(r) > passNumbers && s.shares.Outruns(&r.Fetch)
}

func (s *Scheduler) belongs(r *read, c *convoy) bool {
	return r.ofShare() == c.ofShares && (c.ofShares || !r.alone()) && c.low <= s.position(r) && s.position(r) <= c.high
}

func (s *Scheduler) readyFor(c *convoy) (count int) {
	for _, r := range s.ready[far] {
		if s.belongs(r, c) {
			count++
		}
	}
	return count
}

// halt follows a convoy's pass. Those that came meanwhile are to go on with it.
func (s *Scheduler) halt(c *convoy) {
	c.running, c.ended, c.size = false, s.host.Now(), c.size+s.readyFor(c)
}

// regrouped reports whether a convoy has halted, and its readers are back or late.
func (s *Scheduler) regrouped(c *convoy) bool {
	return !c.running && (c.ofShares || s.host.Now()-c.ended >= regroupTime || s.readyFor(c) >= c.size)
}

// takeConvoy takes the read whose turn it is, and those that lie near it.
// It passes over those whose convoy is still out, and may take none.
func (s *Scheduler) takeConvoy() (batch []*read, c *convoy) {
	now := s.host.Now()
	s.convoys = slices.DeleteFunc(s.convoys, s.regrouped)
	var oldest *read
	for _, r := range s.ready[far] {
		if (oldest == nil || s.goesBefore(now, r, oldest)) &&
			(now-r.ready > convoyPatience || !slices.ContainsFunc(s.convoys, func(c *convoy) bool { return s.belongs(r, c) })) {
			oldest = r
		}
	}
	if oldest == nil {
		return nil, nil
	}
	at := s.position(oldest)
	reach := (s.applied.Commit - at) / convoyShare
	c = &convoy{low: at - min(at, reach), high: at + max(reach, 2*passNumbers), running: true}
	if stripes := s.stripes(); oldest.ofShare() {
		c.ofShares, c.low, c.high = true, stripes.End(at)-wire.Commit(stripes), stripes.End(at)-1
	} else if now-oldest.ready > convoyPatience {
		c.low = at
	}
	s.ready[far] = slices.DeleteFunc(s.ready[far], func(r *read) bool {
		joins := r == oldest || s.belongs(oldest, c) && s.belongs(r, c) && len(batch) < maxConvoy
		if joins {
			batch = append(batch, r)
		}
		return joins
	})
	c.size = len(batch)
	if s.belongs(oldest, c) {
		s.convoys = append(s.convoys, c)
	}
	return batch, c
}
