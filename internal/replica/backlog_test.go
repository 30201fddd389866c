package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// In these tests the oldest records that hold the log have no reader, and the reader that can free the disk has other ones.

const backlogBudget, backlogRecord = 4 << 20, 1000

// issue tells the cluster what gateways were issued to follow.
func (l *link) issue(gateways ...follower) {
	var list []broker.Follower
	for _, g := range gateways {
		list = append(list, broker.Follower{Name: g.name, Issued: 1, Prefixes: []string{g.prefix}})
	}
	if err := l.operate(broker.AppendFollow(nil, 0, broker.RegisterMark{}, list)); err != nil {
		l.t.Fatal(err)
	}
}

// writeUnread writes about so many bytes, to the topics in turn.
func (l *link) writeUnread(bytes int64, topics ...string) {
	for i := range int(bytes / backlogRecord) {
		if result := l.outcome(l.settle(submitOf("sender of "+topics[0], wire.RequestNum(i+1), backlogRecord, topics[i%len(topics)]))); result != wire.Applied {
			l.t.Fatalf("an unread record was answered %v", result)
		}
	}
}

// fillBehindKept has records of some topics nearly fill the room for kept ones, and follows them with more that nobody reads.
// Billing has read the rest of the log, and so much of the reserve is used that gateways with unread records are refused.
func (l *link) fillBehindKept(billing follower, topics ...string) {
	l.writeUnread(KeptLimit(backlogBudget)*9/10, topics...)
	l.writeAndRead(billing, 6000, backlogBudget/2)
	l.writeUnread(KeptLimit(backlogBudget)/4, "strays/1")
	l.fill()
	billing.do(l, wire.PositionAdvance, l.state.Commit)
	l.pass(settleTime)
	l.shrinkBudget(0.72)
	if s := l.node.Status(); !s.DiskFull || l.node.applied.keeping.Bytes < KeptLimit(backlogBudget)*8/10 {
		l.t.Fatalf("%d bytes are kept, and the disk stands at %+v", l.node.applied.keeping.Bytes, s.Room)
	}
}

// readAll takes the steps of an MQTT subscriber, and reports whether its CONNECT was taken.
func (f follower) readAll(t *testing.T, l *link) bool {
	if f.connectMQTT(l) != wire.Registered {
		return false
	}
	open := f.send(l, wire.PositionOpen, 0)
	if l.positioned(open) == 0 { // one that needs no log waits for a beat, and the last may have just been sent
		l.pass(2 * TickInterval)
	}
	expect(t, "its open", l.positioned(open), wire.OK)
	expect(t, "its commit", f.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
	return true
}

// useTurns has new consumers open positions over the oldest records until one is refused, and returns how many did.
func (l *link) useTurns() (opened int) {
	for (follower{name: fmt.Sprint("early-", opened), prefix: "t/"}).do(l, wire.PositionOpen, 0) == wire.OK {
		if opened++; opened > 1000 {
			l.t.Fatal("there is no end to the turns")
		}
	}
	return opened
}

func (l *link) expectRoom(t *testing.T) {
	l.pass(settleTime)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestAGatewayWhoseHeldRecordsAreKeptFreesAFullDisk(t *testing.T) {
	l, billing := stoppedConsumer(t, backlogBudget, 0)
	valve := follower{name: "valve", prefix: "valves/", gateway: true}
	l.issue(valve)
	l.fillBehindKept(billing, "valves/1")
	expect(t, "its CONNECT was taken", valve.readAll(t, l), true)
	l.expectRoom(t)
}

func TestAGatewayThatOpensAPositionOverKeptRecordsFreesAFullDisk(t *testing.T) {
	l, billing := stoppedConsumer(t, backlogBudget, 0)
	l.fillBehindKept(billing, "valves/1")
	valve := follower{name: "valve", prefix: "valves/", gateway: true}
	expect(t, "its open", valve.do(l, wire.PositionOpen, 0), wire.OK)
	expect(t, "its commit", valve.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
	l.expectRoom(t)
}

func TestAConsumerOfKeptRecordsFreesAFullDiskThoughOthersHaveUsedTheirAllowance(t *testing.T) {
	l, billing := stoppedConsumer(t, backlogBudget, 0)
	audit := follower{name: "audit", prefix: "valves/"}
	expect(t, "its first open", audit.do(l, wire.PositionOpen, 0), wire.OK)
	l.fillBehindKept(billing, "valves/1")
	l.useConsumersAllowance()
	expect(t, "its CONNECT was taken", audit.readAll(t, l), true)
	l.expectRoom(t)
}

// The records before the gateway's could be kept, but a survey of the stretch finds too many that are unread.
func TestAGatewayWhoseHeldRecordsFollowOthersFreesAFullDisk(t *testing.T) {
	l, billing := stoppedConsumer(t, backlogBudget, 0)
	valve := follower{name: "valve", prefix: "valves/", gateway: true}
	l.issue(valve)
	l.writeUnread(KeptLimit(backlogBudget)/4, "strays/1")
	l.writeUnread(3*KeptLimit(backlogBudget), "valves/1")
	l.fill()
	billing.do(l, wire.PositionAdvance, l.state.Commit)
	l.shrinkBudget(0.72)
	for tries := 0; !valve.readAll(t, l); tries++ {
		if l.pass(time.Second); tries == 10 {
			t.Fatal("its CONNECT is still refused")
		}
	}
	l.expectRoom(t)
}

// Each has one kept record, and reading it frees nothing, since billing has stopped.
func TestAFleetWithKeptRecordsLeavesAFullDiskWithinItsBudget(t *testing.T) {
	l, billing := stoppedConsumer(t, backlogBudget, 0)
	var fleet []follower
	var topics []string
	for i := range 400 {
		fleet = append(fleet, follower{name: fmt.Sprint("valve-", i), prefix: fmt.Sprint("valves/", i, "/"), gateway: true})
		topics = append(topics, fleet[i].prefix+"open")
	}
	l.issue(fleet...)
	l.writeUnread(int64(len(fleet))*backlogRecord, topics...)
	l.writeAndRead(billing, 6000, backlogBudget/2)
	l.fill()
	l.shrinkBudget(0.72)
	served := 0
	for range 10 {
		for i, valve := range fleet {
			if valve.name != "" && valve.readAll(t, l) {
				fleet[i], served = follower{}, served+1
				l.pass(100 * time.Millisecond)
			}
			if used := l.node.standing(0).Overdraft; used > 0.72+1.0/8 {
				t.Fatalf("%d gateways have taken the disk to %.2f of its reserve", served, used)
			}
		}
		l.pass(5 * time.Second)
	}
	s := l.node.Status()
	t.Logf("%d gateways were served, and %.2f of the reserve is used", served, l.node.standing(0).Overdraft)
	if served == 0 || !s.DiskFull || s.DiskUsed > l.node.config.DiskBudget {
		t.Fatalf("%d gateways were served, and the disk has %d bytes of %d: %+v", served, s.DiskUsed, l.node.config.DiskBudget, s.Room)
	}
}

// The reader frees a little of a parcel at a time, and the strays can be kept once it has read a sixth of its records.
func TestASlowReaderOfKeptRecordsDoesNotHaveThemCopiedIntoTheReserve(t *testing.T) {
	const budget, size = 32 << 20, 200
	l, billing := stoppedConsumer(t, budget, 0)
	valves := follower{name: "valves", prefix: "valves/"}
	expect(t, "the reader opens", valves.do(l, wire.PositionOpen, 0), wire.OK)
	var commits []wire.Commit
	for request := wire.RequestNum(1); int64(len(commits))*8*(size+40) < KeptLimit(budget); request += 8 {
		l.settle(submitOf("control", request, size, slices.Repeat([]string{"valves/1"}, 8)...))
		commits = append(commits, l.node.Status().Number)
	}
	l.writeAndRead(billing, 6000, budget/2)
	l.writeUnread(KeptLimit(budget)/4, "strays/1")
	l.writeAndReadAs("later", billing, 6000, budget/32)
	l.crowd(0, 0, 1, 2)
	l.pass(settleTime)
	expect(t, "the disk is full", l.state.Full && l.node.applied.keeping.Bytes > KeptLimit(budget)*9/10, true)

	before := l.node.counts.KeptCopied
	for _, commit := range commits[:len(commits)/2] {
		if valves.do(l, wire.PositionAdvance, commit) != wire.OK || !l.state.Full {
			break
		}
		l.pass(300 * time.Millisecond)
	}
	if copied := int64(l.node.counts.KeptCopied - before); l.state.Full || copied > KeptLimit(budget)/3 {
		t.Fatalf("%d bytes were copied, and the disk stands at %+v", copied, l.node.Status().Room)
	}
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}
