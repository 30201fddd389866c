package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/session"
)

const shortLease = 3 * time.Second

func (l *link) ask(c wire.Command) (a wire.Answer) {
	expect(l.t.(*testing.T), "decoding an answer", a.Decode(l.answers[l.settle(c)].Body()), nil)
	return a
}

func keepAliveOf(name string, id wire.SessionID) wire.Command {
	return wire.Command{Kind: wire.KindSubmit, Name: []byte(name), Body: (&wire.Submit{Session: id}).AppendBody(nil)}
}

func TestAHolderKeepsItsLeaseWhileItsWritesAreRefused(t *testing.T) {
	for _, sign := range []string{"keep-alives", "its refused write"} {
		t.Run("it sends "+sign, func(t *testing.T) {
			l, _ := stoppedConsumer(t, 16<<20, 0)
			limits := broker.Limits{Sessions: 1, Lease: shortLease}
			expect(t, "the limits", l.operate(broker.AppendConfigure(nil, limits, broker.FieldSessions|broker.FieldLease)), nil)
			id, request := l.ask(submitOf("holder", 0, 0)).Session, wire.RequestNum(1)
			for ; l.write("holder", request, 100_000) == wire.Applied; request++ {
				l.pass(TickInterval)
			}
			for range 20 {
				if sign == "keep-alives" {
					expect(t, "a keep-alive", l.ask(keepAliveOf("holder", id)).Result, wire.OK)
				} else {
					expect(t, "the write", l.write("holder", request, 100_000), wire.RetryLater)
				}
				l.pass(shortLease / 4)
				expect(t, "another gateway's registration", l.ask(submitOf("newcomer", 0, 0)).Result, wire.RetryLater)
			}
			expect(t, "leases are frozen", l.node.applied.Full, false)
		})
	}
}

func TestAKeepAliveOnAFullDiskRenewsTheLeaseOnce(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	id := l.ask(submitOf("idle", 0, 0)).Session
	l.fill()
	for i := range 3 {
		before := l.node.Status().Number
		expect(t, "a keep-alive", l.ask(keepAliveOf("idle", id)).Result, wire.OK)
		expect(t, "it is logged", l.node.Status().Number > before, i == 0)
		l.pass(time.Second)
	}
}

func TestAKeepAliveThatFindsNoRoomInTheQueueIsPutOff(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.EdgeQueueBytes = 1 })
	l := c.connect(c.primary())
	id := l.ask(submitOf("idle", 0, 0)).Session
	c.stalled = true
	for request := wire.RequestNum(1); l.write("busy", request, 10) == 0; request++ {
		c.now += TickInterval
	}
	expect(t, "a keep-alive", l.ask(keepAliveOf("idle", id)).Result, wire.RetryLater)
}

func TestAPrioritySenderRestartsOnAFullDisk(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.fill()
	expect(t, "its first command", l.command(1, "valves/7"), wire.Applied)
	l.pass(session.TakeoverIdle + 2*linger)
	s := wire.Submit{Nonce: wire.Nonce{1}, Since: l.state.Commit, Window: 1}
	restarted := wire.Command{Kind: wire.KindSubmit, Priority: true, Name: []byte("control"), Body: s.AppendBody(nil)}
	probe := l.sendCommands(wire.Batch{Probe: true}, restarted)
	l.drain()
	expect(t, "a probe, which is not logged, holds it back", l.outcome(probe), 0)
	a := l.ask(restarted)
	expect(t, "its registration", a.Result, wire.Registered)

	l.useReserve(routineShare)
	id := l.sendCommands(wire.Batch{Control: true}, wire.Command{
		Kind: wire.KindClose, Priority: true, Name: restarted.Name, Body: wire.Frame((&wire.Close{Session: a.Session}).Append(nil)).Body(),
	})
	l.drain()
	expect(t, "its close", l.outcome(id), wire.Closed)
}

func TestNoLeaseRunsOutWhileNoEdgeIsLinked(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions, c.Limits.Lease, c.Limits.MaxAge = 1, shortLease, time.Hour })
	l := c.connect(c.primary())
	expect(t, "the holder's write", l.write("holder", 1, 10), wire.Applied)
	l.node.Disconnect(l.edge)
	c.pass(5 * shortLease)
	l = c.connect(c.primary())
	expect(t, "a newcomer", l.write("newcomer", 1, 10), wire.RetryLater)
	c.pass(shortLease)
	expect(t, "the newcomer, once the holder has had its time", l.write("newcomer", 1, 10), wire.Applied)
}

// `status --wait` commits such changes as its probes.
func TestAnOperatorsChangesAgeNoLeaseWhileNoEdgeIsLinked(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions, c.Limits.Lease = 1, shortLease })
	l := c.connect(c.primary())
	expect(t, "the holder's write", l.write("holder", 1, 10), wire.Applied)
	l.node.Disconnect(l.edge)
	for range 5 * shortLease / time.Second {
		outcome := errors.New("no answer")
		l.node.Commit(broker.AppendConfigure(nil, broker.Limits{}, 0), 1, func(_ wire.Commit, err error) { outcome = err })
		c.pass(time.Second)
		expect(t, "a change", outcome, nil)
	}
	l = c.connect(c.primary())
	expect(t, "a newcomer", l.write("newcomer", 1, 10), wire.RetryLater)
	c.pass(shortLease)
	expect(t, "the newcomer, once the holder has had its time", l.write("newcomer", 1, 10), wire.Applied)
}

func TestNoMQTTSessionExpiresWhileNoEdgeIsLinked(t *testing.T) {
	const expiry = 3
	for _, disk := range []string{"has room", "is full"} {
		t.Run("the disk "+disk, func(t *testing.T) {
			l, _ := stoppedConsumer(t, 2<<20, 0)
			expect(t, "an age limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: time.Hour}, broker.FieldMaxAge)), nil)
			if disk == "is full" {
				l.fill()
			}
			l.leaveSubscription("dashboard", "t/", expiry)

			l.node.Disconnect(l.edge)
			l.pass(5 * expiry * time.Second)
			expect(t, "the positions of it and of billing", l.primary().machine.broker.Stats().Consumers, 2)
			l = l.connect(l.primary())
			l.pass(2 * expiry * time.Second)
			expect(t, "positions, once its client has had its time", l.primary().machine.broker.Stats().Consumers, 1)
		})
	}
}

// leaveSubscription makes a consumer's MQTT session with a position on a prefix, and ends its connection.
func (l *link) leaveSubscription(consumer, prefix string, expiry uint32) {
	owner, filter := []byte(consumer), prefix+"#"
	submit := func(s wire.Submit, part wire.MQTTCommand) wire.Answer {
		s.MQTT = part.Append(nil)
		return l.ask(wire.Command{Kind: wire.KindSubmit, Name: owner, Body: s.AppendBody(nil)})
	}
	connects := wire.MQTTCommand{Client: 1, Persistent: true, Expiry: expiry, Lapses: expiry != 0}
	id := submit(wire.Submit{Nonce: wire.Nonce{1}, Since: l.node.Status().Number, Window: 1}, connects).Session
	subscribes := wire.MQTTCommand{Number: 1, Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: filter}}}
	if got := submit(wire.Submit{Session: id}, subscribes).Result; got != wire.OK {
		l.t.Fatal("its subscription:", got)
	}
	open := wire.Position{Op: wire.PositionOpen, Name: []byte(wire.MQTTPosition(new(wire.KeyOf(consumer)), 1, filter)), Prefix: []byte(prefix)}
	l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindPosition, Name: owner, Body: wire.Frame(open.Append(nil)).Body()})
	l.drain()
	if got := submit(wire.Submit{Session: id}, wire.MQTTCommand{Number: 2, Expiry: cmp.Or(expiry, math.MaxUint32)}).Result; got != wire.OK {
		l.t.Fatal("its last word:", got)
	}
}

func TestAnMQTTSessionThatHasFilledTheDiskExpires(t *testing.T) {
	const expiry = 60
	for _, older := range []bool{false, true} {
		l, billing := stoppedConsumer(t, 2<<20, 0)
		if older {
			expect(t, "a record that nobody reads", l.outcome(l.settle(submitOf("firmware", 1, 10, "images/1"))), wire.Applied)
		}
		l.leaveSubscription("dashboard", "t/", expiry)
		l.fill()
		expect(t, "billing commits", billing.do(l, wire.PositionAdvance, l.node.Status().Number), wire.OK)

		l.pass(expiry * time.Second / 2)
		expect(t, "the disk is full", l.primary().applied.Full, true)
		l.pass(expiry * time.Second)
		expect(t, fmt.Sprint("a write after the interval, with an older record: ", older), l.write("late", 1, 10), wire.Applied)
	}
}

func TestAFullDiskDoesNotGrowForMQTTSessionsWhoseEndFreesNothing(t *testing.T) {
	l, billing := stoppedConsumer(t, 2<<20, 0)
	l.leaveSubscription("lasting", "t/", 0)
	l.leaveSubscription("idle", "other/", 60)
	l.fill()
	expect(t, "billing commits", billing.do(l, wire.PositionAdvance, l.node.Status().Number), wire.OK)
	l.pass(30 * time.Second)
	head := l.node.Status().Head
	l.pass(30 * time.Second)
	expect(t, "the head of the log", l.node.Status().Head, head)
}

func TestTheWaitForAnMQTTSessionsEndLeavesRoomForPriorityWrites(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.leaveSubscription("dashboard", "t/", 1_000_000)
	l.fill()
	l.useReserve(routineShare)
	l.pass(30 * time.Second)
	head := l.node.Status().Head
	l.pass(30 * time.Second)
	expect(t, "the head of the log", l.node.Status().Head, head)
}

func TestAnMQTTSessionDoesNotExpireWhileASpentFileSystemRefusesItsConsumer(t *testing.T) {
	l, _ := stoppedConsumer(t, 32<<20, 0)
	expect(t, "an age limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: time.Hour}, broker.FieldMaxAge)), nil)
	l.leaveSubscription("dashboard", "t/", 30)
	expect(t, "a record", l.write("meter", 1, 10), wire.Applied)
	l.shrink(100<<10, 0, 1, 2)
	expect(t, "its return", follower{name: "dashboard"}.connectMQTT(l), wire.RetryLater)
	l.pass(time.Minute)
	expect(t, "the positions of it and of billing", l.primary().machine.broker.Stats().Consumers, 2)
}

func TestAnAgeLimitWorksWhileAnExpiringMQTTSessionsConsumerIsRefused(t *testing.T) {
	l, _ := stoppedConsumer(t, 32<<20, 0)
	expect(t, "an age limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: time.Minute}, broker.FieldMaxAge)), nil)
	l.leaveSubscription("dashboard", "t/", 30)
	expect(t, "a record", l.write("meter", 1, 10), wire.Applied)
	l.shrink(100<<10, 0, 1, 2)
	expect(t, "its return", follower{name: "dashboard"}.connectMQTT(l), wire.RetryLater)
	l.pass(5 * time.Minute)
	state := l.primary().machine.broker
	expect(t, "the record's coming of age", state.Stats().Time >= time.Minute, true)
	expect(t, "the positions of the session and of billing", state.Stats().Consumers, 2)
}

func TestAnMQTTSessionThatHasFilledTheDiskExpiresThoughTheReserveIsInUse(t *testing.T) {
	const expiry = 60
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.leaveSubscription("dashboard", "t/", expiry)
	l.fill()
	l.useReserve(priorityShare)
	l.pass(expiry * time.Second / 2)
	expect(t, "positions before its time", l.primary().machine.broker.Stats().Consumers, 2)
	l.pass(expiry * time.Second / 2)
	expect(t, "positions after it", l.primary().machine.broker.Stats().Consumers, 1)
}

func TestAnAgeLimitClearsAFullDiskOnTimeAndAgesNoLease(t *testing.T) {
	const maxAge = 2 * time.Minute
	l, _ := stoppedConsumer(t, 2<<20, 0)
	expect(t, "the limits", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: maxAge, Lease: time.Minute}, broker.FieldMaxAge|broker.FieldLease)), nil)
	l.fill()
	l.useReserve(priorityShare)
	l.pass(settleTime)
	head, sessions := l.node.Status().Head, l.node.applied.Sessions
	l.pass(maxAge / 2)
	expect(t, "the head of the log before anything is due", l.node.Status().Head, head)
	l.pass(maxAge / 2)
	expect(t, "sessions", l.node.applied.Sessions, sessions)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestAnMQTTSessionDoesNotExpireWhileItsConsumersAllowanceIsUsedUp(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.leaveSubscription("dashboard", "t/", 60)
	l.fill()
	l.useReserve(routineShare)
	l.useConsumersAllowance()
	others := l.useTurns()
	expect(t, "its return", follower{name: "dashboard"}.connectMQTT(l), wire.RetryLater)
	for end := l.now + 2*time.Minute; l.now < end; l.pass(time.Second) {
		l.useConsumersAllowance()
	}
	expect(t, "the positions of it and of billing", l.primary().machine.broker.Stats().Consumers-others, 2)
}
