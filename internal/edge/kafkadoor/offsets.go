package kafkadoor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An offset is one partition of a request about a consumer group's offsets. It points into the response.
type offset struct {
	partition
	value *int64
	code  *kafka.Code
}

// A claim is what a request asks of one source, on behalf of a consumer group's coordinator.
type claim struct {
	source
	key     kafkagroups.Key
	request wire.KafkaRequest
	offsets []offset // by share
}

func refuseAll(offsets []offset, code kafka.Code) {
	for _, o := range offsets {
		*o.code = code
	}
}

// claim runs one operation for each source of some offsets, if the coordinator and then admit allow it. It also makes
// the consumer group's position in the cluster's other groups, so that all hold its records from now on.
func (c *conn) claim(ctx context.Context, group string, op wire.KafkaOp, offsets []offset, admit func(time.Duration, kafkagroups.Key) kafka.Code, run func(*claim)) kafka.Code {
	var claims []*claim
	lists := bySource(offsets)
	code := c.coordinate(group, func(now time.Duration, key kafkagroups.Key) kafka.Code {
		code, seen := admit(now, key), map[source]bool{}
		add := func(s source, op wire.KafkaOp, offsets []offset) {
			if code == 0 && !seen[s] {
				next := &claim{source: s, key: key, offsets: offsets}
				next.request, code = c.door.coordinator.Request(now, key, op, s.topic, s.group)
				seen[s], claims = true, append(claims, next)
			}
		}
		for _, list := range lists {
			add(list[0].source, op, list)
		}
		for _, list := range lists {
			for other := range c.door.groups.Now().Set {
				add(source{list[0].topic, other}, wire.KafkaOffsets, nil)
			}
		}
		return code
	})
	if code != 0 {
		refuseAll(offsets, code)
		return code
	}
	each(claims, func(cl *claim) {
		if len(cl.offsets) > 0 {
			run(cl)
		} else if cl.request.Take {
			c.answered(cl, c.try(ctx, cl.group, &cl.request).Result)
		}
	})
	return 0
}

var claimRefusals = map[wire.Result]string{
	wire.Forbidden: "that position is another credential's",
	wire.Conflict:  "that position has another prefix or number of shares than the topic; delete it with: harrowgate consumers delete",
	wire.Refused:   "the credential or the cluster has as many positions as it may",
}

func (c *conn) refuseClaim(cl *claim, reason string) {
	c.warn("refused a Kafka consumer group", "position", cl.request.Name, "reason", reason)
	c.refused(cl.topic.Name, "the consumer group "+cl.key.Group+": "+reason)
}

// answered tells the coordinator the result of a claim. If that is a refusal, it refuses the claim's offsets and reports false.
func (c *conn) answered(cl *claim, result wire.Result) bool {
	if reason, final := claimRefusals[result]; final {
		c.refuseClaim(cl, reason)
	}
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	code := c.door.coordinator.Answered(cl.key, &cl.request, cl.group, result)
	refuseAll(cl.offsets, code)
	return code == 0
}

// committed answers OffsetFetch. A partition that it names always gets an offset or an error, since a client without either jumps to the end.
func (c *conn) committed(ctx context.Context, m *kmsg.OffsetFetchRequest) *kmsg.OffsetFetchResponse {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r := new(kmsg.OffsetFetchResponse)
	if m.Topics == nil && m.Version >= 2 {
		m.Topics, r.ErrorCode = c.topicsOf(ctx, m.Group)
	}
	var offsets []offset
	for _, t := range m.Topics {
		out := make([]kmsg.OffsetFetchResponseTopicPartition, len(t.Partitions))
		r.Topics = append(r.Topics, kmsg.OffsetFetchResponseTopic{Topic: t.Topic, Partitions: out})
		for i, number := range t.Partitions {
			p, code := c.partition(t.Topic, number)
			if out[i] = (kmsg.OffsetFetchResponseTopicPartition{Partition: number, Offset: -1, LeaderEpoch: -1, Metadata: new(""), ErrorCode: code}); code == 0 {
				offsets = append(offsets, offset{p, &out[i].Offset, &out[i].ErrorCode})
			}
		}
	}
	r.ErrorCode = cmp.Or(c.claim(ctx, m.Group, wire.KafkaOffsets, offsets, c.visit, func(cl *claim) {
		cl.request.Client = c.client
		if a := c.callClaim(ctx, cl); a != nil {
			for _, o := range cl.offsets {
				*o.value = kafka.Offset(a.Items[o.share].After)
			}
		}
	}), r.ErrorCode)
	for _, o := range offsets {
		r.ErrorCode = cmp.Or(r.ErrorCode, *o.code)
	}
	return r
}

// topicsOf lists the partitions in which a consumer group has offsets. It makes no position.
func (c *conn) topicsOf(ctx context.Context, group string) (topics []kmsg.OffsetFetchRequestTopic, _ kafka.Code) {
	for _, t := range c.topics() {
		topic := kmsg.OffsetFetchRequestTopic{Topic: t.Name}
		for index := range c.door.groups.Now().Set {
			a := c.call(ctx, index, &wire.KafkaRequest{Op: wire.KafkaOffsets, Shares: t.Shares, Name: kafka.PositionName(group, t.Name), Prefix: t.Prefix})
			if a.Result == wire.RetryLater {
				return nil, kafka.CoordinatorLoadInProgress
			}
			for share := range a.Items {
				topic.Partitions = append(topic.Partitions, int32(index*int(t.Shares)+share))
			}
		}
		if len(topic.Partitions) > 0 {
			topics = append(topics, topic)
		}
	}
	return topics, 0
}

func (c *conn) commit(ctx context.Context, m *kmsg.OffsetCommitRequest) *kmsg.OffsetCommitResponse {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, seen := new(kmsg.OffsetCommitResponse), map[partition]bool{}
	var offsets []offset
	for _, t := range m.Topics {
		out := make([]kmsg.OffsetCommitResponseTopicPartition, len(t.Partitions))
		r.Topics = append(r.Topics, kmsg.OffsetCommitResponseTopic{Topic: t.Topic, Partitions: out})
		for i, given := range t.Partitions {
			p, code := c.partition(t.Topic, given.Partition)
			if code == 0 && (seen[p] || given.Offset < earliest) {
				code = kafka.InvalidRequest
			}
			if out[i].Partition, out[i].ErrorCode = given.Partition, code; code == 0 {
				seen[p], offsets = true, append(offsets, offset{p, &given.Offset, &out[i].ErrorCode})
			}
		}
	}
	c.claim(ctx, m.Group, wire.KafkaCommit, offsets, func(now time.Duration, key kafkagroups.Key) kafka.Code {
		return c.door.coordinator.MayCommit(now, key, m.MemberID, m.Generation)
	}, func(cl *claim) {
		if m.Generation >= 0 { // a client that is no member may keep its own offsets, and commit only for others to see
			cl.request.Client = c.client
		}
		c.store(ctx, cl)
	})
	return r
}

// store commits a claim's offsets. The log refuses one that passes numbers which nobody has fetched. If the
// partition has no record among those, store has them noted as fetched, and commits again.
func (c *conn) store(ctx context.Context, cl *claim) {
	oldest := map[uint16]bool{}
	for _, o := range cl.offsets {
		oldest[o.share] = *o.value == earliest
	}
	each(cl.offsets, func(o offset) {
		if *o.value < 0 { // some clients reset an offset by committing the name of one end
			after, _ := c.locate(ctx, o.partition, *o.value)
			if *o.value = kafka.Offset(after); after == 0 {
				*o.code = kafka.CoordinatorLoadInProgress
			}
		}
		if *o.code == 0 {
			*o.code = c.fitSpliced(ctx, cl, o)
		}
	})
	for {
		if cl.offsets = slices.DeleteFunc(cl.offsets, func(o offset) bool { return *o.code != 0 }); len(cl.offsets) == 0 {
			return
		}
		cl.request.Items = nil
		for _, o := range cl.offsets {
			cl.request.Items = append(cl.request.Items, wire.KafkaItem{Share: o.share, Through: kafka.After(*o.value), Lost: oldest[o.share]})
		}
		a := c.callClaim(ctx, cl)
		if a == nil {
			return
		}
		c.moveStragglers(ctx, cl.source, a.Items[len(cl.offsets):])
		gaps := map[uint16]wire.KafkaPlace{}
		for i, o := range cl.offsets {
			if a.Items[i].Result == wire.Gap {
				gaps[o.share] = a.Items[i]
			} else if a.Items[i].Result != wire.OK {
				*o.code = kafka.OffsetOutOfRange
			}
		}
		cl.offsets = slices.DeleteFunc(cl.offsets, func(o offset) bool { return gaps[o.share].Result == 0 })
		each(cl.offsets, func(o offset) { *o.code = c.passGap(ctx, cl, o, gaps[o.share]) })
	}
}

func (c *conn) passGap(ctx context.Context, cl *claim, o offset, gap wire.KafkaPlace) kafka.Code {
	switch record, noted := c.bridge(ctx, o.partition, gap.Place, gap.Bound); {
	case record != 0:
		c.door.refusedCommits.Add(1)
		c.warn("refused a Kafka commit that passes a record which nobody has fetched", "position", cl.request.Name,
			"partition", o.group*int(o.topic.Shares)+int(o.share), "offset", *o.value, "record", record)
		return kafka.PolicyViolation
	case !noted:
		return kafka.CoordinatorLoadInProgress
	}
	return 0
}

// bridge has the log note a stretch as fetched, or the first part of a long one. If a record remains there, it returns that instead.
func (c *conn) bridge(ctx context.Context, p partition, from wire.Place, through wire.Commit) (record wire.Commit, noted bool) {
	f, ok := c.search(ctx, p, from, wire.Fetch{Onward: true, Until: through})
	if ok && f.record && f.place.After < through {
		return f.place.After + 1, false
	}
	return 0, ok && c.call(ctx, p.group, c.about(p.source, wire.KafkaFetched, f.empty(p.share, from.After, through))).Result == wire.OK
}

// empty returns the part of a stretch in which a search has found no record.
func (f finding) empty(share uint16, after, through wire.Commit) wire.KafkaItem {
	return wire.KafkaItem{Share: share, View: f.place.View, After: after, Through: max(after, min(f.place.After, through)), Lost: f.lost}
}

// moveStragglers takes the positions of partitions without records past the records that their group has committed in others.
// Otherwise a group that stopped now would seem to be behind, and to lose those records to a retention limit.
// If it fails, the partitions' next fetches do the same.
func (c *conn) moveStragglers(ctx context.Context, s source, shares []wire.KafkaPlace) {
	ctx, cancel := context.WithTimeout(ctx, fetchGrace)
	defer cancel()
	var items []*wire.KafkaItem
	for share, gap := range shares {
		if gap.Result == wire.Gap {
			items = append(items, &wire.KafkaItem{Share: uint16(share)})
		}
	}
	each(items, func(item *wire.KafkaItem) {
		gap := shares[item.Share]
		if f, ok := c.search(ctx, partition{s, item.Share}, gap.Place, wire.Fetch{Until: gap.Bound, AtLeast: gap.Bound}); ok {
			*item = f.empty(item.Share, gap.After, gap.Bound)
		}
	})
	m := c.about(s, wire.KafkaFetched)
	for _, item := range items {
		if item.Through > item.After {
			m.Items = append(m.Items, *item)
		}
	}
	if len(m.Items) > 0 {
		c.try(ctx, s.group, m)
	}
}
