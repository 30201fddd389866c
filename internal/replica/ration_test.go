package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func (l *link) sendCommands(batch wire.Batch, commands ...wire.Command) uint64 {
	l.lastID++
	batch.ID, batch.View = l.lastID, l.state.View
	for _, c := range commands {
		c.Key, c.Heard = wire.KeyOf(string(c.Name)), l.state.Commit
		batch.Commands = c.Append(batch.Commands)
	}
	l.frame(batch.Append(nil))
	return batch.ID
}

func submitOf(name string, request wire.RequestNum, size int, topics ...string) wire.Command {
	s := wire.Submit{Nonce: wire.KeyOf(name), Since: 1, Window: wire.MaxWindow, First: request}
	for _, topic := range topics {
		s.Writes = append(s.Writes, wire.Write{Topic: []byte(topic), Payload: make([]byte, size)})
	}
	return wire.Command{Kind: wire.KindSubmit, Name: []byte(name), Body: s.AppendBody(nil)}
}

// command writes to a valve with a priority credential.
func (l *link) command(request wire.RequestNum, valve string) wire.Result {
	c := submitOf("control", request, 200, valve)
	c.Priority = true
	id := l.sendCommands(wire.Batch{}, c)
	l.drain()
	return l.outcome(id)
}

// A follower is a named position of a prefix. Its credential has the same name.
type follower struct {
	name, prefix string
	gateway      bool
	optional     bool // its commits are
}

func (f follower) send(l *link, op wire.PositionOp, commit wire.Commit) uint64 {
	p := wire.Position{Op: op, Commit: commit, Name: []byte(f.name), Prefix: []byte(f.prefix), Optional: f.optional && op == wire.PositionAdvance}
	return l.sendCommands(wire.Batch{Control: true}, wire.Command{
		Kind: wire.KindPosition, Gateway: f.gateway, Name: []byte(f.name), Body: wire.Frame(p.Append(nil)).Body(),
	})
}

// do returns what an operation is told without any time passing, or 0 if nothing.
func (f follower) do(l *link, op wire.PositionOp, commit wire.Commit) wire.Result {
	return l.positioned(f.send(l, op, commit))
}

// positioned is the same for a batch that has been sent.
func (l *link) positioned(id uint64) wire.Result {
	l.drain()
	var a wire.Positioned
	if l.answers[id] != nil {
		if err := a.Decode(l.answers[id].Body()); err != nil {
			l.t.Fatal(err)
		}
	}
	return a.Result
}

// fill has many gateways write alike until the primary's own disk takes no more.
func (l *link) fill() {
	// Each replica takes its checkpoints at its own moments, so a few bytes would decide whether two full
	// backups stop the writes first. They have a larger budget for as long as the writes last.
	changeBackupsBudgets := func(by int64) {
		for _, n := range l.nodes {
			if n != l.node {
				n.config.DiskBudget += by
			}
		}
	}
	budget := l.node.config.DiskBudget
	changeBackupsBudgets(budget / 50)
	for gateway := 0; l.write(fmt.Sprint("meter-", gateway), 1, int(budget/500)) == wire.Applied; gateway++ {
		l.pass(2 * TickInterval)
	}
	changeBackupsBudgets(-budget / 50)
	l.pass(time.Second)
	if !l.node.Status().DiskFull || !l.node.applied.Full {
		l.t.Fatalf("writes are refused, and the disk is not full: %+v", l.node.Status().Room)
	}
}

func (l *link) operate(command []byte) error {
	outcome := errors.New("no answer")
	l.node.Commit(command, 1, func(_ wire.Commit, err error) { outcome = err })
	l.drain()
	return outcome
}

// stoppedConsumer returns a link to a cluster in which billing follows the meters, and reads nothing.
func stoppedConsumer(t *testing.T, budget, fileSystem int64) (*link, follower) {
	c := newCluster(t, func(c *Config) { c.DiskBudget = budget })
	for _, d := range c.disks {
		if fileSystem > 0 {
			d.free = realFree
			d.fs.SetCapacity(fileSystem)
		}
	}
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	return l, billing
}

func TestCommitThatChangesNothingCostsNoLog(t *testing.T) {
	l, billing := stoppedConsumer(t, 2<<20, 0)
	l.write("a", 1, 10)
	l.pass(stateEvery)
	read := l.state.Commit
	expect(t, "the first commit", billing.do(l, wire.PositionAdvance, read), wire.OK)
	head := l.node.Status().Head
	for range 100 {
		expect(t, "the same again", billing.do(l, wire.PositionAdvance, read), wire.OK)
	}
	expect(t, "the head of the log", l.node.Status().Head, head)
	expect(t, "deleting it", l.operate(broker.AppendDropConsumer(nil, "billing", "")), nil)
	expect(t, "the same once it is deleted", billing.do(l, wire.PositionAdvance, read), wire.NotFound)
}

func TestListenersDoNotLockOutTheConsumerThatFreesTheDisk(t *testing.T) {
	l, billing := stoppedConsumer(t, 16<<20, 0)
	listeners := make([]follower, 2000)
	for i := range listeners {
		listeners[i] = follower{name: fmt.Sprint("valve-", i), prefix: fmt.Sprintf("valves/%d/", i), gateway: true}
		listeners[i].send(l, wire.PositionOpen, 0)
	}
	l.fill()
	before := l.node.Status().DiskUsed
	for range 10 {
		for _, f := range listeners {
			expect(t, "a listener's commit", f.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
		}
		l.pass(100 * time.Millisecond)
	}
	if grown := l.node.Status().DiskUsed - before; grown > 4<<10 {
		t.Fatalf("20,000 commits that passed no record took %d bytes", grown)
	}

	expect(t, "a command", l.command(1, "valves/7/open"), wire.Applied)
	l.pass(stateEvery)
	heard := l.state.Commit
	expect(t, "its listener's commit", listeners[7].do(l, wire.PositionAdvance, heard), wire.OK)
	for _, c := range l.node.machine.broker.Consumers()() {
		expect(t, c.Name+" is stored at the command", c.Position == heard, c.Name == "valve-7")
	}

	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	expect(t, "billing commits", billing.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
	l.pass(5 * time.Second)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestEveryRemedyWorksOnAFullFileSystem(t *testing.T) {
	slow.Skip(t)
	for name, remedy := range map[string]func(*link, follower) error{
		"the consumer reads": func(l *link, billing follower) error {
			if got := billing.do(l, wire.PositionAdvance, l.state.Commit); got != wire.OK {
				return fmt.Errorf("its commit got %v", got)
			}
			return nil
		},
		"a size limit": func(l *link, _ follower) error {
			return l.operate(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1 << 20}, broker.FieldMaxBytes))
		},
		"an age limit": func(l *link, _ follower) error {
			return l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: time.Second}, broker.FieldMaxAge))
		},
		"the consumer is deleted": func(l *link, _ follower) error {
			audit := follower{name: "audit"}
			audit.do(l, wire.PositionOpen, l.state.Commit)
			return l.operate(broker.AppendDropConsumer(nil, "billing", ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, billing := stoppedConsumer(t, 16<<20, 8<<20)
			audit := follower{name: "audit"}
			audit.do(l, wire.PositionOpen, 0)
			l.fill()
			// These would take the reserve several times over, and free nothing.
			for i := range 10_000 {
				audit.send(l, wire.PositionAdvance, l.state.Commit)
				follower{name: fmt.Sprintf("%0100d", i), prefix: "other/"}.send(l, wire.PositionOpen, 0)
				l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindBarrier})
				l.pass(TickInterval)
			}
			for _, d := range l.disks {
				if free, _ := d.Free(); free < reserve(16<<20)/3 {
					t.Fatalf("only %d bytes are free", free)
				}
			}
			expect(t, "a command", l.command(1, "valves/7"), wire.Applied)
			expect(t, "the remedy", remedy(l, billing), nil)
			l.pass(5 * time.Second)
			expect(t, "a write", l.write("late", 1, 100), wire.Applied)
		})
	}
}

func TestTheLargestHolderIsRefusedFirstAndNamed(t *testing.T) {
	l, billing := stoppedConsumer(t, 16<<20, 0)
	junk := wire.RequestNum(1)
	for ; l.write("junk", junk, 100_000) == wire.Applied; junk++ {
		expect(t, "a meter's write", l.write("meter", junk, 100), wire.Applied) // and no time passes
	}
	l.pass(time.Second)
	expect(t, "the meter's next write", l.write("meter", junk, 100), wire.Applied)
	expect(t, "a new meter's write", l.write("another", 1, 100), wire.Applied)
	expect(t, "a command", l.command(1, "valves/7"), wire.Applied)
	expect(t, "more junk", l.write("junk", junk, 100), wire.RetryLater)
	expect(t, "a repeat of junk", l.write("junk", junk-1, 100_000), wire.Replayed)

	// The next primary knows as much.
	heir := l.connect(l.nodes[l.backup(1)])
	expect(t, "handover", l.node.Handover(heir.node.config.Index), nil)
	l.pass(time.Second)
	l = heir
	mixed := l.sendCommands(wire.Batch{}, submitOf("junk", junk, 10, "t/junk"), submitOf("meter", junk+1, 10, "t/meter"))
	l.drain()
	expect(t, "junk in a batch with a meter's write", l.outcome(mixed), wire.RetryLater)
	expect(t, "that meter's write, again", l.outcome(l.settle(submitOf("meter", junk+1, 10, "t/meter"))), wire.Replayed)
	s := l.node.Status()
	if held := int64(junk) * 100_000; !s.Refusing || s.OthersRefused || len(s.Holders) != 1 || s.Holders[0].Name != "junk" || s.Holders[0].Bytes < held*9/10 || s.Holders[0].Bytes > held*11/10 {
		t.Fatalf("junk holds %d bytes, and the status is %+v", held, s)
	}

	billing.do(l, wire.PositionAdvance, l.state.Commit)
	l.pass(5 * time.Second)
	expect(t, "junk, once it has been read", l.write("junk", junk, 100), wire.Applied)
	expect(t, "holders", len(l.node.Status().Holders), 0)
}

func (l *link) settle(c wire.Command) uint64 {
	id := l.sendCommands(wire.Batch{}, c)
	l.drain()
	return id
}

func TestPriorityWritesHaveRoomOfTheirOwn(t *testing.T) {
	const budget = 4 << 20
	l, _ := stoppedConsumer(t, budget, 0)
	l.fill()
	expect(t, "a priority credential may register", l.state.PriorityCredits > 0, true)
	before, request := l.node.Status().DiskUsed, wire.RequestNum(1)
	for ; l.command(request, "valves/7") == wire.Applied; request++ {
		l.pass(TickInterval)
	}
	if used := l.node.Status().DiskUsed; used-before < budget/25 || used > budget*97/100 {
		t.Fatalf("commands took the log from %d bytes to %d, of %d", before, used, budget)
	}
	l.pass(time.Second)
	expect(t, "the status says so", l.node.Status().PriorityRefused, true)
}

func (l *link) makeTopics(topics int) {
	for i := 0; i < topics; l.pass(TickInterval) {
		var commands []wire.Command
		for range 100 {
			var names []string
			for ; len(names) < wire.MaxWindow; i++ {
				names = append(names, fmt.Sprint("t/", i))
			}
			commands = append(commands, submitOf(fmt.Sprint("maker-", i/16%100), wire.RequestNum(1+(i-16)/1600*16), 0, names...))
		}
		l.sendCommands(wire.Batch{}, commands...)
	}
	if made := l.node.machine.broker.Stats().Topics; made != topics {
		l.t.Fatalf("%d topics were made", made)
	}
}

func TestALimitClearsAFullDiskOfManyTopicsAtOnce(t *testing.T) {
	slow.Skip(t)
	const topics = 200_000
	l, _ := stoppedConsumer(t, 64<<20, 0)
	l.makeTopics(topics)
	l.fill()
	l.pass(2 * time.Minute)
	expect(t, "the limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1 << 20}, broker.FieldMaxBytes)), nil)
	l.pass(1500 * time.Millisecond)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestAReaderWithoutAPositionCanBeginOnAFullDisk(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.fill()
	for request := wire.RequestNum(1); l.command(request, "t/valve") == wire.Applied; request++ {
		l.pass(TickInterval)
	}
	if overdraft := l.node.standing(0).Overdraft; overdraft < routineShare {
		t.Fatalf("only %.2f of the reserve is used", overdraft)
	}
	late := follower{name: "late", prefix: "kept/"}
	l.pass(settleTime)
	expect(t, "deleting a position that is gone", late.do(l, wire.PositionDelete, 1), wire.OK)
	expect(t, "opening it again", late.do(l, wire.PositionOpen, 0), wire.OK)

	// Consumers that restart without end use up only their own allowances.
	for range 1000 {
		follower{name: "eager"}.connectMQTT(l)
	}
	expect(t, "another consumer", follower{name: "first", prefix: "kept/"}.do(l, wire.PositionOpen, 0), wire.OK)

	l.useConsumersAllowance()
	last := follower{name: "last", prefix: "kept/"}
	expect(t, "one after too many others", last.do(l, wire.PositionOpen, 0), wire.RetryLater)
	l.pass(settleTime)
	expect(t, "the same, after a pause", last.do(l, wire.PositionOpen, 0), wire.OK)
}

// useConsumersAllowance has new consumers connect until one is refused.
func (l *link) useConsumersAllowance() {
	for i := 0; (follower{name: fmt.Sprint("newcomer-", i)}).connectMQTT(l) == wire.Registered; i++ {
		if i > 1000 {
			l.t.Fatal("there is no end to the consumers that are let in")
		}
	}
}

func TestAnIdlePrimaryFinishesADeletionOfManyTopics(t *testing.T) {
	l, _ := stoppedConsumer(t, 64<<20, 0)
	l.makeTopics(16_000)
	expect(t, "the command", l.operate(broker.AppendDropTopics(nil, "t/", true)), nil)
	expect(t, "topics left", l.node.machine.broker.Stats().Topics, 0)
}

// A reader that a limit has truncated is told so only after a barrier, and may be the one that holds the log.
func TestEveryBarrierPassesOnAFullDiskWhileThePrimaryLeads(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.fill()
	for request := wire.RequestNum(1); l.command(request, "valves/7") == wire.Applied; request++ {
		l.pass(TickInterval)
	}
	l.pass(settleTime)
	passedAt := func() wire.Commit {
		id := l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindBarrier})
		l.pass(200 * time.Millisecond)
		var a wire.Answer
		if l.answers[id] == nil || a.Decode(l.answers[id].Body()) != nil || a.Result == wire.RetryLater {
			return 0
		}
		return a.Commit
	}
	last := l.state.Commit
	for range 5 {
		expect(t, "a barrier's number", passedAt(), last)
	}
	l.cut = true
	expect(t, "that of one at a primary that is cut off", passedAt(), 0)
}

// Until it knows, it cannot start again, and release what the new position holds.
func TestReaderLearnsOnAFullDiskThatItsPositionWasMadeAnew(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	l.write("a", 1, 10)
	l.pass(time.Second)
	earlier := l.state.Commit
	expect(t, "the open", follower{name: "audit"}.do(l, wire.PositionOpen, earlier), wire.OK)
	l.fill()
	for request := wire.RequestNum(1); l.command(request, "valves/7") == wire.Applied; request++ {
		l.pass(TickInterval)
	}
	l.pass(settleTime)
	p := wire.Position{Op: wire.PositionAdvance, Commit: l.state.Commit, Name: []byte("audit"), Made: earlier}
	id := l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindPosition, Name: p.Name, Body: wire.Frame(p.Append(nil)).Body()})
	l.drain()
	var a wire.Positioned
	expect(t, "decoding", a.Decode(l.answers[id].Body()), nil)
	expect(t, "a commit to the earlier position", a.Result, wire.NotFound)
}
