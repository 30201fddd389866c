package kafkadoor

import (
	"context"
	"slices"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Of the log from before a split, a native reader gets each gateway's records from the group that has the gateway now, and Kafka
// gets all from the parent. So after such a reader a consumer group goes on at the lowest of the positions in those groups.

const unreadInChild = "another reader has left records from before a split unread, which Kafka can no longer serve; " +
	"let it catch up first, with: harrowgate consume PREFIX --name POSITION --share I/N"

// takeBack does that for the shares to which the log has answered wire.Conflict. If it fails, it refuses the claim's offsets and reports false.
func (c *conn) takeBack(ctx context.Context, cl *claim, shares []uint16) bool {
	layout, m := c.door.groups.Now(), cl.request
	m.Op, m.Take, m.Serial, m.Items = wire.KafkaTakeBack, false, uint64(len(layout.Set)), nil
	for _, share := range shares {
		m.Items = append(m.Items, wire.KafkaItem{Share: share, Through: lastCommit})
	}
	for group := range layout.Set {
		split := layout.Map.SplitOf(group)
		for split != nil && split.Parent != cl.group {
			split = layout.Map.SplitOf(split.Parent)
		}
		if split == nil {
			continue // it does not descend from the claim's group
		}
		a := c.call(ctx, group, &wire.KafkaRequest{Op: wire.KafkaPositions, Shares: m.Shares, Name: m.Name, Prefix: m.Prefix})
		if a.Result == wire.RetryLater {
			return c.answered(cl, a.Result)
		}
		for i, item := range m.Items {
			if a.Result != wire.OK {
				m.Items[i].Through = 0 // nothing has been read there under this name
			} else if position := a.Items[item.Share].Bound; position < split.At {
				m.Items[i].Through = min(item.Through, position)
			}
		}
	}
	result := c.call(ctx, cl.group, &m).Result
	if result == wire.Truncated {
		c.refuseClaim(cl, unreadInChild)
		refuseAll(cl.offsets, kafka.PolicyViolation)
		return false
	}
	return c.answered(cl, result)
}

// callClaim sends a claim's request, after any takeBack that its offsets need. It returns nil if they have been refused.
func (c *conn) callClaim(ctx context.Context, cl *claim) *wire.KafkaAnswer {
	for {
		a := c.call(ctx, cl.group, &cl.request)
		if !c.answered(cl, a.Result) {
			return nil
		}
		if cl.request.Op == wire.KafkaOffsets {
			c.door.noteEarlier(cl.key, groupPosition{cl.group, cl.request.Name}, uint64(a.Items[0].Bound))
		}
		var overtaken []uint16
		for i, o := range cl.offsets {
			if cl.request.Op == wire.KafkaOffsets {
				i = int(o.share)
			}
			if a.Items[i].Result == wire.Conflict {
				overtaken = append(overtaken, o.share)
			}
		}
		if cl.request.Take = false; len(overtaken) == 0 {
			return a
		} else if !c.takeBack(ctx, cl, slices.Compact(overtaken)) {
			return nil
		}
	}
}
