package kafkadoor

import (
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

	stream  *stream // nil if it cannot be read now
	from    wire.Place
	buffer  *[]byte
	batches kafka.Batches
	records int

	eager bool // its client is owed news of the end of the log, so it waits for no record
	asked bool // the stream has asked during this fetch, so "caught up" is news
	ahead bool // of all that its stream's last answer knew of the log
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
	seen := map[partition]bool{}
	for _, t := range m.Topics {
		out := make([]kmsg.FetchResponseTopicPartition, len(t.Partitions))
		f.response.Topics = append(f.response.Topics, kmsg.FetchResponseTopic{Topic: t.Topic, Partitions: out})
		for i, asked := range t.Partitions {
			p, code := c.partitionToRead(t.Topic, asked.Partition)
			if code == 0 && asked.FetchOffset < 0 {
				code = kafka.OffsetOutOfRange
			} else if code == 0 && seen[p] {
				code = kafka.InvalidRequest
			}
			out[i] = kmsg.FetchResponseTopicPartition{
				Partition: asked.Partition, ErrorCode: code, HighWatermark: -1, LastStableOffset: -1, LogStartOffset: -1, PreferredReadReplica: -1, RecordBatches: []byte{},
			}
			if f.urgent = f.urgent || code != 0; code == 0 {
				seen[p], f.parts = true, append(f.parts, &part{partition: p, out: &out[i], after: kafka.After(asked.FetchOffset), maxBytes: int(asked.PartitionMaxBytes)})
			}
		}
	}
	return f
}

// run returns the response, which is valid until free.
func (f *fetch) run(ctx context.Context) *kmsg.FetchResponse {
	f.fetches++
	f.findStreams(ctx)
	for !f.gather() && ctx.Err() == nil {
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
	f.refuseBeyondLog(ctx)
	f.finish(ctx)
	return f.response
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
		lacking = append(lacking, p)
	}
	each(bySource(lacking), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		m := parts[0].request(wire.KafkaResume)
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
				s.ask(wire.Fetch{Ahead: wire.Unasked, Wait: f.wait(p), AtLeast: wire.Commit(f.door.ends[p.group].Load())})
			}
			return
		}
		if a.Result == wire.OK && !f.takeRecords(p, a) {
			p.done, p.atEnd, f.urgent = true, false, true
			return
		}
		p.atEnd, s.asking = a.CaughtUp && p.asked, a.More()
		switch {
		case a.Result == wire.Truncated:
			f.door.starts.tellOfLoss(f.reader(p.partition), p.after)
			f.refuse(p)
		case a.CaughtUp && a.Head < p.after:
			p.ahead, p.done, f.urgent = true, true, true
		case a.Result == wire.OK:
			s.place, p.done = a.Place(), (p.atEnd || s.asking) && f.wait(p) == 0
		case a.Foreign && p.records == 0:
			// The client has read a history that was lost. It goes on from the last number that both have.
			s.moveTo(a.Place().At(max(a.Floor, 1)))
			p.from = s.place
		default:
			p.done = true
			f.shorten()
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

// refuse tells the client that its offset is not one of the partition. After any records, it meets that with its next fetch.
func (f *fetch) refuse(p *part) {
	if p.done, p.atEnd, f.urgent = true, false, true; p.records == 0 {
		p.out.ErrorCode = kafka.OffsetOutOfRange
	}
}

// refuseBeyondLog refuses the offsets that the log has not reached. Only a barrier that is sent after the request shows
// that. The head in a stream's answer does not, since both its replica and its barrier may be behind the client.
func (f *fetch) refuseBeyondLog(ctx context.Context) {
	ahead := slices.DeleteFunc(slices.Clone(f.parts), func(p *part) bool { return !p.ahead })
	each(bySource(ahead), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		head := f.head(ctx, parts[0].group)
		for _, p := range parts {
			if p.atEnd = false; head != 0 && head < p.after {
				p.out.ErrorCode = kafka.OffsetOutOfRange
			}
		}
	})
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
			if err == nil && r.Commit <= p.after {
				f.refuse(p) // the client's history had another record there, and it would pass over this one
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
		if s := p.stream; s != nil && p.out.ErrorCode == 0 && s.place.After > p.after && (p.records > 0 || s.head != 0 && (p.eager || p.atEnd && s.toldShort || time.Since(s.toldAt) >= progressEvery)) {
			moved = append(moved, p)
		}
	}
	each(bySource(moved), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		m := parts[0].request(wire.KafkaFetched)
		for _, p := range parts {
			item := wire.KafkaItem{Share: p.share, View: p.stream.place.View, After: min(p.after, p.from.After), Through: p.stream.place.After}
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
	s.told, s.toldAt, s.toldShort = s.place.After, time.Now(), s.place.After < s.head
	if p.records > 0 || f.request.Version > 4 { // kafka-python 2.0 uses that version, and fails at a batch without records
		p.batches.Finish(s.told)
		p.out.RecordBatches = p.batches.Bytes
		f.door.records.Add(uint64(p.records))
	}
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
	stands := p.after
	if len(p.out.RecordBatches) > 0 {
		stands = p.stream.told
	}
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
