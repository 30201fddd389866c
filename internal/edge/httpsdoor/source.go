package httpsdoor

import (
	"errors"
	"fmt"
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/acked"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A source reads one group for a listing, with as many fetches as that takes.
type source struct {
	listing *listing
	group   int
	relay   *reading.Relay
	reads   *reads.Client
	fetch   wire.Fetch
	reader  cursor.Reader

	askedAt time.Time     // of the last fetch
	from    wire.Place    // as the call gave it
	head    wire.Commit   // where the log ended when the first fetch was answered
	skipped wire.Commit   // see reportSkipped
	held    *reads.Answer // its first records, until the response begins
	waiting bool          // it has reached the end, and waits for a record
	done    bool
	failure error     // why it has not reached the end, if the group is at fault
	retryAt time.Time // when it tries again after that; zero if it does not
}

// newSource returns one that reads on from the listing's place.
func (l *listing) newSource(group int, fetch wire.Fetch, from wire.Place) *source {
	s := &source{listing: l, group: group, relay: l.layout.Set[group].Relay, fetch: fetch, from: from}
	s.reader.Place, s.reads = l.place.Groups[group], reads.NewClient(s)
	return s
}

// successor returns the source that takes over from s after a split, in its own group or in one that has split from it.
// Once the response has begun, a group that it has finished with or called missing stays so.
func (s *source) successor(group int, from wire.Place) *source {
	next := s.listing.newSource(group, s.fetch, from)
	next.done = s.listing.begun && s.done && s.failure == nil
	return next
}

// An arrival is an answer for a source.
type arrival struct {
	source *source
	answer *reads.Answer
}

// Deliver implements reads.Sink.
func (s *source) Deliver(a *reads.Answer) { s.listing.arrivals <- arrival{s, a} }

// Drop implements reads.Sink.
func (s *source) Drop() {
	l := s.listing
	l.hub.Workers.Go(func() {
		l.hub.Sparse.Warn("closed a connection", "credential", l.identity.Name, "reason", reads.WhyDropped)
		l.hangUp()
	})
}

// Acked implements reads.Sink.
func (s *source) Acked() uint64 { return acked.Bytes(s.listing.raw) }

// ask makes the next fetch. The first includes every write that was acknowledged before the call.
func (s *source) ask() error {
	l := s.listing
	s.fetch.ID += 1 << 32
	s.fetch.Wait, s.failure, s.retryAt = 0, nil, time.Time{}
	if s.fetch.Ahead == 0 {
		s.fetch.Limit = uint32(min(l.left, math.MaxUint32))
	}
	if s.waiting {
		s.fetch.Wait = uint32(max(0, time.Until(l.waitUntil).Milliseconds()))
	}
	s.reader.Ask(&s.fetch)
	l.group = s.group
	refusal, read, err := ask[wire.Delivery](l.call, (*edge.Request).SetFetch, &s.fetch)
	busy, _ := errors.AsType[*wire.Error](err)
	switch {
	case busy != nil && busy.Code == wire.CodeBusy:
		s.fail(busy)
	case err != nil:
		return err
	case read == nil:
		return s.refused(refusal)
	default:
		read.Fresh = s.head == 0
		read.Placed = read.Placed || read.Fresh && l.placed
		read.NoNotices, read.Listed, s.askedAt = !l.notices, l.readsAreReported(), time.Now()
		s.relay.Ask(s.reads, read)
	}
	return nil
}

// fail leaves the group out of the response, unless it comes back while the call waits.
func (s *source) fail(why error) {
	l, again := s.listing, time.Now().Add(sourceRetry)
	s.failure, s.done = why, true
	if len(l.sources) > 1 && !l.begun && again.Before(l.waitUntil) {
		s.done, s.retryAt = false, again
	}
}

var errNotCurrent = &wire.Error{Code: wire.CodeBusy, Text: "this edge cannot confirm that its records are current, or a gateway's commands wait for a restore to be finished; try again, or try another edge"}

// errUntold breaks a response whose headers did not tell of a loss. The next call is told.
var errUntold = errors.New("records were found to be gone after the response began")

// A refusalError is a group's final word against a listing.
type refusalError struct {
	wire.Delivery
	group int
}

func (r *refusalError) Error() string { return fmt.Sprintf("group %d answered %v", r.group, r.Result) }

func (s *source) refused(m *wire.Delivery) error {
	if m.Result != wire.RetryLater {
		return &refusalError{*m, s.group}
	}
	s.fail(errNotCurrent)
	return nil
}

// arrive takes a new answer, once the log knows what it needs to of that.
func (s *source) arrive(a *reads.Answer) error {
	if s.done || s.report(a) {
		return s.take(a)
	}
	s.relay.Taken(a)
	s.fail(errNotCurrent)
	return nil
}

// take acts on an answer, and gives it back unless it holds it.
func (s *source) take(a *reads.Answer) error {
	l := s.listing
	if a.Result == wire.OK && s.from.After <= a.Head && !s.done {
		if s.head == 0 {
			s.head = a.Head
		}
		if a.Released && !l.begun {
			l.released, l.sure = true, l.sure || a.Sure
		}
		if a.Count > 0 && !l.begun {
			s.held = a
			return nil
		}
	}
	defer s.relay.Taken(a)
	switch {
	case s.done:
		return nil
	case a.Result != wire.OK:
		return s.refused(&a.Delivery)
	case s.from.After > a.Head:
		return fmt.Errorf("the position is %d, and this cluster has reached only %d", s.from.After, a.Head)
	case a.Released && !a.Foretold && !l.released:
		return errUntold
	}
	if err := l.write(s.group, a); err != nil {
		return err
	}
	if s.reader.Take(&a.Delivery); a.Count > 0 {
		s.fetch.Since = 0 // it only says where to begin
	}
	atEnd := a.Through >= s.head
	switch {
	case atEnd && !l.begun && time.Until(l.waitUntil) >= time.Millisecond:
		s.waiting = true // again, if it was woken by a command that had expired
	case atEnd || l.left == 0:
		s.done = true
		return nil
	case a.More() && s.fetch.Ahead != 0:
		return nil // the next answer comes unasked
	}
	return s.ask()
}

// placeBeforeHeld moves the listing's place up to the first record.
func (s *source) placeBeforeHeld() {
	s.listing.place.Groups[s.group] = placeIn(&s.held.Delivery, max(firstCommit(s.held), 1)-1)
}

func firstCommit(a *reads.Answer) wire.Commit {
	var first wire.Record
	_, _ = first.NextStamped(a.Records()[0]) // write meets any error
	return first.Commit
}

// heard reports whether the group has given its first answer, or has failed to.
func (s *source) heard() bool { return s.head != 0 || s.failure != nil }

func (s *source) close() {
	s.done = true
	s.relay.Close(s.reads)
	if s.held != nil {
		s.relay.Taken(s.held)
		s.held = nil
	}
}
