package httpsdoor

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

// longTopicList is the number of topics above which a call counts against maxLongLists, while it sends their records.
const longTopicList, maxLongLists = 1 << 12, 2

// maxSilence is how long lines may wait for more, since a client gives up on a response that brings nothing.
const maxSilence = 2 * time.Second

// A lastValues answers GET /v1/last. The replicas say which record is each topic's newest, and
// a picker gets those by ordinary reads, so every rule of reading applies to them.
type lastValues struct {
	*call
	topics [][]question.Candidate
	wanted []*question.Candidate // the response's lines, in commit order while a gateway's are sent
	out    *bufio.Writer
	begun  bool
	sent   time.Time // when the call began, or last flushed its lines
	writer recordline.Writer[[]byte]
}

func (c *call) lastRecords() (err error) {
	l := &lastValues{call: c, sent: time.Now()}
	if l.topics, err = c.newestCandidates(); err != nil {
		return err
	}
	if len(l.topics) > longTopicList {
		defer c.door.longLists.Add(-1)
		if c.door.longLists.Add(1) > maxLongLists {
			return &wire.Error{Code: wire.CodeBusy, Text: "this edge is busy with other long lists of topics; repeat the call"}
		}
	}
	l.out = bufio.NewWriterSize(l, linesPiece)
	c.w.Header().Set("Content-Type", "application/x-ndjson")
	c.w.Header()["X-Content-Type-Options"] = noSniff
	if hint := wire.WildcardHint(c.query.Get("prefix")); hint != "" && len(l.topics) == 0 {
		c.w.Header().Set("Harrowgate-Hint", hint)
	}
	if err = l.send(); err != nil && l.begun {
		_ = http.NewResponseController(l.w).Flush()
		panic(http.ErrAbortHandler) // only a broken response tells the client that lines are missing
	}
	return err
}

// newestCandidates asks the groups of c.layout that the caller reads.
func (c *call) newestCandidates() ([][]question.Candidate, error) {
	prefix := c.prefix()
	if wire.IsAudit(prefix) {
		c.complain("the audit trail is read only in order")
	}
	if c.err != nil {
		return nil, c.err
	} else if err := c.identity.MayReadPrefix(prefix); err != nil {
		return nil, err
	}
	return inquire(c, func(ctx context.Context, cluster *question.Cluster) ([][]question.Candidate, error) {
		if c.regroup(); c.identity.Role != edge.Gateway && cluster.Map != c.layout.Map {
			return nil, question.ErrSplit
		}
		return cluster.Newest(ctx, prefix, c.groupsRead())
	})
}

// send first reads the times of the records that several groups offer for one topic.
func (l *lastValues) send() error {
	owners := l.layout.Map
	var contested, wanted []*question.Candidate
	for _, topic := range l.topics {
		list := &wanted
		if question.Contested(owners, topic) {
			list = &contested
		}
		for i := range topic {
			*list = append(*list, &topic[i])
		}
	}
	if err := l.pick(contested, func(*wire.Record, time.Time) error { return nil }); err != nil {
		return err
	}
	for _, topic := range l.topics {
		if newest, _ := question.Choose(owners, topic); newest != nil {
			wanted = append(wanted, newest)
		}
	}
	if l.identity.Role == edge.Gateway && !l.logSkipped(l.prefix(), passedOver(wanted)) {
		return errNotCurrent
	}
	l.wanted = wanted
	if err := l.pick(wanted, l.sendRecord); err != nil {
		return err
	}
	for _, topic := range l.topics {
		if newest, gone := question.Choose(owners, topic); gone != nil {
			notice := question.Gone{Topic: string(gone.Topic), Gone: true, Commit: uint64(gone.Commit), Group: owners.Writer(gone.Group, gone.Commit), Unsure: newest != nil}
			if err := json.NewEncoder(l.out).Encode(notice); err != nil {
				return err
			}
		}
	}
	return l.out.Flush()
}

// passedOver returns the commit numbers before and between some records. A gateway may raise its position to one of the
// records, and then never gets a command among those numbers whose earlier response was lost.
func passedOver(records []*question.Candidate) (ranges wire.Unhanded) {
	var after wire.Commit
	for _, r := range slices.SortedFunc(slices.Values(records), func(a, b *question.Candidate) int { return cmp.Compare(a.Commit, b.Commit) }) {
		ranges, after = ranges.With(after, max(r.Commit, 1)-1), r.Commit
	}
	return ranges
}

// linesFrom returns the commit numbers of a gateway's lines, from one of its commands on.
func (l *lastValues) linesFrom(command wire.Commit) wire.Unhanded {
	var response wire.ResponseLines
	for _, r := range l.wanted {
		response.Add(r.Commit, r.Commit == command)
	}
	return response.Lines
}

func (l *lastValues) sendRecord(r *wire.Record, askedAt time.Time) error {
	if r.Binding { // a gateway's command must not expire while it waits behind other lines
		if err := l.out.Flush(); err != nil {
			return err
		}
	}
	line := recordline.Record[[]byte]{
		Commit: uint64(r.Commit), Topic: r.Topic, Offset: r.Offset, Credential: r.Credential,
		Session: uint64(r.Session), Request: uint64(r.Request), Payload: r.Payload, Tag: r.Tag,
	}
	if r.Time != 0 {
		line.Time = time.Unix(0, r.Time)
	}
	if l.identity.Role == edge.Gateway && r.IsFleetCommand() && !r.Withheld() && !l.logLines(l.linesFrom(r.Commit)) {
		return errNotCurrent
	}
	permitted := r.IsPermittedCommand()
	left := r.Age(time.Since(askedAt))
	if r.Withheld() && permitted {
		return &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprint(errLapsed, "; repeat the call")}
	}
	line.SetExtras(r, left)
	if r.Binding && !r.Expired {
		written := l.guard.Watch(time.Now().Add(left))
		defer written()
	}
	if _, err := l.out.Write(l.writer.Append(l.out.AvailableBuffer(), &line)); err != nil || !r.Binding && time.Since(l.sent) < maxSilence {
		return err
	} else if err := l.out.Flush(); err != nil {
		return err
	}
	l.sent = time.Now()
	return http.NewResponseController(l.w).Flush()
}

// Write gives each piece of the response its own deadline.
func (l *lastValues) Write(lines []byte) (int, error) {
	l.begun = true
	for piece := range slices.Chunk(lines, longestPiece) {
		l.extendWriteDeadline()
		if _, err := l.w.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(lines), nil
}
