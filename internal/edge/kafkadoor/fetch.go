package kafkadoor

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxResponse bounds the records of one response, and maxResponses those of all that are being made or sent.
	// When that is used up, a response has at most smallResponse bytes, or one record.
	maxResponse   = 8 << 20
	maxResponses  = 128 << 20
	smallResponse = 32 << 10

	maxFetchWait = time.Minute
	// fetchGrace is how long a fetch waits for the cluster at each step, beside the wait that its client asked for.
	fetchGrace = 2 * time.Second
	// troubleWait replaces a longer wait if the cluster cannot serve some partition, so that the client soon asks again.
	troubleWait = 250 * time.Millisecond
	// progressEvery is how often a client that gets no records is moved on through the log.
	progressEvery = 5 * time.Second
	// A stream that fetches have left out gives back its memory after releaseAfter, and ends after closeAfter.
	releaseAfter = 2 * time.Second
	closeAfter   = 5 * time.Minute
)

// A fetch answers one Fetch request.
type fetch struct {
	*conn
	request  *kmsg.FetchRequest
	response *kmsg.FetchResponse
	parts    []*part
	doubted  []*part // whose doubts are yet to be settled
	deadline time.Time

	size, limit int  // bytes of batches
	reserved    int  // in Door.room
	urgent      bool // the response is full, or has an error
	troubled    bool // see troubleWait
}

// A part is one partition of a fetch.
type part struct {
	partition
	out      *kmsg.FetchResponseTopicPartition
	after    wire.Commit // where the client stands
	maxBytes int
	// fromStart says that its offset is lower than any that the door gives out, and so asks for whatever is oldest.
	fromStart bool

	stream  *stream // nil if it cannot be read now
	from    wire.Place
	buffer  *[]byte
	batches kafka.Batches
	through wire.Commit // where they leave the client, once they are in the response
	records int

	doubt    doubt
	pastLoss wire.Place // with overLoss, the place from which a read passes over the loss

	eager bool // its client is owed news of the end of the log, so it waits for no record
	asked bool // the stream has asked during this fetch, so "caught up" is news
	atEnd bool
	done  bool
	noted bool // by the log
}

func (c *conn) newFetch(m *kmsg.FetchRequest) *fetch {
	f := &fetch{conn: c, request: m, response: new(kmsg.FetchResponse)}
	f.deadline = time.Now().Add(min(time.Duration(m.MaxWaitMillis)*time.Millisecond, maxFetchWait))
	if m.MinBytes <= 0 {
		f.deadline = time.Now()
	}
	if m.SessionEpoch > 0 { // a broker may decline to make a session, and this one always does
		f.response.ErrorCode, f.urgent = kafka.FetchSessionIDNotFound, true
		return f
	}
	seen, nudges := map[partition]bool{}, c.door.nudges.Load()
	defer func() { c.nudges = nudges }()
	for _, t := range m.Topics {
		out := make([]kmsg.FetchResponseTopicPartition, len(t.Partitions))
		f.response.Topics = append(f.response.Topics, kmsg.FetchResponseTopic{Topic: t.Topic, Partitions: out})
		for i, asked := range t.Partitions {
			p, code := c.partitionToRead(t.Topic, asked.Partition)
			asked.FetchOffset = cmp.Or(asked.FetchOffset, c.earliest[p])
			switch {
			case code != 0:
			case nudges != c.nudges:
				code = kafka.NotLeaderOrFollower // the client then asks for the partitions again
			case asked.FetchOffset < 0:
				code = kafka.OffsetOutOfRange
			case seen[p]:
				code = kafka.InvalidRequest
			}
			out[i] = kmsg.FetchResponseTopicPartition{
				Partition: asked.Partition, ErrorCode: code, HighWatermark: -1, LastStableOffset: -1, LogStartOffset: -1, PreferredReadReplica: -1, RecordBatches: []byte{},
			}
			if f.urgent = f.urgent || code != 0; code == 0 {
				seen[p], f.parts = true, append(f.parts, &part{
					partition: p, out: &out[i], after: kafka.After(asked.FetchOffset), maxBytes: int(asked.PartitionMaxBytes), fromStart: asked.FetchOffset < kafka.Offset(1),
				})
			}
		}
	}
	return f
}

// run returns the response, which is valid until free.
func (f *fetch) run(ctx context.Context) *kmsg.FetchResponse {
	f.fetches++
	f.findStreams(ctx)
	for again := true; again; again = f.settleDoubts(ctx) {
		f.await(ctx)
	}
	f.finish(ctx)
	return f.response
}

// await gathers until the response is due, or a part has a doubt.
func (f *fetch) await(ctx context.Context) {
	for !f.gather() && len(f.doubted) == 0 && ctx.Err() == nil {
		until := f.deadline
		if !time.Now().Before(until) {
			until = until.Add(fetchGrace)
		}
		select {
		case <-f.wake:
		case <-time.After(time.Until(until)):
		case <-ctx.Done():
		}
	}
}

// findStreams gives each part the connection's stream if that stands where the client does, and otherwise a new one.
func (f *fetch) findStreams(ctx context.Context) {
	now := time.Now()
	var lacking []*part
	for _, p := range f.parts {
		s := f.streams[p.partition]
		if s != nil && s.quiet <= p.after && p.after <= s.place.After {
			p.stream = s
			continue
		} else if s != nil {
			f.closeStream(s)
		}
		f.noteSeek(p.partition, p.after)
		lacking = append(lacking, p)
	}
	each(bySource(lacking), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		m := f.about(parts[0].source, wire.KafkaResume)
		for _, p := range parts {
			m.Items = append(m.Items, wire.KafkaItem{Share: p.share, After: p.after})
		}
		for i, known := range f.try(ctx, parts[0].group, m).Items {
			p := parts[i]
			place, told := f.door.starts.resume(f.reader(p.partition), p.after, known)
			if told != 0 && told < p.after { // most clients commit only after a record, and none may come
				f.bridge(ctx, p.partition, wire.Place{After: told}, p.after)
			}
			if p.stream = f.newStream(p.partition, place, f.wake); p.stream != nil {
				p.stream.quiet = p.after
			}
		}
	})
	for _, p := range f.parts {
		if s := p.stream; s != nil {
			f.streams[p.partition], s.usedAt, p.from = s, now, s.place
			p.eager = s.head == 0 || max(s.told, p.after) < wire.Commit(f.door.ends[p.group].Load())
		} else {
			f.shorten()
		}
	}
	for _, s := range f.streams {
		if now.Sub(s.usedAt) > closeAfter {
			f.closeStream(s)
		} else if now.Sub(s.usedAt) > releaseAfter {
			s.release()
		}
	}
}

func (f *fetch) shorten() {
	if time.Until(f.deadline) > troubleWait {
		f.deadline = time.Now().Add(troubleWait)
	}
	f.troubled = true
}

func (c *conn) closeStream(s *stream) {
	s.close()
	delete(c.streams, s.partition)
}

// gather takes what the streams have, and reports whether the response is due.
func (f *fetch) gather() bool {
	if f.limit = min(int(f.request.MaxBytes), maxResponse); f.limit > f.reserved && f.door.room.TryAcquire(int64(f.limit-f.reserved)) {
		f.reserved = f.limit
	}
	f.limit = min(f.limit, max(f.reserved, smallResponse))
	done, told, first := true, true, 0
	if f.limit < int(f.request.MaxBytes) { // a client orders its partitions only for its own limit
		first = f.fetches
	}
	for i := range f.parts {
		p := f.parts[(first+i)%len(f.parts)]
		if p.stream != nil {
			f.pull(p)
		}
		done, told = done && (p.done || p.stream == nil), told && p.atEnd && p.eager
	}
	if f.reserved > f.size {
		f.door.room.Release(int64(f.reserved - f.size))
		f.reserved = f.size
	}
	late := time.Since(f.deadline)
	return f.urgent || f.size >= int(max(1, f.request.MinBytes)) || told && len(f.parts) > 0 || (done || f.troubled) && late >= 0 || late >= fetchGrace
}

// pull takes one stream's answers, and keeps it reading.
func (f *fetch) pull(p *part) {
	s := p.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	for !p.done {
		a := s.next()
		if a == nil {
			if !s.asking {
				p.asked = true
				s.ask(wire.Fetch{Ahead: wire.Unasked, Wait: f.wait(p), Until: s.replayUntil, AtLeast: wire.Commit(f.door.ends[p.group].Load())})
			}
			return
		}
		s.lost = s.lost || a.Released && s.replayUntil == 0
		if a.Result == wire.OK && !f.takeRecords(p, a) {
			p.done, p.atEnd, f.urgent = true, false, true
			return
		}
		p.atEnd, s.asking = a.CaughtUp && p.asked, a.More()
		switch {
		case a.Result == wire.Truncated:
			p.pastLoss = a.Place()
			f.doubt(p, overLoss)
		case a.CaughtUp && a.Head < p.after:
			f.doubt(p, beyondLog)
		case a.Result == wire.OK:
			s.place, p.done = a.Place(), (p.atEnd || s.asking) && f.wait(p) == 0
		case a.Result == wire.Damaged && p.records == 0 && !f.mayDropRecordsAtErrors():
			p.done, p.out.ErrorCode = true, kafka.LossNotice // each time that it asks, so it skips nothing
			f.shorten()
		case a.Foreign && p.records == 0:
			s.fallBack(&a.Delivery)
			p.from = s.place
		default:
			p.done = true
			f.shorten()
		}
		// The log refuses a bound that a restore has skipped.
		if s.replayUntil != 0 && (s.place.After >= s.replayUntil || a.Result == wire.Invalid) {
			s.replayUntil, s.asking = 0, false
			if a.Result == wire.OK {
				s.place.Accepted, p.done = 0, false // the same fetch reads on, and judges a later loss anew
			}
		}
		s.taken()
	}
}

// wait returns the milliseconds for which a part's next read may wait for a record.
func (f *fetch) wait(p *part) uint32 {
	if p.eager {
		return 0
	}
	return uint32(max(0, (time.Until(f.deadline) + time.Millisecond - 1).Milliseconds()))
}

// doubt ends a part whose offset may be out of range. After any records, the client meets that with its next fetch.
func (f *fetch) doubt(p *part, why doubt) {
	if p.done, p.atEnd = true, false; p.records == 0 {
		p.doubt, f.doubted = why, append(f.doubted, p)
	} else {
		f.urgent = true
	}
}

// takeRecords puts an answer's records in the response, and reports whether all of them are there.
func (f *fetch) takeRecords(p *part, a *reads.Answer) bool {
	s := p.stream
	if a.Count > 0 && p.buffer == nil {
		p.buffer = f.door.batches.Get()
		p.batches.Bytes = *p.buffer
	}
	others, had := f.size-len(p.batches.Bytes), p.records
	defer func() {
		if f.size = others + len(p.batches.Bytes); p.records > had {
			s.place = a.PlaceAt(s.quiet)
		}
	}()
	var r wire.Record
	for ; len(s.unread) > 0; s.unread = s.unread[1:] {
		for len(s.unread[0]) > 0 {
			limit := min(p.maxBytes, f.limit-others)
			if others == 0 && p.records == 0 {
				limit = math.MaxInt // or a large record would stop the client for good
			}
			rest, err := r.NextStamped(s.unread[0])
			if err == nil && r.Commit <= s.origin {
				s.unread[0] = rest
				continue
			}
			if err == nil && r.Commit <= p.after {
				f.doubt(p, otherHistory)
			}
			if err != nil || p.done || !p.batches.Add(&r, limit) {
				return false
			}
			s.unread[0], s.quiet = rest, r.Commit
			p.records++
		}
	}
	return true
}

// finish has the log note what the client is about to get, and leaves out whatever it does not note.
func (f *fetch) finish(ctx context.Context) {
	var moved []*part
	for _, p := range f.parts {
		if s := p.stream; s != nil && p.out.ErrorCode == 0 && s.place.After > p.after && (p.records > 0 || s.head != 0 && (p.eager || s.lost || p.atEnd && s.toldShort || time.Since(s.toldAt) >= progressEvery)) {
			moved = append(moved, p)
		}
	}
	each(bySource(moved), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		m := f.about(parts[0].source, wire.KafkaFetched)
		for _, p := range parts {
			item := wire.KafkaItem{Share: p.share, View: p.stream.place.View, After: min(p.after, p.from.After), Through: p.stream.place.After, Lost: p.stream.lost}
			if p.records > 0 {
				item.Last = p.stream.quiet
			}
			m.Items = append(m.Items, item)
		}
		noted := f.try(ctx, parts[0].group, m).Result == wire.OK
		for _, p := range parts {
			if p.noted = noted; noted {
				f.include(p)
			} else {
				p.goBack()
			}
		}
	})
	if len(moved) > 0 && !slices.ContainsFunc(moved, func(p *part) bool { return p.noted }) {
		pause(ctx, troubleWait) // or the client would ask again at once
	}
	for _, p := range f.parts {
		if p.out.ErrorCode == 0 {
			p.out.HighWatermark = kafka.Offset(p.end())
			p.out.LastStableOffset = p.out.HighWatermark
		}
		// A stream that went back to the last shared number must have the log note all that it reads from there.
		if p.stream != nil && (p.out.ErrorCode != 0 || p.from.After < p.after && !p.noted) {
			f.closeStream(p.stream)
		}
	}
}

func (f *fetch) include(p *part) {
	s := p.stream
	s.told, s.toldAt, s.toldShort, s.lost = s.place.After, time.Now(), s.place.After < s.head, false
	// At a batch without records, kafka-python before 2.2 can fail and kafka-go goes back to the start. These are their versions.
	switch needsRecords := f.request.Version == 4 || f.request.Version == 10 && !isNewPython(f.clientID); {
	case !needsRecords:
		p.through = s.told
	case p.records > 0:
		p.through = s.quiet
	default:
		return
	}
	p.batches.Finish(p.through)
	p.out.RecordBatches = p.batches.Bytes
	f.door.records.Add(uint64(p.records))
}

func (p *part) goBack() {
	if s := p.stream; p.records > 0 {
		s.release()
		s.place, s.quiet, p.atEnd = p.from, p.after, false
	} else {
		s.told = s.place.After // so that its next fetch waits
	}
}

// end returns the last commit number of the partition, as the client is told it. A client that stands there has caught up.
func (p *part) end() wire.Commit {
	stands := max(p.after, p.through)
	switch {
	case p.atEnd:
		return stands
	case p.stream == nil:
		return stands + 1
	}
	return max(stands+1, p.stream.head)
}

func (f *fetch) free() {
	f.door.room.Release(int64(f.reserved))
	for _, p := range f.parts {
		if p.buffer != nil {
			*p.buffer = p.batches.Bytes
			f.door.batches.Put(p.buffer)
		}
	}
}
