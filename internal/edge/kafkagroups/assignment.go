package kafkagroups

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A client reads none of its partitions until it has the offsets of all. So while one of the cluster's groups
// is down, the coordinator takes that group's partitions out of the assignments. It rebalances when the group is back.

// An Outage says which of the cluster's groups the edge does not reach.
type Outage struct {
	Down uint64 // a bit for each group
	// GroupOf returns the bit of a partition's group, or 0 if there is no such topic.
	GroupOf func(topic string, partition int32) uint64
}

// SetOutage says what is down from now on.
func (c *Coordinator) SetOutage(now time.Duration, o Outage) {
	c.outage = o
	for _, key := range c.Keys() {
		if g := c.groups[key]; g.state == stable && g.withheld&^o.Down|g.assigned&g.awaited&o.Down != 0 {
			g.rebalance(now)
		}
	}
}

// withhold completes the leader's assignments. Kafka Streams repeats its partitions in data of its own, and fails if the two differ.
func (g *group) withhold(o Outage) {
	g.assigned, g.withheld, g.awaited = 0, 0, 0
	for _, m := range g.members {
		var a kmsg.ConsumerMemberAssignment
		if g.protocolType != "consumer" || g.protocol == "stream" || o.GroupOf == nil || a.ReadFrom(m.assignment) != nil {
			continue
		}
		var withheld uint64
		for i, t := range a.Topics {
			a.Topics[i].Partitions = slices.DeleteFunc(t.Partitions, func(partition int32) bool {
				bit := o.GroupOf(t.Topic, partition)
				g.assigned, withheld = g.assigned|bit&^o.Down, withheld|bit&o.Down
				return bit&o.Down != 0
			})
		}
		if withheld != 0 {
			a.Topics = slices.DeleteFunc(a.Topics, func(t kmsg.ConsumerMemberAssignmentTopic) bool { return len(t.Partitions) == 0 })
			g.withheld, m.assignment = g.withheld|withheld, a.AppendTo(nil)
		}
	}
}
