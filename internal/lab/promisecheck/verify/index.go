package verify

import (
	"maps"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

const never = history.Time(math.MaxInt64)

// A checker is a record with its indexes.
type checker struct {
	*history.History
	*Report

	log     []history.Record // the longest of the replicas' final readings
	through uint64           // where that ends
	byID    map[string]history.Record
	tagged  map[string][]history.Record // by credential
	acks    []ack

	lives     map[string][]*life // by credential, oldest first
	byNonce   map[string]*life
	bySession map[uint64]*life
}

// An ack is when a commit number was acknowledged.
type ack struct {
	at     history.Time
	commit uint64
}

// A life is all that is known of a raw gateway's nonce, and of its session.
type life struct {
	first    *history.Call // its first registration
	session  uint64        // 0 if no answer named one
	yields   bool          // some answer said so
	leased   bool          // some answer said that it does not
	writes   map[uint64]history.Write
	sent     map[uint64]history.Time // when each request was first sent
	finished map[uint64]history.Time // when each request first had a final reply
	renewals []renewal
	closing  history.Time // when its owner first sent a close
	ended    history.Time // when it was first known to be over
}

// A renewal is a call that found the session live.
type renewal struct{ asked, answered history.Time }

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

func (c *checker) indexLog() bool {
	readers := map[string]bool{}
	for _, r := range c.Readings {
		if !r.Final {
			continue
		}
		if len(readers) == 0 || r.Through > c.through {
			c.log, c.through = c.recordsOf(r), r.Through
		}
		readers[r.Reader] = true
	}
	c.require(Complete, len(readers) == c.Header.Replicas, "%d of %d replicas were read", len(readers), c.Header.Replicas)
	c.require(Complete, len(c.log) > 0, "no write took effect")
	c.Seen["records"] = len(c.log)
	c.byID, c.tagged = map[string]history.Record{}, map[string][]history.Record{}
	for _, r := range c.log {
		c.byID[r.ID] = r
		if r.Tag != 0 {
			c.tagged[r.Credential] = append(c.tagged[r.Credential], r)
		}
	}
	return len(readers) > 0
}

func (c *checker) recordsOf(r history.Reading) []history.Record {
	records := make([]history.Record, len(r.Records))
	for i, index := range r.Records {
		records[i] = c.Records[index]
	}
	return records
}

// answered yields each answer that is to some call, with that call.
func (c *checker) answered(yield func(*history.Call, *history.Answer) bool) {
	for i := range c.Answers {
		if a := &c.Answers[i]; a.Call != 0 && !yield(&c.Calls[a.Call-1], a) {
			return
		}
	}
}

// lifeOf returns the life that a call is about, or nil if it is not the caller's.
func (c *checker) lifeOf(call *history.Call) *life {
	if call.Nonce != "" {
		return c.byNonce[call.Nonce]
	}
	if l := c.bySession[call.Session]; l != nil && l.first.Credential == call.Credential {
		return l
	}
	return nil
}

func (c *checker) indexSessions() {
	c.lives, c.byNonce, c.bySession = map[string][]*life{}, map[string]*life{}, map[uint64]*life{}
	for i := range c.Calls {
		if call := &c.Calls[i]; call.Nonce != "" && c.byNonce[call.Nonce] == nil {
			l := &life{
				first: call, closing: never, ended: never,
				writes: map[uint64]history.Write{}, sent: map[uint64]history.Time{}, finished: map[uint64]history.Time{},
			}
			c.byNonce[call.Nonce], c.lives[call.Credential] = l, append(c.lives[call.Credential], l)
		}
	}
	for call, a := range c.answered {
		session := a.Session
		if a.Result == "stale" && a.Receipt != nil {
			session = a.Receipt.Session
		}
		if l := c.byNonce[call.Nonce]; l != nil && (a.Result == "registered" || a.Result == "stale" && session != 0) {
			if l.session == 0 && c.bySession[session] == nil {
				l.session, c.bySession[session] = session, l
			}
			c.require(OneNumber, l.session == session && session > call.Since, "%s, but the nonce's session is %d", describe(call, a), l.session)
		}
	}
	for i := range c.Calls {
		if l := c.lifeOf(&c.Calls[i]); l != nil {
			l.noteCall(&c.Calls[i])
		}
	}
	for call, a := range c.answered {
		if l := c.lifeOf(call); l != nil {
			l.noteAnswer(call, a)
		}
	}
	// A credential has one session, so each is over once a later one has been granted.
	for _, lives := range c.lives {
		granted := never
		for _, l := range slices.Backward(lives) {
			l.ended = min(l.ended, granted)
			for _, r := range l.renewals {
				granted = min(granted, r.answered)
			}
		}
	}
}

func (l *life) noteCall(call *history.Call) {
	if call.Close {
		l.closing = min(l.closing, call.At)
	}
	for i, w := range call.Writes {
		n := call.First + uint64(i)
		if _, ok := l.sent[n]; !ok && !call.Probe {
			l.writes[n], l.sent[n] = w, call.At
		}
	}
}

func (l *life) noteAnswer(call *history.Call, a *history.Answer) {
	switch a.Result {
	case "ok", "registered":
		l.renewals = append(l.renewals, renewal{call.At, a.At})
		if call.Format2 {
			l.yields, l.leased = l.yields || yielded(a), l.leased || !yielded(a)
		}
		if call.Format2 && a.Flags&history.FlagEnded != 0 {
			l.ended = min(l.ended, a.At)
		}
	case "stale", "session_ended", "closed":
		l.ended = min(l.ended, a.At)
	}
	for i, reply := range a.Replies {
		n := a.First + uint64(i)
		if at, ok := l.finished[n]; reply.Final() && (!ok || a.At < at) {
			l.finished[n] = a.At
		}
	}
}

// watermark returns the highest request that was known, before t, to have used up its number.
func (l *life) watermark(t history.Time) (mark uint64) {
	for n, at := range l.finished {
		if at < t {
			mark = max(mark, n)
		}
	}
	return mark
}

// ran reports whether a life's request n is in the log.
func (c *checker) ran(l *life, n uint64) bool {
	_, ok := c.byID[l.writes[n].ID]
	return ok
}

// mayBeRefused reports whether a life's request n is one that can use up its number and leave no record.
func (c *checker) mayBeRefused(l *life, n uint64) bool {
	return l.writes[n].Forbidden || l.writes[n].Deadline != 0 && !c.ran(l, n)
}
