package replica

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
)

// The tests have constants of their own called budget.
const routineShare, priorityShare = budget.RoutineShare, budget.PriorityShare

var reserve = budget.Reserve

// settleTime is long enough for the entries that follow a command.
const settleTime = 10 * time.Second

// useReserve has a priority credential write until a share of the reserve is used, or it is refused.
func (l *link) useReserve(share float64) {
	for request := wire.RequestNum(1); l.node.standing(0).Overdraft < share; request++ {
		c := submitOf("alarms", request, int(l.node.config.DiskBudget/4000), "t/alarm")
		c.Priority = true
		if l.outcome(l.settle(c)) != wire.Applied {
			break
		}
		l.pass(TickInterval)
	}
	l.pass(settleTime)
}

// connectMQTT returns what the follower's CONNECT is told.
func (f follower) connectMQTT(l *link) wire.Result {
	s := wire.Submit{Nonce: wire.KeyOf(fmt.Sprint(l.lastID)), Since: l.node.Status().Number, Window: 1, MQTT: (&wire.MQTTCommand{Client: 1}).Append(nil)}
	return l.ask(wire.Command{Kind: wire.KindSubmit, Gateway: f.gateway, Name: []byte(f.name), Body: s.AppendBody(nil)}).Result
}

func TestAGatewayGetsTheLastPriorityCommandThatIsTaken(t *testing.T) {
	l, _ := stoppedConsumer(t, 4<<20, 0)
	known, idle := follower{name: "known", prefix: "valves/1/", gateway: true}, follower{name: "idle", prefix: "valves/2/", gateway: true}
	unknown, issued := follower{name: "unknown", prefix: "valves/3/", gateway: true}, follower{name: "issued", prefix: "valves/4/", gateway: true}
	follows := broker.AppendFollow(nil, 0, broker.RegisterMark{}, []broker.Follower{{Name: issued.name, Issued: 1, Prefixes: []string{issued.prefix}}})
	expect(t, "the register", l.operate(follows), nil)
	l.fill()
	for _, f := range []follower{known, idle} {
		expect(t, "an open", f.do(l, wire.PositionOpen, l.state.Commit), wire.OK)
	}
	for i, f := range []follower{known, unknown, issued} {
		expect(t, "a command", l.command(wire.RequestNum(i+1), f.prefix+"open"), wire.Applied)
	}
	l.useReserve(priorityShare)

	expect(t, "the first open of a gateway that has a command", unknown.do(l, wire.PositionOpen, 0), wire.OK)
	expect(t, "the CONNECT of one with a position", known.connectMQTT(l), wire.Registered)
	expect(t, "the CONNECT of one without", issued.connectMQTT(l), wire.Registered)
	expect(t, "the CONNECT of one that has no command", idle.connectMQTT(l), wire.RetryLater)
}

// Its backups commit the burst, so it has been answered before the primary's own files show it.
func TestABurstLeavesRoomForCommandsThoughThePrimarysDiskLags(t *testing.T) {
	const budget = 16 << 20
	l, _ := stoppedConsumer(t, budget, 0)
	disk := l.disks[l.node.config.Index]
	for request, taken := wire.RequestNum(1), true; taken; l.pass(TickInterval) {
		disk.slow = disk.Used() > budget*3/4
		for burst := 0; burst < 16 && taken; burst, request = burst+1, request+1 {
			taken = l.write("burst", request, 48<<10) == wire.Applied
		}
	}
	l.resume(disk)
	l.pass(time.Second)
	if used := l.node.Status().DiskUsed; used > budget*91/100 {
		t.Errorf("ordinary writes took the log to %d bytes of %d", used, budget)
	}
	expect(t, "a command", l.command(1, "valves/7"), wire.Applied)
}

func TestAReaderThatReconnectsWithoutEndTakesOnlyItsAllowance(t *testing.T) {
	l, billing := stoppedConsumer(t, 4<<20, 0)
	valve := follower{name: "valve", prefix: "valves/", gateway: true}
	l.fill()
	expect(t, "an open", valve.do(l, wire.PositionOpen, l.state.Commit), wire.OK)
	expect(t, "a command", l.command(1, "valves/open"), wire.Applied)
	l.useReserve(routineShare)
	for range 2000 {
		billing.connectMQTT(l)
		valve.connectMQTT(l)
		l.pass(TickInterval)
	}
	expect(t, "another command", l.command(2, "valves/open"), wire.Applied)
}

func TestTheMQTTConsumerThatHoldsAFullDiskConnects(t *testing.T) {
	l, billing := stoppedConsumer(t, 2<<20, 0)
	l.fill()
	l.useReserve(priorityShare)
	expect(t, "another consumer", follower{name: "audit"}.connectMQTT(l), wire.Registered)
	l.useConsumersAllowance()
	expect(t, "billing", billing.connectMQTT(l), wire.Registered)
}

func TestAllSharesOpenWithinOneAllowance(t *testing.T) {
	const shares = 16
	l, _ := stoppedConsumer(t, 4<<20, 0)
	l.fill()
	l.useReserve(priorityShare)
	for i := range uint16(shares) {
		p := wire.Position{Op: wire.PositionOpen, Name: []byte("workers"), Prefix: []byte("other/"), Made: 1, Claim: wire.Claim{Share: wire.Share{Index: i, Count: shares}, Holder: 1}}
		id := l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindPosition, Name: p.Name, Body: wire.Frame(p.Append(nil)).Body()})
		l.pass(100 * time.Millisecond)
		var a wire.Positioned
		expect(t, "decoding", a.Decode(l.answers[id].Body()), nil)
		expect(t, fmt.Sprint("share ", i), a.Result, wire.OK)
	}
}

func TestASlowConsumerOfManyTopicsKeepsTheLogWithinItsBudget(t *testing.T) {
	const budget = 16 << 20
	l, billing := stoppedConsumer(t, budget, 0)
	l.makeTopics(48_000)
	l.fill()
	before, position := l.node.Status().Head, l.node.applied.floor
	for range 40 {
		position++
		expect(t, "a commit", billing.do(l, wire.PositionAdvance, position), wire.OK)
		l.pass(500 * time.Millisecond)
	}
	if entries := l.node.Status().Head - before; entries > 300 {
		t.Fatalf("40 commits in 20 s took %d entries", entries)
	}
}

func TestANewPrimaryDoesNotRenewItsBackupsReserve(t *testing.T) {
	const budget = 4 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget = budget })
	l := c.connect(c.primary())
	for _, i := range []int{c.backup(1), c.backup(2)} {
		c.disks[i].free = reserve(budget) * 9 / 10
	}
	c.pass(time.Second)
	l.useReserve(priorityShare)
	expect(t, "a command", l.command(1, "valves/7"), wire.RetryLater)
	l.node.term = nil // the next tick begins another
	c.pass(time.Second)
	expect(t, "a command in the next term", l.command(1, "valves/7"), wire.RetryLater)
}

func TestCommandsStopWhenTheBackupsThatCommitThemHaveNoRoom(t *testing.T) {
	const budget = 4 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget = budget })
	l := c.connect(c.primary())
	for _, i := range []int{c.backup(1), c.backup(2)} {
		c.disks[i].free = reserve(budget) / 10
	}
	c.pass(time.Second)
	expect(t, "a command", l.command(1, "valves/7"), wire.RetryLater)
}

func TestOnlyRemediesAreLoggedOnASpentFileSystem(t *testing.T) {
	l, _ := stoppedConsumer(t, 32<<20, 0)
	l.shrink(100<<10, 0, 1, 2)
	follows := broker.AppendFollow(nil, 0, broker.RegisterMark{}, []broker.Follower{{Name: "valve", Issued: 1, Prefixes: []string{"valves/"}}})
	expect(t, "a gateway's hold", l.operate(follows), ErrNoSpace)
	expect(t, "a limit on sessions", l.operate(broker.AppendConfigure(nil, broker.Limits{Sessions: 9}, broker.FieldSessions)), ErrNoSpace)
	expect(t, "a revocation", l.operate(broker.AppendRevoke(nil, "valve", 1)), nil)
	expect(t, "a limit on age", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: time.Hour}, broker.FieldMaxAge)), nil)
	expect(t, "deleting a consumer", l.operate(broker.AppendDropConsumer(nil, "billing", "")), nil)
}

func TestABackupWhoseBudgetIsLoweredCatchesUpPastAnUnreadRecord(t *testing.T) {
	const budget, lowered = 32 << 20, 4 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/4 })
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	expect(t, "a command that nobody reads", l.command(1, "valves/7"), wire.Applied)
	l.writeAndRead(billing, 6000, 6<<20)
	small := c.nodes[c.backup(1)]
	small.config.DiskBudget = lowered
	l.pass(time.Second)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
	l.pass(10 * time.Second)
	if s := small.Status(); s.DiskFull || s.Head != l.node.Status().Head {
		t.Fatalf("the backup uses %d bytes of %d, and is at op %d of %d", s.DiskUsed, lowered, s.Head, l.node.Status().Head)
	}
}
