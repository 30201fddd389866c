package kafkadoor

import (
	"cmp"
	"context"
	"math"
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
		m, r := s.readOne(ctx, within)
		lost = lost || m.Released
		switch {
		case m.Result == wire.Invalid && !m.Foreign && within.Until != 0: // the log has skipped that number
			within.Until = 0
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

// readOne returns one answer, and the numbers of its first record.
func (s *stream) readOne(ctx context.Context, m wire.Fetch) (d wire.Delivery, r wire.Record) {
	for {
		s.mu.Lock()
		if a := s.next(); a != nil {
			if d, s.asking = a.Delivery, false; a.Count > 0 {
				if _, err := r.NextStamped(s.unread[0]); err != nil {
					d.Result = wire.RetryLater
				}
			}
			s.taken()
		} else if !s.asking {
			s.ask(m)
		}
		s.mu.Unlock()
		if d.Result != 0 {
			return d, wire.Record{Commit: r.Commit, Time: r.Time}
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return wire.Delivery{Result: wire.RetryLater}, r
		}
	}
}

// locate returns the offset from which a client reads in order to begin at one end of a partition, or at a time in Unix
// milliseconds. For a time it also returns that of the first record, or -1 if there is none. It reports false if the cluster does not answer.
func (c *conn) locate(ctx context.Context, p partition, when int64) (offset, millis int64, ok bool) {
	if when == latest {
		head := c.head(ctx, p.group)
		if head != 0 {
			c.door.ends[p.group].Store(uint64(head))
		}
		return kafka.Offset(head), -1, head != 0
	}
	f, ok := c.search(ctx, p, wire.Place{}, wire.Fetch{Onward: true, Since: min(max(0, when), math.MaxInt64/1_000_000) * 1e6})
	if !ok {
		return 0, -1, false
	}
	offset, millis = kafka.Offset(max(f.place.After, 1)), -1
	switch {
	case when == earliest:
		// Some clients take any offset below this one for lost, so it is not above one from which a reader can go on.
		// Sarama would skip to the end without a fetch, so it always gets 0.
		groups := c.call(ctx, p.group, c.about(p.source, wire.KafkaResume, wire.KafkaItem{Share: p.share}))
		if groups.Result != wire.OK {
			return 0, -1, false
		}
		bound := groups.Items[0].Bound
		if offset = min(offset, kafka.Offset(min(bound, cmp.Or(f.floor, bound)))); bound == 0 || c.software == sarama {
			offset = 0 // a read from the group's own offset must still be told of its loss, and no group has this one
		}
	case f.record:
		millis = f.time / 1e6
	case !f.atEnd:
		millis = when
	}
	c.door.starts.list(c.reader(p), when, listing{offset, f.place.At(kafka.After(offset)), time.Now()})
	return offset, millis, true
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
			c.door.starts.noteAsked(c.reader(p))
			if offset, resets := c.reset(p, asked.Timestamp); resets {
				found.Offset = offset
				continue
			}
			searches = append(searches, func() {
				if offset, millis, ok := c.locate(ctx, p, asked.Timestamp); !ok {
					found.ErrorCode = kafka.LeaderNotAvailable
				} else if asked.Timestamp < 0 || millis >= 0 {
					found.Offset, found.Timestamp = offset, millis
				}
			})
		}
	}
	each(searches, func(search func()) { search() })
	return r
}
