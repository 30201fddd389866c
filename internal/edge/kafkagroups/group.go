package kafkagroups

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// gathering is how long a new group waits for more members, which tend to start together.
	gathering    = 500 * time.Millisecond
	maxProtocols = 16  // that one member offers
	memberBytes  = 512 // what a member counts for beside its texts
)

type state uint8

const (
	empty      state = iota
	preparing        // it waits for every member's join
	completing       // it waits for the leader's sync
	stable
)

var stateNames = [...]string{empty: "Empty", preparing: "PreparingRebalance", completing: "CompletingRebalance", stable: "Stable"}

type group struct {
	state                  state
	generation             int32
	protocolType, protocol string
	members                []*member // oldest first, and that one leads
	admitted               int       // members so far
	notBefore, deadline    time.Duration
	used                   time.Duration
	// These have a bit for each of the cluster's groups: those whose partitions the generation
	// has been given, those that were taken out, and those whose offsets somebody has failed to read.
	assigned, withheld, awaited uint64

	holder, serial uint64 // as in wire.KafkaRequest
	taken          map[part]wire.KafkaTopic
	own, total     *usage
}

type member struct {
	id                 string
	client             Client
	session, rebalance time.Duration // its timeouts
	heard              time.Duration
	protocols          []kmsg.JoinGroupRequestProtocol
	assignment         []byte
	bytes              int                    // counted in the usages
	joining, syncing   func(kmsg.Response)    // set while it waits for that response
	first              *kmsg.JoinGroupRequest // that it came with, until it has been told its id
}

func (m *member) offer(name string) *kmsg.JoinGroupRequestProtocol {
	for i := range m.protocols {
		if m.protocols[i].Name == name {
			return &m.protocols[i]
		}
	}
	return nil
}

// refuse ends a member's wait, if it has one.
func (m *member) refuse(code kafka.Code) {
	if m.joining != nil {
		m.joining(JoinRefusal(code))
	}
	if m.syncing != nil {
		m.syncing(&kmsg.SyncGroupResponse{ErrorCode: code})
	}
	m.joining, m.syncing = nil, nil
}

// find returns nil if there is no such member, or no group.
func (g *group) find(id string) *member {
	for i := 0; g != nil && i < len(g.members); i++ {
		if g.members[i].id == id {
			return g.members[i]
		}
	}
	return nil
}

// charge changes a member's bytes, and reports false if there is no room for that.
func (g *group) charge(m *member, more int) bool {
	if g.total.bytes+more > MaxBytes || g.own.bytes+more > MaxBytes/4 {
		return false
	}
	m.bytes, g.total.bytes, g.own.bytes = m.bytes+more, g.total.bytes+more, g.own.bytes+more
	return true
}

func (g *group) removeIf(code kafka.Code, gone func(*member) bool) (removed bool) {
	g.members = slices.DeleteFunc(g.members, func(m *member) bool {
		if !gone(m) {
			return false
		}
		m.refuse(code)
		removed = g.charge(m, -m.bytes)
		return true
	})
	return removed
}

// common returns the first of some protocols that every member but one offers.
func (g *group) common(protocols []kmsg.JoinGroupRequestProtocol, but *member) (string, bool) {
	for _, p := range protocols {
		if !slices.ContainsFunc(g.members, func(m *member) bool { return m != but && m.offer(p.Name) == nil }) {
			return p.Name, true
		}
	}
	return "", false
}

func (g *group) join(now time.Duration, from Client, r *kmsg.JoinGroupRequest, reply func(kmsg.Response)) kafka.Code {
	m, session := g.find(r.MemberID), time.Duration(r.SessionTimeoutMillis)*time.Millisecond
	if len(r.Protocols) > maxProtocols {
		return kafka.InconsistentGroupProtocol
	}
	switch _, agrees := g.common(r.Protocols, m); {
	case session < MinSession || session > MaxWait:
		return kafka.InvalidSessionTimeout
	case m == nil && r.MemberID != "":
		return kafka.UnknownMemberID
	case !agrees || r.ProtocolType == "" || len(r.ProtocolType) > MaxGroupID || g.state != empty && r.ProtocolType != g.protocolType:
		return kafka.InconsistentGroupProtocol
	case m == nil && len(g.members) == MaxMembers:
		return kafka.GroupMaxSizeReached
	case m == nil:
		g.admitted++
		m = &member{id: fmt.Sprintf("%016x-%d", g.holder, g.admitted), first: r}
	}
	size, protocols := memberBytes+len(from.ID), slices.Clone(r.Protocols)
	for i, p := range protocols {
		size, protocols[i].Metadata = size+len(p.Name)+len(p.Metadata), bytes.Clone(p.Metadata)
	}
	if !g.charge(m, size-m.bytes) {
		return kafka.GroupMaxSizeReached
	}
	if r.MemberID == "" {
		g.members = append(g.members, m)
	}
	m.refuse(kafka.RebalanceInProgress) // that connection has been given up
	m.client, m.protocols, m.assignment, g.protocolType = from, protocols, nil, r.ProtocolType
	if m.session, m.rebalance = session, session; r.RebalanceTimeoutMillis > 0 {
		m.rebalance = min(time.Duration(r.RebalanceTimeoutMillis)*time.Millisecond, MaxWait)
	}
	g.rebalance(now)
	m.joining = reply
	g.tick(now)
	return 0
}

// rebalance has every member join again.
func (g *group) rebalance(now time.Duration) {
	if g.state == empty {
		g.notBefore = now + gathering
	}
	if g.state != preparing {
		for _, m := range g.members {
			if m.syncing != nil {
				m.heard = now
				m.refuse(kafka.RebalanceInProgress)
			}
		}
		g.await(now, preparing)
	}
}

// await enters a state in which the group waits for its members, for as long as the most patient asked.
func (g *group) await(now time.Duration, next state) {
	g.state, g.deadline = next, now
	for _, m := range g.members {
		g.deadline = max(g.deadline, now+m.rebalance)
	}
}

func (g *group) tick(now time.Duration) {
	if g.state == empty {
		return
	}
	g.used = now
	overdue := g.state != stable && now >= g.deadline
	if g.removeIf(kafka.UnknownMemberID, func(m *member) bool {
		return m.joining == nil && m.syncing == nil && (overdue || now-m.heard >= m.session)
	}) {
		g.rebalance(now)
	}
	switch {
	case len(g.members) == 0:
		g.state, g.protocol = empty, ""
	case g.state == preparing && now >= g.notBefore && !slices.ContainsFunc(g.members, func(m *member) bool { return m.joining == nil }):
		g.beginGeneration(now)
	}
}

func (g *group) beginGeneration(now time.Duration) {
	leader, votes := g.members[0], map[string]int{}
	for _, m := range g.members {
		favourite, _ := g.common(m.protocols, nil) // join has seen to it that there is one
		if votes[favourite]++; m == leader || votes[favourite] > votes[g.protocol] {
			g.protocol = favourite
		}
	}
	g.generation++
	g.await(now, completing)
	for _, m := range g.members {
		r := &kmsg.JoinGroupResponse{Generation: g.generation, Protocol: new(g.protocol), LeaderID: leader.id, MemberID: m.id}
		for i := 0; m == leader && i < len(g.members); i++ {
			r.Members = append(r.Members, kmsg.JoinGroupResponseMember{MemberID: g.members[i].id, ProtocolMetadata: g.members[i].offer(g.protocol).Metadata})
		}
		m.joining(r)
		m.joining, m.first, m.heard = nil, nil, now
	}
}

func (g *group) sync(now time.Duration, m *member, r *kmsg.SyncGroupRequest, outage Outage, reply func(kmsg.Response)) kafka.Code {
	if g.state == preparing {
		return kafka.RebalanceInProgress
	}
	if g.state == completing && m == g.members[0] {
		for _, given := range r.GroupAssignment[:min(len(r.GroupAssignment), MaxMembers)] {
			to := g.find(given.MemberID)
			if to != nil && !g.charge(to, len(given.MemberAssignment)-len(to.assignment)) {
				g.rebalance(now)
				return kafka.GroupMaxSizeReached
			} else if to != nil {
				to.assignment = bytes.Clone(given.MemberAssignment)
			}
		}
		g.withhold(outage)
		g.state = stable
	}
	m.refuse(kafka.RebalanceInProgress) // that connection has been given up
	m.syncing = reply
	for _, m := range g.members {
		if g.state == stable && m.syncing != nil {
			m.syncing(&kmsg.SyncGroupResponse{MemberAssignment: m.assignment})
			m.syncing, m.heard = nil, now
		}
	}
	return 0
}
