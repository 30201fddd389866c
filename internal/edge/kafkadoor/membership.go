package kafkadoor

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// coordinate calls f with the coordinator locked, unless it must refuse the client's request about a consumer group.
func (c *conn) coordinate(group string, f func(now time.Duration, key kafkagroups.Key) kafka.Code) kafka.Code {
	if c.identity.Role == edge.Gateway {
		return kafka.GroupAuthorizationFailed
	}
	key := kafkagroups.Key{Credential: c.identity.Name, Group: group}
	if code := c.door.coordinates(key); code != 0 {
		return code
	}
	defer c.door.mu.Unlock()
	return f(c.door.lock(), key)
}

// membership answers any request about consumer groups that is not about their offsets.
func (c *conn) membership(ctx context.Context, r kafka.Request) kmsg.Response {
	groups := c.door.coordinator
	replies := make(chan kmsg.Response, 1)
	reply := func(m kmsg.Response) { replies <- m }
	await := func(code kafka.Code, refusal func(kafka.Code) kmsg.Response) kmsg.Response {
		if code != 0 {
			return refusal(code)
		}
		select {
		case m := <-replies:
			return m
		case <-ctx.Done():
			return refusal(kafka.NotCoordinator)
		}
	}
	switch m := r.Request.(type) {
	case *kmsg.FindCoordinatorRequest:
		return c.findCoordinator(m)
	case *kmsg.JoinGroupRequest:
		defer c.coordinate(m.Group, func(now time.Duration, key kafkagroups.Key) kafka.Code {
			groups.Abandon(now, key, m)
			return 0
		})
		return await(c.coordinate(m.Group, func(now time.Duration, key kafkagroups.Key) kafka.Code {
			groups.Join(now, key.Credential, kafkagroups.Client{ID: r.ClientID, Host: c.host}, m, reply)
			return 0
		}), kafkagroups.JoinRefusal)
	case *kmsg.SyncGroupRequest:
		if len(m.GroupAssignment) > 0 {
			c.settleOutage(ctx)
		}
		synced := await(c.coordinate(m.Group, func(now time.Duration, key kafkagroups.Key) kafka.Code {
			groups.Sync(now, key.Credential, m, reply)
			return 0
		}), func(code kafka.Code) kmsg.Response { return &kmsg.SyncGroupResponse{ErrorCode: code} })
		if !c.noteAssignment(ctx, synced.(*kmsg.SyncGroupResponse).MemberAssignment) {
			return &kmsg.SyncGroupResponse{ErrorCode: kafka.RebalanceInProgress}
		}
		return synced
	case *kmsg.HeartbeatRequest:
		return &kmsg.HeartbeatResponse{ErrorCode: c.coordinate(m.Group, func(now time.Duration, key kafkagroups.Key) kafka.Code {
			return groups.Heartbeat(now, key, m.MemberID, m.Generation)
		})}
	case *kmsg.LeaveGroupRequest:
		return c.leave(ctx, m)
	case *kmsg.DescribeGroupsRequest:
		return c.describeGroups(m)
	}
	return c.listGroups()
}

// noteAssignment has the log note that the client is a member, since one that seeks may never read its group's offsets.
// It reports false if the cluster does not answer.
func (c *conn) noteAssignment(ctx context.Context, assignment []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var a kmsg.ConsumerMemberAssignment
	if a.ReadFrom(assignment) != nil { // it is no consumer, or was refused
		return true
	}
	var assigned []partition
	for _, t := range a.Topics {
		for _, number := range t.Partitions {
			if p, code := c.partition(t.Topic, number); code == 0 {
				assigned = append(assigned, p)
			}
		}
	}
	var unanswered atomic.Bool
	each(bySource(assigned), func(list []partition) {
		if c.call(ctx, list[0].group, c.about(list[0].source, wire.KafkaAssigned)).Result == wire.RetryLater {
			unanswered.Store(true)
		}
	})
	return !unanswered.Load()
}

// settleOutage waits until each group has answered or counts as down, so that no member is assigned one that has just stopped.
// kcat ends if it cannot read its offsets.
func (c *conn) settleOutage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var groups []int
	for group := range c.door.groups.Now().Set {
		groups = append(groups, group)
	}
	each(groups, func(group int) {
		for answered := false; !answered && ctx.Err() == nil && c.door.outage().Down>>group&1 == 0; {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			answered = c.head(ctx, group) != 0
			cancel()
		}
	})
	outage := c.door.outage()
	defer c.door.mu.Unlock()
	c.door.coordinator.SetOutage(c.door.lock(), outage)
}

func (c *conn) leave(ctx context.Context, m *kmsg.LeaveGroupRequest) *kmsg.LeaveGroupResponse {
	var farewells []kafkagroups.Farewell
	code := c.coordinate(m.Group, func(now time.Duration, key kafkagroups.Key) kafka.Code {
		code := c.door.coordinator.Leave(now, key, m.MemberID)
		if code == 0 {
			farewells = c.door.coordinator.Farewells(key)
		}
		return code
	})
	c.sendFarewells(ctx, farewells)
	return &kmsg.LeaveGroupResponse{ErrorCode: code}
}

func (c *conn) sendFarewells(ctx context.Context, farewells []kafkagroups.Farewell) {
	ctx, cancel := context.WithTimeout(ctx, fetchGrace)
	defer cancel()
	each(farewells, func(f kafkagroups.Farewell) { c.call(ctx, f.Group, &f.Request) })
}

// visitors are the open connections that have read one consumer group's offsets.
type visitors struct {
	count int
	// earlier has each position's readers from before the first of them. Those may still be running.
	earlier map[groupPosition]uint64
}

type groupPosition struct {
	group int
	name  string
}

// noteEarlier takes the readers that a position had before a visitor's request.
func (d *Door) noteEarlier(key kafkagroups.Key, p groupPosition, readers uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v := d.visitors[key]; v != nil {
		if _, known := v.earlier[p]; !known {
			v.earlier[p] = readers
		}
	}
}

// maxVisits bounds the groups that a connection is remembered to have visited. A further one keeps the client among its readers.
const maxVisits = 64

// visit notes that the client has read a group's offsets. The caller holds the door's lock.
func (c *conn) visit(_ time.Duration, key kafkagroups.Key) kafka.Code {
	if len(c.visited) < maxVisits && len(key.Group) <= kafkagroups.MaxGroupID && !slices.Contains(c.visited, key) {
		c.visited = append(c.visited, key)
		if c.door.visitors[key] == nil {
			c.door.visitors[key] = &visitors{earlier: map[groupPosition]uint64{}}
		}
		c.door.visitors[key].count++
	}
	return 0
}

// endVisits follows the connection's end. A client that chooses its own partitions sends no LeaveGroup, so it has left if it has hung up.
func (c *conn) endVisits(ctx context.Context, hungUp bool) {
	var farewells []kafkagroups.Farewell
	c.door.mu.Lock()
	for _, key := range c.visited {
		v := c.door.visitors[key]
		if v.count--; v.count > 0 {
			continue
		}
		if delete(c.door.visitors, key); !hungUp {
			continue
		}
		for _, f := range c.door.coordinator.Farewells(key) {
			if earlier, visited := v.earlier[groupPosition{f.Group, f.Request.Name}]; visited {
				f.Request.Client = earlier
				farewells = append(farewells, f)
			}
		}
	}
	c.door.mu.Unlock()
	c.sendFarewells(ctx, farewells)
}

func (c *conn) findCoordinator(m *kmsg.FindCoordinatorRequest) *kmsg.FindCoordinatorResponse {
	if m.CoordinatorType != 0 {
		return &kmsg.FindCoordinatorResponse{ErrorCode: kafka.TransactionalIDAuthorizationFailed, ErrorMessage: new(errReadOnly.Error()), NodeID: -1, Port: -1}
	}
	d := c.door.latest.Load().coordinatorOf(kafkagroups.Key{Credential: c.identity.Name, Group: m.CoordinatorKey})
	return &kmsg.FindCoordinatorResponse{NodeID: d.Edge, Host: d.Host, Port: int32(d.Port)}
}

func (c *conn) describeGroups(m *kmsg.DescribeGroupsRequest) *kmsg.DescribeGroupsResponse {
	r := new(kmsg.DescribeGroupsResponse)
	slices.Sort(m.Groups)
	for _, name := range slices.Compact(m.Groups) {
		shown := kmsg.DescribeGroupsResponseGroup{Group: name}
		code := c.coordinate(name, func(_ time.Duration, key kafkagroups.Key) kafka.Code {
			shown = c.door.coordinator.Describe(key)
			return 0
		})
		shown.ErrorCode = code
		r.Groups = append(r.Groups, shown)
	}
	return r
}

func (c *conn) listGroups() *kmsg.ListGroupsResponse {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	r := new(kmsg.ListGroupsResponse)
	for _, key := range c.door.coordinator.Keys() {
		if key.Credential == c.identity.Name {
			r.Groups = append(r.Groups, kmsg.ListGroupsResponseGroup{Group: key.Group, ProtocolType: c.door.coordinator.Describe(key).ProtocolType})
		}
	}
	return r
}
