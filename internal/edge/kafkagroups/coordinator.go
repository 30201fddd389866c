// Package kafkagroups coordinates Kafka consumer groups at one edge, without I/O.
//
// It runs Kafka's classic protocol: members join, one of them divides the partitions, and all sync. That state
// is only in memory. If the edge dies, the members join anew at another. Their offsets are in the log, as shares of
// named positions, and each coordinator of a group holds those under its own random number. So if two edges
// both take themselves for the coordinator, the log accepts the commits of only one.
//
// A Coordinator is not safe for concurrent use. Its methods take the time on a monotonic clock.
package kafkagroups

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The limits at one edge. One credential may have a quarter of the groups and of the bytes.
const (
	MaxGroups  = 4096
	MaxBytes   = 64 << 20 // of members' subscriptions and assignments
	MaxMembers = 1024     // of one group
	MaxGroupID = 255
	// A session lasts from MinSession to MaxWait, which also bounds each half of a rebalance.
	MinSession = time.Second
	MaxWait    = 30 * time.Minute
	// A group without members is forgotten after this long. Its offsets stay.
	rememberEmpty = 5 * time.Minute
)

// A Key names a consumer group. Each credential has its own, so none can disturb another's members.
type Key struct{ Credential, Group string }

// A Coordinator has the groups of one edge.
type Coordinator struct {
	random func() uint64
	groups map[Key]*group
	total  usage
	outage Outage
	usages map[string]*usage // by credential
}

type usage struct{ groups, bytes int }

// New returns a coordinator without groups.
func New(random func() uint64) *Coordinator {
	return &Coordinator{random: random, groups: map[Key]*group{}, usages: map[string]*usage{}}
}

// open returns a group, which it makes if need be.
func (c *Coordinator) open(now time.Duration, key Key) (*group, kafka.Code) {
	g, own := c.groups[key], cmp.Or(c.usages[key.Credential], new(usage))
	switch {
	case g != nil:
	case key.Group == "" || len(key.Group) > MaxGroupID || !utf8.ValidString(key.Group) || strings.ContainsFunc(key.Group, unicode.IsControl):
		return nil, kafka.InvalidGroupID
	case c.total.groups == MaxGroups || own.groups == MaxGroups/4:
		return nil, kafka.CoordinatorNotAvailable
	default:
		g = &group{own: own, total: &c.total}
		c.renew(g)
		c.groups[key], c.usages[key.Credential] = g, own
		c.total.groups++
		own.groups++
	}
	g.used = now
	return g, 0
}

// renew gives a group a new holder, which has yet to take any position.
func (c *Coordinator) renew(g *group) {
	g.holder, g.taken = c.random()|1<<63, map[part]wire.KafkaTopic{}
}

// Resign forgets a group, and sends its members to look for their coordinator.
func (c *Coordinator) Resign(key Key) {
	g := c.groups[key]
	if g == nil {
		return
	}
	g.removeIf(kafka.NotCoordinator, func(*member) bool { return true })
	delete(c.groups, key)
	c.total.groups--
	if g.own.groups--; g.own.groups == 0 {
		delete(c.usages, key.Credential)
	}
}

// Rebalance has a group's members divide the partitions anew.
func (c *Coordinator) Rebalance(now time.Duration, key Key) {
	if g := c.groups[key]; g != nil && g.state != empty {
		g.rebalance(now)
	}
}

// Keys lists the groups in order.
func (c *Coordinator) Keys() []Key {
	return slices.SortedFunc(maps.Keys(c.groups), func(a, b Key) int {
		return cmp.Or(strings.Compare(a.Credential, b.Credential), strings.Compare(a.Group, b.Group))
	})
}

// Tick ends the sessions and the waits that are over.
func (c *Coordinator) Tick(now time.Duration) {
	for _, key := range c.Keys() {
		g := c.groups[key]
		if g.tick(now); len(g.members) == 0 && now-g.used > rememberEmpty {
			c.Resign(key)
		}
	}
}

// A Client is what a description of a group shows of a member's connection.
type Client struct{ ID, Host string }

// Join calls reply exactly once, now or later. reply must neither block nor call the Coordinator.
func (c *Coordinator) Join(now time.Duration, credential string, from Client, m *kmsg.JoinGroupRequest, reply func(kmsg.Response)) {
	g, code := c.open(now, Key{credential, m.Group})
	if code == 0 {
		code = g.join(now, from, m, reply)
	}
	if code != 0 {
		reply(JoinRefusal(code))
	}
}

// Abandon says that nobody waits for the response to a join any longer. A new member that has had none is removed.
// Without its id it could neither return nor leave, so the others would wait for the end of its session.
func (c *Coordinator) Abandon(now time.Duration, key Key, join *kmsg.JoinGroupRequest) {
	if g := c.groups[key]; g != nil && g.removeIf(kafka.UnknownMemberID, func(m *member) bool { return m.first == join }) {
		g.tick(now)
	}
}

// JoinRefusal returns the response that refuses a join.
func JoinRefusal(code kafka.Code) kmsg.Response {
	return &kmsg.JoinGroupResponse{ErrorCode: code, Generation: -1}
}

// Sync calls reply as Join does.
func (c *Coordinator) Sync(now time.Duration, credential string, m *kmsg.SyncGroupRequest, reply func(kmsg.Response)) {
	g, member, code := c.member(now, Key{credential, m.Group}, m.MemberID, m.Generation)
	if code == 0 {
		code = g.sync(now, member, m, c.outage, reply)
	}
	if code != 0 {
		reply(&kmsg.SyncGroupResponse{ErrorCode: code})
	}
}

// member finds a member of the present generation, and renews its session.
func (c *Coordinator) member(now time.Duration, key Key, id string, generation int32) (*group, *member, kafka.Code) {
	g := c.groups[key]
	m := g.find(id)
	switch {
	case m == nil:
		return nil, nil, kafka.UnknownMemberID
	case generation != g.generation:
		return nil, nil, kafka.IllegalGeneration
	}
	m.heard = now
	return g, m, 0
}

// Heartbeat renews a member's session, and tells it whether it must join again.
func (c *Coordinator) Heartbeat(now time.Duration, key Key, member string, generation int32) kafka.Code {
	g, _, code := c.member(now, key, member, generation)
	if code == 0 && g.state == preparing {
		return kafka.RebalanceInProgress
	}
	return code
}

// Leave removes a member.
func (c *Coordinator) Leave(now time.Duration, key Key, id string) kafka.Code {
	g := c.groups[key]
	if g.find(id) == nil {
		return kafka.UnknownMemberID
	}
	g.removeIf(kafka.UnknownMemberID, func(m *member) bool { return m.id == id })
	g.rebalance(now)
	g.tick(now)
	return 0
}

// MayCommit refuses a commit from anybody but a member of the present generation. A client
// that chooses its own partitions gives a negative generation, and may commit while there is no member.
func (c *Coordinator) MayCommit(now time.Duration, key Key, member string, generation int32) kafka.Code {
	if g := c.groups[key]; generation < 0 && (g == nil || g.state == empty) {
		return 0
	}
	g, _, code := c.member(now, key, member, generation)
	if code == 0 && g.state == completing {
		return kafka.RebalanceInProgress
	}
	return code
}

// A part is a consumer group's position on one topic, in one of the cluster's groups.
type part struct {
	position string
	group    int
}

// Request begins a request about a consumer group's offsets in one of the cluster's groups.
// For a commit it must follow MayCommit at once. The caller passes the result to Answered.
func (c *Coordinator) Request(now time.Duration, key Key, op wire.KafkaOp, topic wire.KafkaTopic, group int) (wire.KafkaRequest, kafka.Code) {
	g, code := c.open(now, key)
	if code != 0 {
		return wire.KafkaRequest{}, code
	}
	g.serial++
	name := kafka.PositionName(key.Group, topic.Name)
	_, taken := g.taken[part{name, group}]
	return wire.KafkaRequest{
		Op: op, Take: !taken, Shares: topic.Shares, Holder: g.holder, Serial: g.serial, Name: name, Prefix: topic.Prefix,
	}, 0
}

// Answered takes the log's result for such a request, and returns what to tell the client.
func (c *Coordinator) Answered(key Key, m *wire.KafkaRequest, group int, result wire.Result) kafka.Code {
	g := c.groups[key]
	current := g != nil && g.holder == m.Holder
	switch result {
	case wire.OK:
		if current {
			g.taken[part{m.Name, group}] = wire.KafkaTopic{Prefix: m.Prefix, Shares: m.Shares}
		}
		return 0
	case wire.Fenced, wire.NotFound:
		// The offsets are no longer what the members take them for. They read them again when they have rejoined.
		if current {
			c.Resign(key)
		}
		return kafka.NotCoordinator
	case wire.Forbidden, wire.Conflict:
		return kafka.GroupAuthorizationFailed
	case wire.Refused:
		return kafka.PolicyViolation
	}
	if current && m.Op == wire.KafkaOffsets {
		g.awaited |= 1 << group
	} else if current && g.state == preparing && c.outage.Down>>group&1 == 1 {
		return kafka.RebalanceInProgress // or the Java client would repeat its commit, and not rejoin
	}
	return kafka.CoordinatorLoadInProgress
}

// A Farewell tells one of the cluster's groups that a consumer group's last reader has left.
type Farewell struct {
	Group   int
	Request wire.KafkaRequest
}

// Farewells follows a reader's departure. If the group has no member, it returns what to send, in no order.
// The next member takes the positions under a new holder, so a farewell that arrives late does nothing.
func (c *Coordinator) Farewells(key Key) (list []Farewell) {
	g := c.groups[key]
	if g == nil || len(g.members) > 0 {
		return nil
	}
	for p, topic := range g.taken {
		list = append(list, Farewell{p.group, wire.KafkaRequest{
			Op: wire.KafkaOffsets, Left: true, Shares: topic.Shares, Holder: g.holder, Name: p.position, Prefix: topic.Prefix,
		}})
	}
	c.renew(g)
	return list
}

// Describe describes a group. One that is not known may still have offsets, and is called empty.
func (c *Coordinator) Describe(key Key) kmsg.DescribeGroupsResponseGroup {
	g := cmp.Or(c.groups[key], new(group))
	d := kmsg.DescribeGroupsResponseGroup{Group: key.Group, State: stateNames[g.state], ProtocolType: g.protocolType}
	if g.state == stable {
		d.Protocol = g.protocol
	}
	for _, m := range g.members {
		shown := kmsg.DescribeGroupsResponseGroupMember{MemberID: m.id, ClientID: m.client.ID, ClientHost: m.client.Host}
		if g.state == stable {
			shown.ProtocolMetadata, shown.MemberAssignment = m.offer(g.protocol).Metadata, m.assignment
		}
		d.Members = append(d.Members, shown)
	}
	return d
}
