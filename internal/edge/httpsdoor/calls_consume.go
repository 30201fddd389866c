package httpsdoor

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// sourceRetry is the pause before a call that waits tries a group again.
	sourceRetry = 500 * time.Millisecond
	// linesPiece is about how many bytes of lines are written at once, and longestPiece the most.
	linesPiece   = 64 << 10
	longestPiece = linesPiece + 4<<10
)

// A listing answers GET /v1/records, from a source for each group. Its headers must name the
// groups that it lacks, so it begins only when all have been heard, or are known to have
// stopped. The edge answers for a group within seconds, if only to say how far it has searched.
type listing struct {
	*call
	sources  []*source
	arrivals chan arrival // has room for every source's one answer

	place          cursor.Merge // after the lines so far
	left           uint64       // records still wanted
	waitUntil      time.Time
	placed         bool // see reads.Request.Placed
	notices        bool // a gateway wants a line for each command that has expired
	released, sure bool // as in wire.Delivery
	begun          bool
	served         int // answers with records
	fromCommand    wire.ResponseLines

	writer  recordline.Writer[[]byte]
	lines   []byte    // a buffer
	expires time.Time // when the first command in it does, or zero
}

func (c *call) records() error {
	l := c.newListing()
	c.w.Header().Set("Harrowgate-Cluster", c.door.Cluster)
	if c.err != nil {
		return c.err
	}
	defer l.close()
	err := l.run()
	refusal, refused := errors.AsType[*refusalError](err)
	switch {
	case err != nil && l.begun:
		// Only a broken response tells the client that lines are missing. It must
		// get the lines so far, or its next call would end in the same way.
		l.extendWriteDeadline()
		_ = http.NewResponseController(l.w).Flush()
		panic(http.ErrAbortHandler)
	case refused:
		l.refuse(refusal)
		return nil
	}
	return err
}

func (c *call) newListing() *listing {
	l := &listing{call: c, place: c.place("after"), left: c.queryNumber("limit", 1, math.MaxUint64), placed: c.positioned}
	if l.notices = c.query.Get("notices") == "true"; c.query.Has("notices") && !l.notices && c.query.Get("notices") != "false" {
		c.complain("notices is %.40q, neither true nor false", c.query.Get("notices"))
	}
	l.waitUntil = time.Now().Add(time.Duration(c.queryNumber("wait", 0, uint64(reads.MaxWait/time.Second))) * time.Second)
	fetch := wire.Fetch{Prefix: c.prefix(), Since: max(c.since(), l.place.Since), Made: wire.MadeWhenever, Resumed: true, Claim: c.claim()}
	if l.left == 0 {
		l.left, fetch.Ahead = math.MaxUint64, wire.Unasked
	}
	if c.query.Has("replica") {
		fetch.Replica = uint8(c.queryNumber("replica", 0, uint64(c.door.Replicas()-1)) + 1)
	}
	// Another cluster's position would skip records.
	if cluster := c.door.Cluster; c.query.Has("cluster") && c.query.Get("cluster") != cluster {
		c.complain("this is cluster %s, where a position of cluster %.40q has no meaning", cluster, c.query.Get("cluster"))
	}
	if c.query.Has("cursor") {
		l.writer.Place = &l.place.Cursor
	}
	if c.err != nil {
		return l
	}
	l.arrivals, c.positioned = make(chan arrival, len(l.place.Groups)), false
	for group, from := range l.place.Groups {
		l.sources = append(l.sources, l.newSource(group, fetch, from))
	}
	return l
}

// followSplits has the listing go on from its place with new sources, if the cluster has more groups by now.
func (l *listing) followSplits() error {
	if !l.regroup() {
		return nil
	}
	if !l.query.Has("cursor") {
		return l.needsCursor("after")
	}
	if err := l.widen(&l.place); err != nil {
		return err
	}
	var sources []*source
	for _, s := range l.sources {
		sources = append(sources, s.successor(s.group, s.from))
	}
	l.close()
	l.sources = cursor.Grow(sources, l.place.Known(), func(parent *source, origin wire.Origin, group int) *source {
		return parent.successor(group, cursor.Inherit(parent.from, origin))
	})
	l.arrivals = make(chan arrival, len(l.sources))
	return l.askAll()
}

func (l *listing) askAll() error {
	for _, s := range l.sources {
		if s.done {
			continue
		}
		if err := s.ask(); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) since() int64 {
	if !c.query.Has("since") {
		return 0
	}
	t, err := recordline.ParseSince(c.query.Get("since"), c.hub.CertificateTime())
	if err != nil {
		c.complain("since: %w", err)
	}
	return wire.Since(t)
}

func (l *listing) close() {
	for _, s := range l.sources {
		s.close()
	}
	for len(l.arrivals) > 0 {
		late := <-l.arrivals
		late.source.relay.Taken(late.answer)
	}
	if l.served > 0 && l.conn != nil {
		h, _ := l.seat.Lock()
		h.Core.ReadsServed(l.conn, l.served)
		h.Unlock()
		l.served = 0
	}
}

// run reads until every source is done, or there are enough lines.
func (l *listing) run() (err error) {
	err = l.askAll()
	for err == nil && l.left > 0 && slices.ContainsFunc(l.sources, func(s *source) bool { return !s.done }) {
		select {
		case <-l.r.Context().Done():
			return l.r.Context().Err()
		case next := <-l.arrivals:
			l.extendWriteDeadline()
			err = next.source.arrive(next.answer)
		case <-l.alarm():
		case <-l.grown():
		}
		if err == nil && l.left > 0 {
			err = l.followSplits()
		}
		if err == nil {
			err = l.proceed()
		}
	}
	if err != nil || l.left == 0 {
		return err
	}
	// An answer without lines says that there are no records, so it needs every group's word.
	for _, s := range l.sources {
		if s.failure != nil {
			return l.inGroup(s.group, s.failure)
		}
	}
	if !l.begun {
		l.begin()
	}
	return nil
}

func (l *listing) inGroup(group int, err error) error {
	if reason, ok := errors.AsType[*wire.Error](err); ok && len(l.sources) > 1 {
		return &wire.Error{Code: reason.Code, Text: fmt.Sprintf("group %d: %s", group, reason.Text)}
	}
	return err
}

// alarm fires when proceed next has something to do.
func (l *listing) alarm() <-chan time.Time {
	var due time.Time
	for _, s := range l.sources {
		if !s.done && !s.retryAt.IsZero() && (due.IsZero() || s.retryAt.Before(due)) {
			due = s.retryAt
		}
	}
	if due.IsZero() {
		return nil
	}
	return time.After(time.Until(due))
}

// proceed tries failed groups again, and begins the response once there are records and it need wait no longer.
func (l *listing) proceed() (err error) {
	if l.begun {
		return nil
	}
	now, records, heard := time.Now(), false, true
	for _, s := range l.sources {
		records, heard = records || s.held != nil, heard && (s.heard() || l.isStopped(s.group))
		if !s.done && !s.retryAt.IsZero() && !now.Before(s.retryAt) {
			err = cmp.Or(err, s.ask())
		}
	}
	if err != nil || !records || !heard {
		return err
	}
	l.begin()
	for _, group := range rand.Perm(len(l.sources)) { // or else a busy group would fill every page before the next had its turn
		s := l.sources[group]
		if held := s.held; held != nil && err == nil && l.left > 0 {
			s.held = nil
			err = s.take(held)
		}
	}
	return err
}

// begin sets the headers. The place that they give passes no line of the response, so
// it is safe to go on from however little of that arrives.
func (l *listing) begin() {
	header, records := l.w.Header(), false
	var missing []string
	l.place.Since = 0
	for _, s := range l.sources {
		switch {
		case s.held != nil:
			records = true
			s.placeBeforeHeld()
		case s.head == 0 || s.failure != nil:
			missing, s.failure = append(missing, strconv.Itoa(s.group)), nil
			l.place.Since = s.fetch.Since
			s.close()
		case s.waiting:
			s.close()
		}
	}
	if hint := wire.WildcardHint(l.query.Get("prefix")); hint != "" && !records {
		header.Set("Harrowgate-Hint", hint)
	}
	if l.released {
		header.Set("Harrowgate-Released", "true")
	}
	if l.released && !l.sure {
		header.Set("Harrowgate-May-Have-Missed", "true")
	}
	if len(missing) > 0 {
		header.Set("Harrowgate-Missing", strings.Join(missing, ","))
	}
	if len(l.sources) == 1 {
		header.Set("Harrowgate-Through", strconv.FormatUint(uint64(l.place.Groups[0].After), 10))
	}
	header.Set("Harrowgate-Cursor", l.place.String())
	header.Set("Content-Type", "application/x-ndjson")
	header["X-Content-Type-Options"] = noSniff
	l.begun = true
}

const skipHint = "; to go on with those that remain, use the cursor in this answer"

func (l *listing) refuse(m *refusalError) {
	var r response
	// The caller has had no line and no header, so it stays where it was in the other groups.
	resume := cursor.Cursor{Cluster: l.place.Cluster, Since: l.place.Since}
	for _, s := range l.sources {
		resume.Groups = append(resume.Groups, s.from)
	}
	switch from := resume.Groups[m.group].After; m.Result {
	case wire.Truncated:
		r.Floor, r.Unsure, r.Error = m.Floor, !m.Sure, cursor.Missed(m.Sure)+skipHint
		r.Cursor = resume.With(m.group, placeIn(&m.Delivery, from)).String()
	case wire.Invalid:
		r.Shared, r.Error, r.Cursor = m.Place().Shared(), cursor.Lost(from, m.Place().Shared(), m.SurelyForeign()), resume.With(m.group, m.Place()).String()
		if !m.SurelyForeign() {
			r.Shared = 0 // a program that went on from that number would be refused at the same place, for ever
		}
	case wire.Damaged:
		r.Error = string(m.Data)
		if past, known := cursor.PastDamage(m.Data, resume.Groups[m.group]); known {
			r.Error += "; to go on WITHOUT those records, read after the cursor " + resume.With(m.group, past).String()
		}
	case wire.Forbidden:
		r.Error = fmt.Sprintf("%q may read only the prefixes %q", l.identity.Name, l.identity.Readable())
		if len(l.identity.Readable()) == 0 {
			r.Error = fmt.Sprintf("%q has the right to every topic, which does not include %q; issue it with that prefix", l.identity.Name, wire.AuditPrefix)
		}
	default:
		r.Error = positionErrors[m.Result]
	}
	if len(l.sources) > 1 {
		r.Group = &m.group
	}
	l.answer(m.Result, &r)
}

// errLapsed breaks a response before a fleet command that the log takes to have been handed over. The next call tells the log otherwise.
var errLapsed = errors.New("a fleet command expired while the response was being sent")

// write sends an answer's records, as far as they are wanted, and moves the place past it.
func (l *listing) write(group int, a *reads.Answer) (err error) {
	var r wire.Record
	if l.writer.Group, l.writer.ServedBy = l.place.Writer(group, &a.Delivery), group; a.Count > 0 {
		l.place.Groups[group] = placeIn(&a.Delivery, firstCommit(a))
	}
	for _, data := range a.Records() {
		for ; len(data) > 0 && l.left > 0 && err == nil; l.left-- {
			if data, err = r.NextStamped(data); err != nil {
				return err
			}
			line := recordline.Record[[]byte]{
				Commit: uint64(r.Commit), Topic: r.Topic, Offset: r.Offset, Credential: r.Credential,
				Session: uint64(r.Session), Request: uint64(r.Request), Payload: r.Payload, Tag: r.Tag, View: a.RecordsView(),
			}
			if r.Time != 0 {
				line.Time = time.Unix(0, r.Time)
			}
			if r.HasExtras() {
				permitted := r.IsPermittedCommand()
				left := r.Age(time.Since(l.sources[group].askedAt)) // the lines before may have been slow to send
				if r.Withheld() && permitted {
					return cmp.Or(l.sendLines(), errLapsed)
				}
				if r.Withheld() && !l.notices {
					l.left++
					continue
				}
				line.SetExtras(&r, left)
				if expires := time.Now().Add(left); r.Binding && !r.Expired && (l.expires.IsZero() || expires.Before(l.expires)) {
					l.expires = expires
				}
			}
			l.lines = l.writer.Append(l.lines, &line)
			if len(l.lines) >= linesPiece {
				err = l.sendLines()
			}
		}
	}
	l.place.Groups[group] = placeIn(&a.Delivery, a.Through) // no line follows if the limit has cut this answer short
	if a.Count == 0 || err != nil {
		return err
	}
	l.served++
	return l.sendLines()
}

func (l *listing) sendLines() error {
	if l.expires.IsZero() {
		return l.sendPieces()
	}
	written := l.guard.Watch(l.expires)
	defer written()
	l.expires = time.Time{}
	return cmp.Or(l.sendPieces(), http.NewResponseController(l.w).Flush())
}

// sendPieces gives each piece its own deadline, since one line may take a slow link many minutes.
func (l *listing) sendPieces() error {
	lines := l.lines
	l.lines = l.lines[:0]
	for piece := range slices.Chunk(lines, longestPiece) {
		l.extendWriteDeadline()
		l.socket.hold()
		_, err := l.w.Write(piece)
		if err = cmp.Or(err, l.socket.release()); err != nil {
			return err
		}
	}
	return nil
}
