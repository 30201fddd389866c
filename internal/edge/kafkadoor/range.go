package kafkadoor

import (
	"context"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file decides when a fetch's offset is out of range. Most clients answer that error by skipping to the end of the
// partition. So it is never given on a guess, and at a loss never to a client that may read for a consumer group.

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
			standing := func() wire.KafkaPlace {
				if a := recognized(); a.Result != wire.OK {
					return wire.KafkaPlace{Result: a.Result}
				}
				return recognized().Items[i]
			}
			p.out.ErrorCode = f.settle(p, head, standing)
		}
	})
	if slices.ContainsFunc(doubted, func(p *part) bool { return p.doubt == otherHistory && p.out.ErrorCode != kafka.OffsetOutOfRange }) {
		pause(ctx, troubleWait) // or the client would ask again at once
	}
	for _, p := range doubted {
		readOn, f.urgent = readOn || !p.done, f.urgent || p.done
		if p.out.ErrorCode != 0 && p.doubt != beyondLog {
			f.report(p)
		}
		if p.out.ErrorCode == kafka.LossNotice && f.mayDropRecordsAtErrors() {
			p.out.ErrorCode = 0 // it asks again after the empty answer
		}
	}
	return readOn
}

// settle returns the code for one doubt. head gives the number of a barrier that is sent now, or 0 if none passes.
// standing gives the part's answer to wire.KafkaRecognize.
func (f *fetch) settle(p *part, head func() wire.Commit, standing func() wire.KafkaPlace) kafka.Code {
	if p.doubt == beyondLog {
		// The answer's replica and its barrier may both have been behind a record that the client has had.
		if head() != 0 && head() < p.after {
			return kafka.OffsetOutOfRange
		}
		return 0
	}
	switch standing := standing(); {
	case standing.Result == wire.RetryLater:
		return 0
	case p.doubt == overLoss:
		return f.settleLoss(p, standing)
	case isReader(standing.Result) && time.Since(f.astray[p.partition]) <= rejoinTime:
		return 0
	case standing.After == p.after:
		return f.settleFetched(p, standing.Place)
	case standing.Result == wire.NotFound:
		return kafka.OffsetOutOfRange
	}
	return kafka.LossNotice // for as long as it asks, since it would pass a record that the cluster has
}

// settleFetched is for an offset among a salvaged disk's last entries, which the client's credential has fetched from this log.
// Another client of that credential may have it from the lost history, so each is told once before it reads on.
func (f *fetch) settleFetched(p *part, place wire.Place) kafka.Code {
	to := f.addressee(p.partition)
	if !f.door.notices.wasGivenAt(to, p.after) {
		f.door.notices.give(to, notice{after: p.after})
		return kafka.LossNotice
	}
	p.stream.release()
	p.stream.place, p.from, p.done = place, place, false
	return 0
}

// isReader reports whether a result of wire.KafkaRecognize says that the client's id is known to read for a group.
func isReader(standing wire.Result) bool { return standing == wire.OK || standing == wire.Gap }

// settleLoss tells a client of a loss, or has its part read on beyond it.
func (f *fetch) settleLoss(p *part, standing wire.KafkaPlace) kafka.Code {
	s, to := p.stream, f.addressee(p.partition)
	if standing.Result == wire.OK || standing.Result != wire.NotFound && p.fromStart {
		s.place, p.done = p.pastLoss, false
		return 0
	}
	insists := f.door.starts.insists(to.reader, p.after)
	if standing.Result == wire.NotFound && !insists {
		f.door.starts.tellOfLoss(to.reader, p.after)
		return kafka.OffsetOutOfRange
	}
	// The read stops again if there has been a loss since the notice.
	if accepted := f.door.notices.accepted(to, p.after); accepted > max(s.place.Accepted, s.place.After) {
		f.door.starts.passLoss(to.reader)
		if s.place.Accepted, p.done = accepted, false; standing.Bound > s.place.After {
			s.replayUntil = standing.Bound
		}
		return 0
	}
	if !insists {
		f.door.starts.tellOfLoss(to.reader, p.after)
	}
	f.door.notices.give(to, notice{after: p.after, accepted: max(p.pastLoss.Accepted, p.pastLoss.After)})
	return kafka.LossNotice
}

// report tells the operator of a part's error, which the client's program may never see.
func (f *fetch) report(p *part) {
	reason := "records after its offset are gone"
	if p.doubt == otherHistory {
		reason = "its offset is of a lost history"
	} else if p.out.ErrorCode == kafka.LossNotice {
		f.noticed[p.partition] = p.after
	}
	f.door.losses.Add(1)
	f.warn("told a Kafka client of a loss", "reason", reason, "topic", p.topic.Name, "partition", p.out.Partition, "offset", kafka.Offset(p.after))
}
