package httpsdoor

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A listing answers GET /v1/records, with as many reads as that takes.
type listing struct {
	*call
	fetch   wire.Fetch
	reads   *reads.Client
	pending chan *reads.Answer

	after  wire.Commit // as the call gave it
	wait   uint32      // until it has been used
	left   uint64      // records still wanted
	head   wire.Commit // where the log ended when the first read was answered
	served int         // answers with records
	writer recordline.Writer[[]byte]
	lines  []byte // a buffer; nil until the response has begun
}

func (c *call) records() error {
	l := listing{
		call: c, pending: make(chan *reads.Answer, 1), left: c.queryNumber("limit", 1, math.MaxUint64),
		after: wire.Commit(c.queryNumber("after", 0, math.MaxUint64)),
		wait:  uint32(c.queryNumber("wait", 0, uint64(reads.MaxWait/time.Second)) * 1000),
	}
	l.fetch = wire.Fetch{Prefix: c.prefix(), After: l.after, Since: c.since(), Made: wire.MadeWhenever, Resumed: true}
	if l.left == 0 {
		l.left, l.fetch.Ahead = math.MaxUint64, wire.Unasked
	}
	if c.query.Has("replica") {
		l.fetch.Replica = uint8(c.queryNumber("replica", 0, uint64(c.door.Replicas-1)) + 1)
	}
	// Another cluster's position would skip records.
	if cluster := c.door.Cluster; c.query.Has("cluster") && c.query.Get("cluster") != cluster {
		c.complain("this is cluster %s, where a position of cluster %.40q has no meaning", cluster, c.query.Get("cluster"))
	}
	c.w.Header().Set("Harrowgate-Cluster", c.door.Cluster)

	l.reads = reads.NewClient(&l)
	defer l.close()
	for {
		done, err := l.next()
		switch {
		case err != nil && l.lines != nil:
			// Only a broken response tells the client that lines are missing.
			panic(http.ErrAbortHandler)
		case err != nil || done:
			return err
		}
	}
}

func (c *call) since() int64 {
	if !c.query.Has("since") {
		return 0
	}
	t, err := recordline.ParseSince(c.query.Get("since"), time.Now())
	if err != nil {
		c.complain("since: %w", err)
	}
	return wire.Since(t)
}

// Deliver implements reads.Sink.
func (l *listing) Deliver(a *reads.Answer) { l.pending <- a }

// Drop implements reads.Sink.
func (l *listing) Drop() {
	l.hub.Workers.Go(func() {
		l.hub.Sparse.Warn("closed a connection", "credential", l.identity.Name, "reason", reads.WhyDropped)
		l.hangUp()
	})
}

func (l *listing) close() {
	l.relay.Close(l.reads)
	if len(l.pending) > 0 {
		l.relay.Taken(<-l.pending)
	}
	if h := l.hub; l.served > 0 && l.conn != nil {
		h.Lock()
		h.Core.ReadsServed(l.conn, l.served)
		h.Unlock()
	}
}

// next makes one request, and writes its answers. The first includes every
// write that was acknowledged before the call.
func (l *listing) next() (done bool, err error) {
	if l.fetch.ID += 1 << 32; l.fetch.Ahead == 0 {
		l.fetch.Limit = uint32(min(l.left, math.MaxUint32))
	}
	refusal, read, err := ask[wire.Delivery](l.call, (*edge.Request).SetFetch, &l.fetch)
	if err != nil {
		return false, err
	}
	if read == nil {
		return true, l.refuse(refusal)
	}
	read.Fresh = l.head == 0
	l.relay.Ask(l.reads, read)
	for more := true; more && !done && err == nil; {
		select {
		case <-l.r.Context().Done():
			return false, l.r.Context().Err()
		case a := <-l.pending:
			done, err = l.take(a)
			more = a.More() && l.fetch.Ahead != 0 && l.fetch.Wait <= read.Wait
			l.relay.Taken(a)
		}
	}
	return done, err
}

func (l *listing) take(a *reads.Answer) (done bool, err error) {
	l.extendWriteDeadline()
	switch {
	case a.Result != wire.OK:
		return true, l.refuse(&a.Delivery)
	case l.after > a.Head:
		return true, fmt.Errorf("after is %d, and this cluster has reached only %d", l.after, a.Head)
	case l.head == 0:
		l.head = a.Head
	}
	if a.Released {
		l.w.Header().Set("Harrowgate-Released", "true")
	}
	l.fetch.After, l.fetch.Onward, l.left = a.Through, a.Onward, l.left-min(l.left, uint64(a.Count))
	done = l.left == 0 || a.Through >= l.head
	switch {
	case a.Count > 0:
		l.fetch.Wait = 0
		l.served++
	case !done || l.lines != nil:
		return done, nil
	case l.wait > 0:
		l.fetch.Wait, l.wait = l.wait, 0
		return false, nil
	}
	if l.lines == nil {
		l.begin(a)
	}
	for _, data := range a.Records() {
		if err := l.writeLines(data); err != nil {
			return true, err
		}
	}
	return done, l.sendLines()
}

// begin sets the headers. Harrowgate-Through passes no line of the response, so
// it is a safe place to go on from however little of that arrives.
func (l *listing) begin(a *reads.Answer) {
	header, through := l.w.Header(), a.Through
	if a.Count > 0 {
		var first wire.Record
		_, _ = first.NextStamped(a.Records()[0]) // writeLines meets any error
		through = max(first.Commit, 1) - 1
	} else if hint := wire.WildcardHint(string(l.fetch.Prefix)); hint != "" {
		header.Set("Harrowgate-Hint", hint)
	}
	header.Set("Content-Type", "application/x-ndjson")
	header["X-Content-Type-Options"] = noSniff
	header.Set("Harrowgate-Through", strconv.FormatUint(uint64(through), 10))
	l.lines = []byte{}
}

func (l *listing) refuse(m *wire.Delivery) error {
	if l.lines != nil {
		return fmt.Errorf("a later read was answered %v", m.Result)
	}
	var r response
	switch m.Result {
	case wire.Truncated:
		r.Floor, r.Error = m.Floor, "records after this position are no longer retained"
	case wire.Invalid:
		r.Shared = m.Floor
		r.Error = fmt.Sprintf("after is from a history that this cluster does not have: it was restored or salvaged from disks that end at commit %d", m.Floor)
	case wire.Forbidden:
		r.Error = fmt.Sprintf("%q may read only the prefixes %q", l.identity.Name, l.identity.Readable())
	case wire.RetryLater:
		r.Error = "this edge cannot confirm that its records are current; try again, or try another edge"
	default:
	}
	l.answer(m.Result, &r)
	return nil
}

// linesPiece is about how many bytes of lines are written at once.
const linesPiece = 64 << 10

func (l *listing) writeLines(data []byte) (err error) {
	var r wire.Record
	for len(data) > 0 && err == nil {
		if data, err = r.NextStamped(data); err != nil {
			return err
		}
		line := recordline.Record[[]byte]{
			Commit: uint64(r.Commit), Topic: r.Topic, Offset: r.Offset, Credential: r.Credential,
			Session: uint64(r.Session), Request: uint64(r.Request), Payload: r.Payload, Tag: r.Tag,
		}
		if r.Time != 0 {
			line.Time = time.Unix(0, r.Time)
		}
		if l.lines = l.writer.Append(l.lines, &line); len(l.lines) >= linesPiece {
			err = l.sendLines()
		}
	}
	return err
}

func (l *listing) sendLines() error {
	l.extendWriteDeadline()
	l.socket.hold()
	_, err := l.w.Write(l.lines)
	l.lines = l.lines[:0]
	return cmp.Or(err, l.socket.release())
}
