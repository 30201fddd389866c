package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The records of far more gateways than have a turn hold the log, and everybody else has read theirs.
func TestAFleetThatHasYetToSubscribeDrainsAFullDisk(t *testing.T) {
	t.Parallel()
	l, left := connectFleetToFullDisk(t, false)
	expect(t, "the gateways", left, nil)
	l.expectRoom(t)
}

func TestAFleetGetsIntoAFullDiskThatATopicWithoutReadersHolds(t *testing.T) {
	t.Parallel()
	_, left := connectFleetToFullDisk(t, true)
	knownbug.Expect(t, left)
}

// connectFleetToFullDisk returns an error if gateways are still shut out after 20 s. Records that nobody reads may come before theirs.
func connectFleetToFullDisk(t *testing.T, strays bool) (*link, error) {
	l, billing := stoppedConsumer(t, backlogBudget, 0)
	if strays {
		l.writeUnread(KeptLimit(backlogBudget)*5/4, "strays/1")
	}
	var fleet []follower
	var topics []string
	for i := range 1000 {
		fleet = append(fleet, follower{name: fmt.Sprint("valve-", i), prefix: fmt.Sprint("valves/", i, "/"), gateway: true})
		topics = append(topics, fleet[i].prefix+"open")
	}
	l.issue(fleet...)
	l.writeUnread(int64(len(fleet))*backlogRecord, topics...)
	l.fill()
	billing.do(l, wire.PositionAdvance, l.state.Commit)
	l.shrinkBudget(0.72)
	fleet = fleet[100:] // the others stay offline
	slices.Reverse(fleet)
	for round := 0; l.node.applied.Full && (len(fleet) > 0 || !strays); round++ {
		if round == 20 {
			return l, fmt.Errorf("%d gateways have yet to get in", len(fleet))
		}
		fleet = slices.DeleteFunc(fleet, func(f follower) bool {
			return l.node.applied.Full && f.connectMQTT(l) == wire.Registered &&
				f.do(l, wire.PositionOpen, 0) == wire.OK && f.do(l, wire.PositionAdvance, l.state.Commit) == wire.OK
		})
		l.pass(time.Second)
	}
	return l, nil
}

// A gateway takes three steps for each command at QoS 2. Its backlog is a little too large to be kept, billing has read
// the rest of the log, and priority writes have used their share of the file systems' reserves.
func TestAGatewayReadsItsBacklogAtQoS2OnAFullFileSystem(t *testing.T) {
	for _, c := range []struct{ size, percent int }{{30, 18}, {30, 28}, {200, 20}, {200, 22}} {
		t.Run(fmt.Sprintf("%d bytes each in %d%% of the budget", c.size, c.percent), func(t *testing.T) {
			t.Parallel()
			expect(t, "the outcome", readAtQoS2(t, "valves/1", c.size, c.percent), nil)
		})
	}
}

func TestAGatewayReadsEmptyCommandsAtQoS2OnAFullFileSystem(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, readAtQoS2(t, "v", 0, 30))
}

// Other writers take whatever room the gateway's reading makes.
func TestAGatewayReadsAWholeDiskOfEmptyCommandsAtQoS2BesideOtherWriters(t *testing.T) {
	t.Parallel()
	l, billing := stoppedConsumer(t, tinyBudget, tinyBudget*7/8)
	knownbug.Expect(t, l.readEmptyCommands(t, billing, math.MaxInt, func() {}))
}

func TestAGatewayReadsEmptyCommandsAtQoS2ThoughAnotherProgramFillsTheFileSystem(t *testing.T) {
	t.Parallel()
	l, billing := stoppedConsumer(t, tinyBudget, 4*tinyBudget)
	knownbug.Expect(t, l.readEmptyCommands(t, billing, 14_000, func() { l.crowd(0, 0, 1, 2) }))
}

// readEmptyCommands sends a gateway so many, or as many as are taken, and has it read them all after an event. It returns an error if that stalls.
func (l *link) readEmptyCommands(t *testing.T, billing follower, most int, event func()) error {
	valve := follower{name: "valve", prefix: "v", gateway: true}
	expect(t, "its open", valve.do(l, wire.PositionOpen, 0), wire.OK)
	var commits []wire.Commit
	for request := wire.RequestNum(1); len(commits) < most; request += 16 {
		commands := submitOf("control", request, 0, slices.Repeat([]string{"v"}, 16)...)
		if commands.Priority = true; l.outcome(l.settle(commands)) != wire.Applied {
			break
		}
		for i := range wire.Commit(16) {
			commits = append(commits, l.node.Status().Number-15+i)
		}
		l.pass(2 * TickInterval)
	}
	event()
	revises, written := valve.connectAtQoS2(l), 0
	for read, refused := 0, 0; read < len(commits); l.pass(TickInterval) {
		if sent := revises(); sent && revises() && valve.do(l, wire.PositionAdvance, commits[read]) == wire.OK {
			read++
		} else if l.pass(time.Second); refused == 30 {
			return fmt.Errorf("it has stalled after %d of %d commands, at %+v", read, len(commits), l.node.Status().Room)
		} else {
			refused++
		}
		if read%50 == 0 && l.write(fmt.Sprint("meter-", written), 1, tinyBudget/200) == wire.Applied {
			written++
			billing.do(l, wire.PositionAdvance, l.node.Status().Number)
		}
	}
	billing.do(l, wire.PositionAdvance, l.node.Status().Number)
	l.expectRoom(t)
	return nil
}

// Until its command is kept, the gateway holds the log.
func TestOneUnreadCommandAmongSmallRecordsDelaysWritesOnlyBriefly(t *testing.T) {
	t.Parallel()
	l, billing := stoppedConsumer(t, tinyBudget, 0)
	l.issue(follower{name: "valve", prefix: "v", gateway: true})
	refused := 0
	for request := wire.RequestNum(1); request < 60_000; request += 16 {
		topics := slices.Repeat([]string{"t/"}, 16)
		if request%20_000 == 1 {
			topics[0] = "v"
		}
		for ; l.outcome(l.settle(submitOf("meter", request, 0, topics...))) != wire.Applied; l.pass(TickInterval) {
			if refused++; refused > 10 {
				t.Fatalf("writes were refused for %d ticks, at %+v", refused, l.node.Status().Room)
			}
		}
		if l.pass(TickInterval); request%160 == 1 {
			billing.do(l, wire.PositionAdvance, l.node.Status().Number)
		}
	}
}

// readAtQoS2 returns an error if the gateway stalls before the disk has room. Its commands take about so many percent of the budget.
func readAtQoS2(t *testing.T, topic string, size, percent int) error {
	const budget = 8 << 20
	l, billing := stoppedConsumer(t, budget, budget*7/8)
	valve := follower{name: "valve", prefix: "v", gateway: true}
	l.issue(valve)
	expect(t, "its open", valve.do(l, wire.PositionOpen, 0), wire.OK)
	var commits []wire.Commit
	for request := wire.RequestNum(1); len(commits)*(size+len(topic)+62) < budget*percent/100; request += 8 {
		commands := submitOf("control", request, size, slices.Repeat([]string{topic}, 8)...)
		commands.Priority = true
		expect(t, "commands", l.outcome(l.settle(commands)), wire.Applied)
		for i := range wire.Commit(8) {
			commits = append(commits, l.node.Status().Number-7+i)
		}
		l.pass(TickInterval)
	}
	for i := 0; l.write(fmt.Sprint("meter-", i), 1, budget/500) == wire.Applied; i++ {
		l.pass(2 * TickInterval)
		billing.do(l, wire.PositionAdvance, l.node.Status().Number)
	}
	l.useReserve(priorityShare)
	billing.do(l, wire.PositionAdvance, l.node.Status().Number)
	l.pass(settleTime)
	expect(t, "the disk is full", l.node.applied.Full, true)

	revises := valve.connectAtQoS2(l)
	for read, refused := 0, 0; l.node.applied.Full; l.pass(TickInterval) {
		if read < len(commits) && revises() && revises() && valve.do(l, wire.PositionAdvance, commits[read]) == wire.OK {
			read++
		} else if l.pass(time.Second); refused == 30 {
			return fmt.Errorf("it has stalled after %d of %d commands, at %+v", read, len(commits), l.node.Status().Room)
		} else {
			refused++
		}
	}
	return nil
}

// connectAtQoS2 returns a function that stores a step of a delivery, and reports whether that was taken at once.
func (f follower) connectAtQoS2(l *link) (revises func() bool) {
	session := wire.MQTTCommand{Client: 1, Persistent: true}
	command := func(s wire.Submit) wire.Command {
		s.MQTT = session.Append(nil)
		return wire.Command{Kind: wire.KindSubmit, Gateway: true, Name: []byte(f.name), Body: s.AppendBody(nil)}
	}
	id := l.ask(command(wire.Submit{Nonce: wire.KeyOf(f.name), Since: l.node.Status().Number, Window: 1})).Session
	return func() bool {
		session.Checks, session.Sends, session.Revision = true, true, session.Revision+1
		var a wire.Answer
		frame := l.answers[l.settle(command(wire.Submit{Session: id}))]
		return frame != nil && a.Decode(frame.Body()) == nil && a.Result == wire.OK
	}
}

func TestAFolderStaysWithinAVerySmallBudgetWhileAConsumerCommits(t *testing.T) {
	b := newTinyBacklog(t, 0)
	b.useReserve(priorityShare)
	var most int64
	for i := range wire.Commit(tinyRecords) {
		b.billing.do(b.link, wire.PositionAdvance, b.first+i)
		b.pass(TickInterval)
		d := b.disks[b.backup(0)]
		d.fs.SetCapacity(1 << 40)
		free, _ := d.fs.Free()
		most = max(most, 1<<40-free)
	}
	if most > tinyBudget+tinyBudget/100 {
		t.Fatalf("the folder held %d bytes, more than the commits explain", most)
	}
	var shown error
	if most > tinyBudget {
		shown = fmt.Errorf("the folder held %d bytes of %d", most, tinyBudget)
	}
	knownbug.Expect(t, shown)
}

// The reader may be the one that holds the log, and may have named this replica.
func TestABackupWithoutRoomCatchesUpForAReaderOfAFullDisk(t *testing.T) {
	expect(t, "the read", readAtFullBackup(t, func(l *link, backup int) { l.nodes[backup].config.DiskBudget = l.nodes[backup].Status().DiskUsed }), wire.OK)
}

func TestABackupWithAFullFileSystemServesAReaderOfAFullDisk(t *testing.T) {
	expect(t, "the read", readAtFullBackup(t, func(l *link, backup int) { l.disks[backup].free = 0 }), wire.OK)
}

// readAtFullBackup fills the disks, leaves one backup no room at all, and reads the end of the log there.
func readAtFullBackup(t *testing.T, cramp func(l *link, backup int)) wire.Result {
	l, _ := stoppedConsumer(t, tinyBudget, 0)
	l.fill()
	backup := l.nodes[l.backup(1)]
	cramp(l, l.backup(1))
	l.pass(time.Second)
	l.useReserve(routineShare)
	number := l.node.Status().Number
	expect(t, "the backup stands aside", backup.Status().Number < number, true)

	reader := l.connect(backup)
	reader.frame((&wire.Fetch{AtLeast: number, MaxBytes: 1}).Append(nil))
	l.pass(settleTime)
	return reader.records[0].Result
}

// See journal/bugs/lagging-readers-made-a-disk-full.md.
func TestReadersThatAreAwayLeaveABacklogItsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		consumers, size int
		command         bool
	}{
		"many consumers": {consumers: 24, size: 200},
		"tiny readings beside a meter with one command": {consumers: 1, command: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, _ := stoppedConsumer(t, tinyBudget, 0)
			for i := 1; i < c.consumers; i++ {
				expect(t, "an open", follower{name: fmt.Sprint("c", i), prefix: "t/"}.do(l, wire.PositionOpen, 0), wire.OK)
			}
			if c.command {
				l.issue(follower{name: "valve", prefix: "v", gateway: true})
				expect(t, "the command", l.outcome(l.settle(submitOf("control", 1, 0, "v"))), wire.Applied)
			}
			for request := wire.RequestNum(1); l.node.Status().DiskUsed < tinyBudget*7/10; request += 16 {
				if l.outcome(l.settle(submitOf("meter", request, c.size, slices.Repeat([]string{"t/"}, 16)...))) != wire.Applied {
					t.Fatalf("writes are refused at %d%% of the budget", l.node.Status().DiskUsed*100/tinyBudget)
				}
				l.pass(TickInterval)
			}
		})
	}
}
