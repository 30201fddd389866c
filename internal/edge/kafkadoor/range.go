package kafkadoor

import (
	"context"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file decides when a fetch's offset is out of range. Most clients answer that error by skipping to the end
// of the partition, so it is never given on a guess, and never to a reader that follows its consumer group's offsets.

// A doubt is why an offset may be out of range.
type doubt uint8

const (
	_            doubt = iota
	beyondLog          // it is above all that a stream's answer knew of the log
	overLoss           // records after it are gone
	otherHistory       // it is of a lost history, and the client would drop a record that this one has below it
)

// rejoinTime is how long a group's reader is given to notice that a restore has ended its membership.
// It then reads its offsets again. Clients send a heartbeat every 3 s by default.
const rejoinTime = 10 * time.Second

// settleDoubts refuses the parts that are out of range. It reports whether a part has passed over a loss, and reads on.
// Any other with a doubt gets no records, and its client asks again.
func (f *fetch) settleDoubts(ctx context.Context) (readOn bool) {
	doubted := f.doubted
	f.doubted = nil
	for _, p := range f.parts {
		if p.records > 0 {
			delete(f.astray, p.partition)
		} else if p.doubt == otherHistory && f.astray[p.partition].IsZero() {
			f.astray[p.partition] = time.Now()
		}
	}
	each(bySource(doubted), func(parts []*part) {
		ctx, cancel := context.WithTimeout(ctx, fetchGrace)
		defer cancel()
		m := f.about(parts[0].source, wire.KafkaRecognize)
		for _, p := range parts {
			m.Items = append(m.Items, wire.KafkaItem{Share: p.share, After: p.after})
		}
		head := sync.OnceValue(func() wire.Commit { return f.head(ctx, parts[0].group) })
		recognized := sync.OnceValue(func() *wire.KafkaAnswer { return f.call(ctx, parts[0].group, m) })
		for i, p := range parts {
			standing := func() wire.Result {
				if a := recognized(); a.Result != wire.OK {
					return a.Result
				}
				return recognized().Items[i].Result
			}
			if f.outOfRange(p, head, standing) {
				p.out.ErrorCode = kafka.OffsetOutOfRange
			}
		}
	})
	if slices.ContainsFunc(doubted, func(p *part) bool { return p.doubt == otherHistory && p.out.ErrorCode == 0 }) {
		pause(ctx, troubleWait) // or the client would ask again at once
	}
	for _, p := range doubted {
		readOn, f.urgent = readOn || !p.done, f.urgent || p.done
	}
	return readOn
}

// outOfRange settles one doubt. head gives the number of a barrier that is sent now, or 0 if none passes.
// standing gives the part's result of wire.KafkaRecognize.
func (f *fetch) outOfRange(p *part, head func() wire.Commit, standing func() wire.Result) bool {
	switch {
	case p.doubt == beyondLog:
		// The answer's replica and its barrier may both have been behind a record that the client has had.
		return head() != 0 && head() < p.after
	case standing() == wire.RetryLater:
		return false
	case p.doubt == otherHistory:
		return standing() != wire.OK && standing() != wire.Gap || time.Since(f.astray[p.partition]) > rejoinTime
	case standing() == wire.OK:
		p.stream.place, p.done = p.pastLoss, false
		return false
	}
	f.door.starts.tellOfLoss(f.reader(p.partition), p.after)
	return true
}
