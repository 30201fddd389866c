package kafkadoor

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The protocol's names for the two ends of a partition.
const latest, earliest = -1, -2

// searchTime is how long a search goes on through log that has no record of its partition. It then says how far it has got.
const searchTime = time.Second

// A finding is the result of a search.
type finding struct {
	place  wire.Place // the search met no record through here
	floor  wire.Commit
	record bool // the next number is a record's
	time   int64
	atEnd  bool
	lost   bool // it has passed over records that are gone
}

// search looks for a partition's next record that is still there, within the Since and Until of a read.
// It reports false if the cluster does not answer, or if it meets a loss and the read is not Onward.
func (c *conn) search(ctx context.Context, p partition, from wire.Place, within wire.Fetch) (f finding, ok bool) {
	s := c.newStream(p, from, make(chan struct{}, 1))
	if s == nil {
		return f, false
	}
	defer s.close()
	until, began := within.Until, time.Now()
	within.Limit = 1
	lost := false
	defer func() { f.lost = lost }()
	for until == 0 || s.place.After < until {
		m, data := s.readOne(ctx, within)
		var r wire.Record
		if _, err := r.NextStamped(data); m.Count > 0 && err != nil {
			m.Result = wire.RetryLater
		}
		lost = lost || m.Released
		switch {
		case m.Result == wire.Invalid && !m.Foreign && within.Until != 0: // the log has skipped that number
			within.Until = 0
		case m.Archived && (m.Result == wire.Damaged || m.Result == wire.RetryLater) && within.Since == 0 && until == 0:
			// Some clients ask for the earliest offset whenever they start, so only a fetch from there fails, or waits for the store.
			s.place.Accepted = max(s.place.Accepted, m.Head)
			return finding{place: s.place, floor: m.Floor}, true
		case m.Result == wire.RetryLater && pause(ctx, retryPause):
		case m.Foreign && s.place.After <= s.origin && max(m.Floor, 1) < s.place.After:
			s.fallBack(&m)
		case m.Result != wire.OK:
			return f, false
		case m.Count > 0 && r.Commit <= s.origin:
			s.place = m.PlaceAt(r.Commit)
		case m.Count > 0:
			return finding{place: m.PlaceAt(r.Commit - 1), floor: m.Floor, record: true, time: r.Time}, true
		case m.CaughtUp || time.Since(began) > searchTime:
			return finding{place: m.Place(), floor: m.Floor, atEnd: m.CaughtUp}, true
		default:
			s.place = m.Place()
		}
	}
	return finding{place: s.place}, true
}

// readOne returns one answer, and a copy of its records.
func (s *stream) readOne(ctx context.Context, m wire.Fetch) (d wire.Delivery, data []byte) {
	for {
		s.mu.Lock()
		if a := s.next(); a != nil {
			if d, s.asking = a.Delivery, false; a.Count > 0 {
				data = slices.Concat(s.unread...)
			}
			s.taken()
		} else if !s.asking {
			s.ask(m)
		}
		s.mu.Unlock()
		if d.Result != 0 {
			return d, data
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return wire.Delivery{Result: wire.RetryLater}, nil
		}
	}
}

// locate returns the commit number after which a client reads in order to begin at one end of a partition, or at a time in
// Unix milliseconds. For a time it also returns that of the first record, or -1 if there is none. It returns 0 if the cluster does not answer.
func (c *conn) locate(ctx context.Context, p partition, when int64) (after wire.Commit, millis int64) {
	if when == latest {
		if after = c.head(ctx, p.group); after != 0 {
			c.door.ends[p.group].Store(uint64(after))
		}
		return after, -1
	}
	f, ok := c.search(ctx, p, wire.Place{}, wire.Fetch{Onward: true, Since: min(max(0, when), math.MaxInt64/1_000_000) * 1e6})
	if !ok {
		return 0, -1
	}
	after, millis = max(f.place.After, 1), -1
	switch {
	case when == earliest:
		// Some clients take any offset below this one for lost, so it is not above one from which a reader can go on.
		groups := c.call(ctx, p.group, c.about(p.source, wire.KafkaResume, wire.KafkaItem{Share: p.share}))
		if groups.Result != wire.OK {
			return 0, -1
		}
		for _, bound := range []wire.Commit{f.floor, groups.Items[0].Bound} {
			if bound != 0 {
				after = min(after, bound)
			}
		}
	case f.record:
		millis = f.time / 1e6
	case !f.atEnd:
		millis = when
	}
	c.door.starts.list(c.reader(p), f.place.At(after))
	return after, millis
}

// lowerForSarama makes the earliest offset 0 for a member. One that has sought below that offset goes to the end, without a fetch.
func (c *conn) lowerForSarama(ctx context.Context, p partition, found *kmsg.ListOffsetsResponseTopicPartition) {
	switch a := c.call(ctx, p.group, c.about(p.source, wire.KafkaRecognize, wire.KafkaItem{Share: p.share})); {
	case a.Result == wire.RetryLater:
		found.Offset, found.ErrorCode = -1, kafka.LeaderNotAvailable
	case a.Result == wire.OK && isReader(a.Items[0].Result):
		found.Offset = 0
	}
}

func (c *conn) listOffsets(ctx context.Context, m *kmsg.ListOffsetsRequest) *kmsg.ListOffsetsResponse {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	r := &kmsg.ListOffsetsResponse{Topics: make([]kmsg.ListOffsetsResponseTopic, len(m.Topics))}
	var searches []func()
	for i, t := range m.Topics {
		r.Topics[i] = kmsg.ListOffsetsResponseTopic{Topic: t.Topic, Partitions: make([]kmsg.ListOffsetsResponseTopicPartition, len(t.Partitions))}
		for j, asked := range t.Partitions {
			p, code := c.partitionToRead(t.Topic, asked.Partition)
			if code == 0 && asked.Timestamp < earliest {
				code = kafka.UnsupportedVersion
			}
			found := &r.Topics[i].Partitions[j]
			*found = kmsg.ListOffsetsResponseTopicPartition{Partition: asked.Partition, ErrorCode: code, Timestamp: -1, Offset: -1, LeaderEpoch: -1}
			if code != 0 {
				continue
			}
			searches = append(searches, func() {
				if after, millis := c.locate(ctx, p, asked.Timestamp); after == 0 {
					found.ErrorCode = kafka.LeaderNotAvailable
				} else if asked.Timestamp < 0 || millis >= 0 {
					found.Offset, found.Timestamp = kafka.Offset(after), millis
				}
				if found.ErrorCode == 0 && asked.Timestamp == earliest && c.sarama {
					c.lowerForSarama(ctx, p, found)
				}
			})
		}
	}
	each(searches, func(search func()) { search() })
	if c.isKafkaGo(m) {
		c.lowerForKafkaGo(m, r)
	}
	return r
}

// A reader is one credential in one partition. Its client id may vary: Spark asks for offsets under one, and fetches under others.
type reader struct {
	credential string
	partition
}

func (c *conn) reader(p partition) reader { return reader{c.identity.Name, p} }

// starts remembers the last place that each reader was given to start from. An offset does not say which losses its
// reader has accepted. So without this, one that begins at the oldest record would be stopped by every gap among older records.
// Only clients that keep their own offsets need it, and one that is forgotten is just told of its loss again.
type starts struct {
	mu       sync.Mutex
	byReader map[reader]start
}

type start struct {
	wire.Place
	told wire.Commit // where it stood when it was told of a loss, until it reads on from elsewhere; or 0
}

func (ss *starts) change(r reader, change func(*start)) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.byReader == nil || len(ss.byReader) > maxStreams { // a reader that is forgotten may be told of a loss again
		ss.byReader = map[reader]start{}
	}
	s := ss.byReader[r]
	change(&s)
	ss.byReader[r] = s
}

func (ss *starts) list(r reader, place wire.Place) { ss.change(r, func(s *start) { s.Place = place }) }

func (ss *starts) tellOfLoss(r reader, after wire.Commit) {
	ss.change(r, func(s *start) { *s = start{told: after} })
}

func (ss *starts) passLoss(r reader) { ss.change(r, func(s *start) { s.told = 0 }) }

// insists reports whether a reader that was told of a loss may have found its offset within the partition, and so tries it again.
func (ss *starts) insists(r reader, after wire.Commit) (insists bool) {
	ss.change(r, func(s *start) { insists = s.After != 0 && s.told == after })
	return insists
}

// resume returns the place for a reader that asks for the records after a number, given what the log says of that.
// A consumer group accepts a loss only once it has been told, since some clients ask for the oldest offset whenever they start.
// If the reader is going on after being told, resume also returns where it stood then.
func (ss *starts) resume(r reader, after wire.Commit, known wire.KafkaPlace) (place wire.Place, told wire.Commit) {
	ss.change(r, func(s *start) {
		listed := s.After == after && (known.Result != wire.OK || s.told != 0)
		if place = known.Place; listed {
			place = s.Place
		}
		if listed || after > s.told {
			told, s.told = s.told, 0
		}
	})
	return place, told
}
