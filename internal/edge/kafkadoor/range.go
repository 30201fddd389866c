package kafkadoor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file decides when a fetch's offset is out of range, and what follows.
//
// A fetch names no consumer group, so every client that meets a loss gets that error. Most then reset their offset to one end of the
// partition, and would skip or repeat records. So the reset leads back to where the client stood, and its next fetch passes over the loss.

// A doubt is why an offset may be out of range.
type doubt uint8

const (
	_            doubt = iota
	beyondLog          // it is above all that a stream's answer knew of the log
	overLoss           // records after it are gone
	otherHistory       // it is of a lost history, and the client would drop a record that this one has below it
)

// resetWithin is how long after a refusal a question for one end is taken for the client's reset.
// The Java client resets at its program's next poll, which by default must come within 5 minutes.
const resetWithin = 10 * time.Minute

// A refusal is the last time that a connection was told of a loss in one partition.
type refusal struct {
	connection uint64
	at         time.Time
	after      wire.Commit // where the client stood, or the last number that its history shares with this one
	place      wire.Place  // from which to read for that
	// hangsUp says that the fetch was like kafka-go's. That asks for the earliest offset, cannot read the answer, and connects again.
	hangsUp bool

	resetting bool  // the client has not fetched since
	end       int64 // the first end that it has asked for since, or 0
	asked     bool  // for any offset, on this connection
}

// A passage is the last time that a connection passed over losses in one partition. It is not told of those again, since its client may
// have to repeat the fetch: KafkaJS drops a whole response, and Sarama all its partitions, for an error in any one.
type passage struct{ after, accepted wire.Commit }

// settleDoubts refuses the parts that are out of range. It reports whether a part has passed over a loss, and reads on.
// Any other with a doubt gets no records, and its client asks again.
func (f *fetch) settleDoubts(ctx context.Context) (readOn bool) {
	doubted := f.doubted
	f.doubted = nil
	each(bySource(doubted), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		// The answer's replica and its barrier may both have been behind a record that the client has had.
		head := sync.OnceValue(func() wire.Commit { return f.head(ctx, parts[0].group) })
		var told, untold []*part
		for _, p := range parts {
			switch r, passed := f.refusals[p.partition], f.passages[p.partition]; {
			case p.doubt == overLoss && passed.after <= p.after && p.stream.place.Accepted < passed.accepted && !p.repassed:
				p.stream.place.Accepted, p.done, p.repassed = passed.accepted, false, true
			case p.doubt == overLoss && r != nil && p.after <= r.after:
				told = append(told, p)
			case p.doubt != beyondLog:
				untold = append(untold, p)
			case head() != 0 && head() < p.after:
				p.out.ErrorCode = kafka.OffsetOutOfRange
			}
		}
		f.refuse(ctx, f.passLosses(ctx, told))
		f.refuse(ctx, untold)
	})
	for _, p := range doubted {
		if p.out.ErrorCode != 0 && p.doubt != beyondLog {
			f.refusals[p.partition] = &refusal{connection: f.id, at: time.Now(), after: p.stood(), place: p.from, hangsUp: f.likeKafkaGo(), resetting: true}
		} else if p.returned {
			f.passages[p.partition], p.returned = passage{p.after, p.pastLoss.Accepted}, false
			delete(f.refusals, p.partition)
		}
		readOn, f.urgent = readOn || !p.done, f.urgent || p.done
	}
	return readOn
}

// stood returns the number through which the client had this history's records before the fetch.
func (p *part) stood() wire.Commit { return min(p.after, p.from.After) }

// refuse gives the error to parts of one source, once the log has noted that. A group in format 5 notes nothing.
func (f *fetch) refuse(ctx context.Context, parts []*part) {
	if len(parts) == 0 {
		return
	}
	m := f.about(parts[0].source, wire.KafkaRefused)
	for _, p := range parts {
		m.Items = append(m.Items, wire.KafkaItem{Share: p.share, After: p.stood()})
	}
	if f.call(ctx, parts[0].group, m).Result != wire.RetryLater {
		for _, p := range parts {
			p.out.ErrorCode = kafka.OffsetOutOfRange
		}
	}
}

// passLosses takes parts of one source that have been told of their loss. Those read on whose client has reset its offset since.
// It returns the others, whose client may have dropped the error unseen, as librdkafka does at a pause.
func (f *fetch) passLosses(ctx context.Context, parts []*part) (others []*part) {
	if len(parts) == 0 {
		return nil
	}
	m := f.about(parts[0].source, wire.KafkaReturned)
	for _, p := range parts {
		item := wire.KafkaItem{Share: p.share}
		if f.door.starts.of(f.reader(p.partition)).askedAt.After(f.refusals[p.partition].at) {
			item.Marks = wire.KafkaReset
		}
		m.Items = append(m.Items, item)
	}
	a := f.call(ctx, parts[0].group, m)
	if a.Result == wire.RetryLater {
		return nil
	}
	for i, p := range parts {
		if m.Items[i].Marks != 0 || a.Result == wire.OK && a.Items[i].Result == wire.OK {
			p.stream.place, p.done, p.returned = p.pastLoss, false, true
		}
	}
	return slices.DeleteFunc(parts, func(p *part) bool { return !p.done })
}

// reset reports whether a question for an offset is the client's answer to a refusal, and returns the offset at which it stood.
// Only the first end that it asks for counts: kafka-go and Spark ask for both, and go on if their offset is between them.
// Sarama never resets at a refusal. It asks whenever it takes up a partition, perhaps after another member has read on.
func (c *conn) reset(p partition, when int64) (offset int64, _ bool) {
	r := c.refusals[p]
	if r == nil || !r.resetting || time.Since(r.at) > resetWithin {
		return 0, false
	}
	if r.asked = true; when >= 0 || c.software == sarama {
		return 0, false
	}
	if r.end = cmp.Or(r.end, when); r.hangsUp && r.end == earliest {
		c.door.starts.leave(c.reader(p), *r)
	}
	return kafka.Offset(r.after), r.end == when
}

func (f *fetch) likeKafkaGo() bool { return f.request.Version == kafkaGoFetch && len(f.parts) == 1 }

// inheritRefusal lets a new connection stand for one that has reset its offset, and could not go on.
func (f *fetch) inheritRefusal() {
	if !f.likeKafkaGo() || f.fetches > 0 {
		return
	}
	p := f.parts[0]
	if r := f.door.starts.inherit(f.reader(p.partition), p.after); r != nil && time.Since(r.at) <= resetWithin {
		f.id, f.refusals[p.partition] = r.connection, r
	}
}

// endReset follows a fetch of a partition.
func (c *conn) endReset(p partition) {
	if r := c.refusals[p]; r != nil {
		r.resetting = false
	}
}

// startOf returns the place from which to read for a part, given what the log says of its offset.
func (f *fetch) startOf(p *part, known wire.KafkaPlace) wire.Place {
	listed, r := f.door.starts.of(f.reader(p.partition)).find(p.offset), f.refusals[p.partition]
	switch {
	case listed.at.IsZero() || known.Result == wire.OK && p.offset != 0: // the client may have that offset from its group
		return known.Place
	case r != nil && r.resetting && !r.asked && listed.at.After(r.at) && p.after < r.after:
		// franz-go resets on another connection, by default to a minute before its last record.
		p.after = r.after
		return r.place
	}
	return listed.place
}
