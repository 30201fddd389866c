package kafkagroups

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/kafka"
)

// The simulator runs a Coordinator under faults. These tests are of its timing and its limits.

type bench struct {
	*Coordinator
	t   *testing.T
	now time.Duration
	key Key
}

func newBench(t *testing.T) *bench {
	return &bench{Coordinator: New(func() uint64 { return 1 }), t: t, key: Key{"billing", "billing"}}
}

func (b *bench) wait(d time.Duration) {
	b.now += d
	b.Tick(b.now)
}

// join returns a response that is filled in when it is given. The session lasts 10 s, and a rebalance 5 s.
func (b *bench) join(member string, metadata int, protocols ...string) *kmsg.JoinGroupResponse {
	m := &kmsg.JoinGroupRequest{Group: b.key.Group, MemberID: member, ProtocolType: "consumer", SessionTimeoutMillis: 10_000, RebalanceTimeoutMillis: 5000}
	for _, name := range protocols {
		m.Protocols = append(m.Protocols, kmsg.JoinGroupRequestProtocol{Name: name, Metadata: make([]byte, metadata)})
	}
	r := new(kmsg.JoinGroupResponse)
	b.Join(b.now, b.key.Credential, Client{}, m, func(given kmsg.Response) { *r = *given.(*kmsg.JoinGroupResponse) })
	return r
}

func (b *bench) sync(joined *kmsg.JoinGroupResponse) *kmsg.SyncGroupResponse {
	m, r := &kmsg.SyncGroupRequest{Group: b.key.Group, MemberID: joined.MemberID, Generation: joined.Generation}, new(kmsg.SyncGroupResponse)
	for _, member := range joined.Members {
		m.GroupAssignment = append(m.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{MemberID: member.MemberID, MemberAssignment: []byte(member.MemberID)})
	}
	b.Sync(b.now, b.key.Credential, m, func(given kmsg.Response) { *r = *given.(*kmsg.SyncGroupResponse) })
	return r
}

func (b *bench) beat(joined *kmsg.JoinGroupResponse) kafka.Code {
	return b.Heartbeat(b.now, b.key, joined.MemberID, joined.Generation)
}

func (b *bench) expect(what string, got, want any) {
	b.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		b.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func TestAGroupGoesOnWithoutMembersThatStop(t *testing.T) {
	b := newBench(t)
	first, second, third := b.join("", 0, "range", "sticky"), b.join("", 0, "sticky", "range"), b.join("", 0, "other", "sticky", "range")
	b.expect("a member with no protocol in common", b.join("", 0, "other").ErrorCode, kafka.InconsistentGroupProtocol)
	b.wait(gathering)
	b.expect("the first generation", []any{first.Generation, len(first.Members), *third.Protocol}, "[1 3 sticky]")
	b.expect("a commit before the assignment", b.MayCommit(b.now, b.key, first.MemberID, 1), kafka.RebalanceInProgress)

	waiting, _ := b.sync(second), b.sync(third)
	b.wait(5 * time.Second)
	b.expect("a sync whose leader sent none", waiting.ErrorCode, kafka.RebalanceInProgress)
	b.expect("that leader", b.beat(first), kafka.UnknownMemberID)

	again := b.join(second.MemberID, 0, "range")
	b.expect("a member that only beats", b.beat(third), kafka.RebalanceInProgress)
	b.wait(5 * time.Second)
	b.expect("the second generation", []any{again.Generation, len(again.Members), string(b.sync(again).MemberAssignment)}, []any{2, 1, second.MemberID})
	b.expect("a commit of the first", b.MayCommit(b.now, b.key, second.MemberID, 1), kafka.IllegalGeneration)
	b.expect("a commit from outside", b.MayCommit(b.now, b.key, "", -1), kafka.UnknownMemberID)

	b.wait(9 * time.Second)
	b.expect("a beat in time", b.beat(again), 0)
	b.wait(9 * time.Second)
	b.expect("the state", b.Describe(b.key).State, "Stable")
	b.wait(time.Second)
	b.expect("a commit from outside, after the last session", b.MayCommit(b.now, b.key, "", -1), 0)
	b.wait(rememberEmpty + 1)
	b.expect("what is left", []any{len(b.groups), len(b.usages), b.total}, "[0 0 {0 0}]")
}

func TestOneCredentialLeavesRoomForOthers(t *testing.T) {
	for _, limit := range []struct {
		fit, metadata, ofEachGroup int
		code                       kafka.Code
	}{
		{MaxMembers, 0, MaxMembers + 1, kafka.GroupMaxSizeReached},
		{MaxGroups / 4, 0, 1, kafka.CoordinatorNotAvailable},
		{MaxBytes/4>>20 - 1, 1 << 20, 1, kafka.GroupMaxSizeReached},
	} {
		b := newBench(t)
		for i := range limit.fit {
			b.key.Group = fmt.Sprint(i / limit.ofEachGroup)
			b.expect("a join within the limit", b.join("", limit.metadata, "range").ErrorCode, 0)
		}
		b.key.Group = fmt.Sprint(limit.fit / limit.ofEachGroup)
		b.expect("one more", b.join("", limit.metadata, "range").ErrorCode, limit.code)
		b.key.Credential = "another"
		b.expect("another credential's", b.join("", limit.metadata, "range").ErrorCode, 0)
	}
}
