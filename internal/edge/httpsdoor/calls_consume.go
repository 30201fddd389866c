package httpsdoor

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A listing answers GET /v1/records, with as many reads as that takes.
type listing struct {
	*call
	read  wire.Read
	left  uint64 // records still wanted
	head  uint64 // where the log ended when the first read was answered
	lines []byte // a buffer; nil until the response has begun
}

func (c *call) records() error {
	l := listing{call: c, left: c.queryNumber("limit", 1, math.MaxUint64), read: wire.Read{
		Prefix: c.prefix(),
		After:  c.queryNumber("after", 0, math.MaxUint64),
		Wait:   uint32(c.queryNumber("wait", 0, uint64(reading.MaxWait/time.Second)) * 1000), //nolint:gosec // Bounded.
	}}
	if l.left == 0 {
		l.left = math.MaxUint64
	}
	if c.query.Has("replica") {
		l.read.Replica = uint8(c.queryNumber("replica", 0, uint64(c.door.Replicas-1)) + 1) //nolint:gosec // Bounded.
	}
	if err := l.checkPosition(); err != nil {
		return err
	}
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

// checkPosition refuses another cluster's position, which would skip records,
// and makes the reads include all that has been acknowledged.
func (l *listing) checkPosition() (err error) {
	cluster := l.door.Cluster
	if l.query.Has("cluster") && l.query.Get("cluster") != cluster {
		l.complain("this is cluster %s, where a position of cluster %.40q has no meaning", cluster, l.query.Get("cluster"))
	}
	if l.err != nil {
		return l.err
	}
	l.w.Header().Set("Harrowgate-Cluster", cluster)
	if l.read.AtLeast, err = l.barrier(); err == nil && l.read.After > l.read.AtLeast {
		return fmt.Errorf("after is %d, and this cluster has reached only %d", l.read.After, l.read.AtLeast)
	}
	return err
}

// next relays one read. Without a limit it follows, so that reads overlap.
func (l *listing) next() (done bool, err error) {
	l.read.Limit = uint32(min(l.left, math.MaxUint32)) //nolint:gosec // Bounded.
	refusal, read, err := ask[wire.Records](l.call, (*edge.Request).SetRead, &l.read)
	if err != nil {
		return false, err
	}
	if read != nil {
		ctx, stop := context.WithCancel(l.r.Context())
		defer stop()
		read.Follow = !l.query.Has("limit")
		l.door.Relay.Read(ctx, l.conn, read, func(_ wire.Frame, records *wire.Records) {
			if done, err = l.take(records); done || err != nil {
				stop()
			}
		})
		return done, cmp.Or(err, l.r.Context().Err())
	}
	return l.take(refusal)
}

func (l *listing) take(m *wire.Records) (done bool, err error) {
	if m.Result != wire.OK {
		return true, l.refuse(m)
	}
	if l.head == 0 {
		l.head = m.Head
	}
	l.left -= min(l.left, uint64(m.Count))
	done = l.left == 0 || m.Through >= l.head || m.Through <= l.read.After
	l.read.After = m.Through
	if m.Count == 0 && !done {
		return false, nil
	}
	l.read.Wait = 0
	if l.lines == nil {
		header := l.w.Header()
		header.Set("Content-Type", "application/x-ndjson")
		header["X-Content-Type-Options"] = noSniff
		header.Set("Harrowgate-Through", strconv.FormatUint(m.Through, 10))
		l.lines = make([]byte, 0, min(2*len(m.Data), 2*linesPiece))
	}
	l.extendWriteDeadline()
	return done, l.writeLines(m.Data)
}

func (l *listing) refuse(m *wire.Records) error {
	if l.lines != nil {
		return fmt.Errorf("a later read was answered %v", m.Result)
	}
	var r response
	switch m.Result {
	case wire.Truncated:
		r.Floor, r.Error = m.Floor, "records after this position are no longer retained"
	case wire.Forbidden:
		r.Error = fmt.Sprintf("%q may read only the prefixes %q", l.identity.Name, l.identity.Topics)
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
		if data, err = r.Next(data); err != nil {
			return err
		}
		line := recordline.Record[[]byte]{
			Commit: r.Commit, Topic: r.Topic, Offset: r.Offset, Credential: r.Credential,
			Session: r.Session, Request: r.Request, Payload: r.Payload,
		}
		if l.lines = line.Append(l.lines); len(l.lines) >= linesPiece || len(data) == 0 {
			_, err = l.w.Write(l.lines)
			l.lines = l.lines[:0]
		}
	}
	return err
}
