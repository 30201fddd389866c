package consumer

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// window is how many batches may be on their way or waiting to be taken.
	window = 4
	// slowLinkBytes is the size of an answer once answers have timed out.
	slowLinkBytes = 16 << 10
	// staleAfter is how long a batch may wait to be taken and still say that it has caught up.
	staleAfter = 500 * time.Millisecond
	// After briskStreak answers with records, each within briskGap of the last, a fetch
	// waits only that long, and an edge that is briskPatience later still is left. Only an empty
	// answer ends that: a late one more likely means a lost packet than a quiet log.
	briskStreak   = 8
	briskGap      = 250 * time.Millisecond
	briskPatience = 750 * time.Millisecond
	// An edge that greets within nearbyHandshake of the dial is not behind a cellular link. So a consumer
	// that waits there for records, and has no lookout, also gives it only briskPatience.
	nearbyHandshake = 100 * time.Millisecond
)

// A Batch is one answer.
type Batch struct {
	wire.Delivery
	Frame   wire.Frame  // that Data lies in
	After   wire.Commit // the position that it follows
	follows wire.ViewID // the view of that, if the track knew it
	Cluster [16]byte    // in which its numbers have their meaning
	// Rewound says that the consumer has gone back to its named position: see history.go.
	Rewound bool
	arrived time.Duration
	askedAt time.Duration // when its fetch was sent
	handed  *handed       // of its consumer, once it has been taken
	skipped wire.Commit   // Config.Since may have passed over records through here
	groups  int           // how many the consumer knew of then
}

type reading struct {
	started bool
	placed  bool // at is known
	at      cursor.Reader
	until   wire.Commit // the end of its stretch; 0 if it follows the log
	spoiled bool        // the stretch cannot be read
	origin  wire.Commit // the position when this connection began to read
	since   int64
	guard   sinceGuard
	resumed bool // see wire.Fetch.Resumed
	served  bool // it has had an answer since it learned where to begin
	err     error

	rewound     bool        // the next batch says so
	lostThrough wire.Commit // the highest position that it has had in a history that was lost

	expected, allowed uint64        // the ID of the next answer, or 0 if none is asked for; and the last that may come
	awaited           time.Duration // since when the edge has had no reason to hold that answer back
	answered          time.Duration // last
	askedAt           time.Duration // when the last fetch was sent
	askedAgain        bool          // see asksAgain
	handed            handed
	streak            int  // see briskStreak
	atEnd             bool // so the next fetch waits for a record
	small             bool // the fetch asked for slowLinkBytes

	batches  []Batch
	caughtUp bool // a batch that was taken has said so
	// Once that word has gone stale, it stops reading ahead, and asks again only when its owner is
	// waiting. Or else every answer would lie too long for an owner that takes time over each batch.
	doubts    bool
	recheckBy time.Duration // until when the answer is then awaited before other groups' batches
}

func (l *track) start() {
	if l.started {
		return
	}
	l.started, l.placed = true, l.config.Name == ""
	if !l.placed {
		l.operations = append(l.operations, l.newOpen(true))
	}
}

// assign has the track read a stretch, or with until 0 follow the log. It forgets what it was reading.
func (l *track) assign(from wire.Place, until wire.Commit) {
	l.doubts, l.recheckBy = false, 0
	l.at.Place, l.until, l.spoiled, l.expected, l.atEnd, l.streak, l.batches = from, until, false, 0, false, 0, nil
}

func (l *track) finished() bool { return l.until != 0 && l.at.After >= l.until }

func (l *track) brisk() bool {
	return l.streak >= briskStreak && l.config.Edges > 1 && l.until == 0 && !l.sealed
}

// impatient reports whether the awaited answer may be only briskPatience late.
func (l *track) impatient() bool {
	return l.brisk() || l.atEnd && l.nearby && l.config.Edges > 1 && l.config.KeepAlive <= lookoutAbove && !l.sealed
}

func (l *track) wantsRecords() bool {
	return l.placed && !l.reopens() && !l.claiming && !l.doubts && l.err == nil && len(l.batches) < window && !l.finished()
}

func (l *track) sendFetch() {
	if !l.wantsRecords() || l.sealed && (l.atEnd || l.expected != 0) {
		return
	}
	ahead := uint64(window - 1 - len(l.batches))
	if l.sizing.outdated() && l.allowed < l.expected && !l.atEnd {
		l.expected = 0 // nothing more is on its way
	}
	if l.expected != 0 {
		// More is allowed in good time, but not for each batch.
		if l.allowed < l.expected+ahead/2 && !l.atEnd && !l.sizing.outdated() {
			if l.allowed < l.expected {
				l.awaited = l.now
			}
			l.allowed = l.expected + ahead
			l.send(&wire.Continue{ID: l.allowed})
		}
		return
	}
	var wait time.Duration
	if l.atEnd {
		wait = l.config.KeepAlive - l.upTo(l.config.KeepAlive/8) // so that a fleet drifts apart
	}
	if l.brisk() {
		wait = min(wait, briskGap)
	}
	m := wire.Fetch{
		ID: l.newID(), Until: l.until, AtLeast: l.until, Since: l.sinceToAsk(), MaxBytes: l.sizing.maxBytes(l.config.MaxBytes), Wait: uint32(wait.Milliseconds()),
		Ahead: uint8(ahead), Replica: l.config.Replica, Made: l.made, Resumed: l.resumed, Prefix: []byte(l.config.Prefix),
		Claim: l.config.Claim,
	}
	l.at.Ask(&m)
	l.small = l.timeouts > 0
	if l.small {
		m.MaxBytes = slowLinkBytes
	}
	if ahead == 0 {
		m.Ahead = 1 // with none the edge would end the fetch, rather than wait for a Continue
	}
	if l.looksOut || l.sealed {
		m.Limit, m.Ahead = 1, 0
	}
	if l.sealed && l.served {
		m.Made = 0 // its place now has all that the position had accepted, so the edge need not ask a replica
	}
	l.expected, l.allowed, l.awaited = m.ID, m.ID+uint64(m.Ahead), l.now+wait
	l.askedAt = l.now
	l.send(&m)
}

func (l *track) delivered(frame wire.Frame) error {
	var m wire.Delivery
	if err := m.Decode(frame.Body()); err != nil || l.expected == 0 || m.ID < l.expected {
		return err
	}
	if m.ID != l.expected {
		l.expected = 0 // one was lost, and the next would skip its records
		return nil
	}
	l.expected = 0
	switch {
	case m.Result == wire.RetryLater:
		l.atEnd = false
		l.refused(l.now-l.awaited, m.Elsewhere, m.Data)
	case l.suspects && m.ID == l.inquiry:
		l.inquired(&m)
	case m.Result != wire.OK && l.until != 0:
		l.spoiled = true
	case m.Result == wire.Fenced:
		l.unlessRestored(l.fenced)
	case m.Foreign:
		l.lostHistory(lostError(l.at.After, m.Place(), m.SurelyForeign()))
	case m.Result == wire.Truncated:
		l.truncated(fmt.Errorf("%w: the position is %d, and retention has passed %d", missed(m.Sure), l.at.After, m.Floor))
	case m.Result == wire.Damaged:
		l.stopReading(damagedError(m.Data, l.at.Place))
	case m.Result == wire.Invalid && l.config.Replica != 0:
		l.stopReading(fmt.Errorf("the cluster has no replica %d", l.config.Replica-1))
	case m.Result != wire.OK:
		l.stopReading(fmt.Errorf("%w: reading prefix %q is %s", l.config.Rejected, l.config.Prefix, m.Result))
	case m.CaughtUp && m.Head < l.origin:
		l.lostHistory(&resumeError{error: fmt.Errorf("%w: it is %d, and this one has reached only %d", ErrOtherCluster, l.origin, m.Head)})
	case l.asksAgain(&m):
		l.atEnd = false
	default:
		l.accept(&m, frame)
	}
	return nil
}

func (l *track) accept(m *wire.Delivery, frame wire.Frame) {
	l.succeeded(l.now - l.awaited)
	l.witnessOpen(m)
	void := l.screen(m)
	if m.Foretold && l.config.Since != 0 {
		m.Released = false // the loss may be of a time that it does not read, so it is told only once it passes one
	}
	var skipped wire.Commit
	if l.since != 0 {
		skipped = beforeFirst(m)
	}
	if m.Count > 0 {
		l.since = 0 // times never fall
	}
	l.streak++
	if m.Count == 0 || l.now-l.answered > briskGap && l.streak <= briskStreak {
		l.streak = 0
	}
	if m.CaughtUp {
		l.trickle.clear()
	}
	more := m.More() && !void && !l.sealed
	m.Through = max(l.at.After, m.Through)
	if l.until != 0 {
		m.Through, m.CaughtUp = min(m.Through, l.until), false
	}
	l.batches = append(l.batches, Batch{
		Delivery: *m, Frame: frame, After: l.at.After, follows: l.at.View, Cluster: *l.config.Cluster, Rewound: l.rewound, arrived: l.now, askedAt: l.askedAt,
		groups: l.groupCount(), skipped: skipped,
	})
	l.rewound = false
	l.at.Take(m)
	l.atEnd, l.answered, l.served = m.CaughtUp, l.now, true
	if more && !l.finished() && (!l.small || l.timeouts > 0) { // or else it asks anew
		l.expected, l.awaited = m.ID+1, l.now
	}
}

// truncated ends the reading, unless it goes by the named position and that has
// moved on: an earlier run's last Commit may take effect after this run has begun.
// It must know when the position was made, or one that was made anew would pass for that.
func (l *track) truncated(err error) {
	switch {
	case l.made != 0 && l.config.byName():
		l.placed = false
		l.operations = append(l.operations, &Operation{Op: wire.PositionAdvance, places: true, unlessMoved: err})
	case l.config.SkipReleased:
		l.skipReleased()
	default:
		l.stopReading(err)
	}
}

// skipReleased has the next fetch pass over what is gone. Its answer says wire.Delivery.Released.
func (l *track) skipReleased() {
	l.at.Skip()
	l.placed, l.atEnd = true, false
}

func (l *track) stopReading(err error) {
	l.expected = 0
	if l.err == nil && l.started {
		l.err = err
	}
}

func (l *track) take(now time.Duration) (batch Batch, ok bool, err error) {
	if l.suspects {
		return Batch{}, false, nil
	}
	if len(l.batches) == 0 {
		if l.doubts {
			l.doubts, l.recheckBy = false, now+stoppedAfter
		}
		return Batch{}, false, l.err
	}
	l.recheckBy = 0
	batch, l.batches[0], l.batches = l.batches[0], Batch{}, l.batches[1:]
	// The first to catch up speaks of when the reading started, which stays true.
	if batch.CaughtUp && l.caughtUp && now-batch.arrived > staleAfter {
		batch.CaughtUp = false
		if l.atEnd {
			l.expected, l.atEnd, l.doubts = 0, false, true
		}
	}
	l.caughtUp = l.caughtUp || batch.CaughtUp
	return batch, true, nil
}
