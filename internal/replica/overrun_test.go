package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	tinyBudget  = 2 << 20
	tinyRecords = 4000
)

// A tinyBacklog is a full disk whose oldest records are far smaller than the commits that pass them.
type tinyBacklog struct {
	*link
	billing follower
	first   wire.Commit
}

func newTinyBacklog(t *testing.T, fileSystem int64) tinyBacklog {
	l, billing := stoppedConsumer(t, tinyBudget, 0)
	b := tinyBacklog{l, billing, l.node.Status().Number}
	for request := wire.RequestNum(1); request < tinyRecords; request += wire.MaxWindow {
		l.settle(submitOf("tiny", request, 0, slices.Repeat([]string{"t/tiny"}, wire.MaxWindow)...))
	}
	l.fill()
	if fileSystem > 0 {
		for _, d := range l.disks {
			d.free = realFree
			d.fs.SetCapacity(fileSystem)
		}
		l.pass(time.Second)
	}
	return b
}

// commitEach commits the records one by one. It returns how many commits were refused, and the most that the disk held.
func (b tinyBacklog) commitEach() (refused int, most int64) {
	for i := range wire.Commit(tinyRecords) {
		if b.billing.do(b.link, wire.PositionAdvance, b.first+i) != wire.OK {
			refused++
		}
		b.pass(TickInterval)
		most = max(most, b.node.Status().DiskUsed)
	}
	return refused, most
}

func (b tinyBacklog) expectWritesOnceAllIsRead(t *testing.T) {
	t.Helper()
	expect(t, "a commit of the rest", b.billing.do(b.link, wire.PositionAdvance, b.state.Commit), wire.OK)
	b.pass(5 * time.Second)
	expect(t, "a write", b.write("late", 1, 100), wire.Applied)
	expect(t, "the log is within its budget", b.node.Status().DiskUsed <= tinyBudget, true)
}

func TestAConsumerThatCommitsEachSmallRecordDrainsAFullDisk(t *testing.T) {
	b := newTinyBacklog(t, 0)
	refused, _ := b.commitEach()
	expect(t, "refused commits", refused, 0)
	b.expectWritesOnceAllIsRead(t)
}

func TestAConsumerDrainsFullBackupsUnderAPrimaryWithALargerBudget(t *testing.T) {
	b := newTinyBacklog(t, 0)
	b.node.config.DiskBudget = 2 * tinyBudget
	for i := range wire.Commit(tinyRecords) {
		expect(t, "a commit", b.billing.do(b.link, wire.PositionAdvance, b.first+i), wire.OK)
		b.pass(TickInterval)
		expect(t, "the primary is full", b.node.budget.Full(), false)
		if i < tinyRecords*9/10 { // the last commits may give them room
			expect(t, "the backups are full", b.state.Full, true)
		}
	}
	b.expectWritesOnceAllIsRead(t)
}

func TestCommitsUnderAPrimaryWithALargerBudgetLeaveBackupsRoomForRemedies(t *testing.T) {
	b := newTinyBacklog(t, 0)
	b.shrink(reserve(tinyBudget)*5/4, b.backup(1), b.backup(2))
	b.node.config.DiskBudget = 2 * tinyBudget
	b.commitEach()
	b.expectWritesOnceAllIsRead(t)
}

func TestCommitsThatTakeMoreThanTheyFreeLeaveRoomForRemedies(t *testing.T) {
	for _, fileSystem := range []int64{tinyBudget, tinyBudget + tinyBudget/8} {
		b := newTinyBacklog(t, fileSystem)
		if _, most := b.commitEach(); most > fileSystem-reserve(tinyBudget)/16 {
			t.Fatalf("the log takes %d bytes of a file system of %d", most, fileSystem)
		}
		b.expectWritesOnceAllIsRead(t)
	}
}

func TestCommitsOfSmallRecordsKeepTheLogWithinItsBudget(t *testing.T) {
	b := newTinyBacklog(t, 0)
	b.billing.optional = true
	if _, most := b.commitEach(); most > tinyBudget {
		t.Fatalf("the log took %d bytes of %d", most, tinyBudget)
	}
	b.expectWritesOnceAllIsRead(t)
}

// Go's Commit, HTTPS and older clients wait for each commit, so none can be deferred.
func TestAwaitedCommitsOfSmallRecordsKeepTheLogWithinItsBudget(t *testing.T) {
	if _, most := newTinyBacklog(t, 0).commitEach(); most > tinyBudget {
		t.Fatalf("the log took %d bytes of %d", most, tinyBudget)
	}
}

func TestAwaitedCommitsOfSmallRecordsDrainAFullFileSystem(t *testing.T) {
	if refused, _ := newTinyBacklog(t, tinyBudget).commitEach(); refused > 0 {
		t.Fatalf("%d of %d commits were refused", refused, tinyRecords)
	}
}

func TestCommitsOfSmallRecordsDrainAFullFileSystem(t *testing.T) {
	b := newTinyBacklog(t, tinyBudget)
	b.billing.optional = true
	b.commitEach()
	const slack = 100 // records, which take a few commits' worth of log
	if stored := b.node.machine.broker.Consumers()()[0].Position; stored < b.first+tinyRecords-slack {
		t.Fatalf("the position is at record %d of %d", stored-b.first, tinyRecords)
	}
	b.expectWritesOnceAllIsRead(t)
}

// shrink puts replicas on file systems that leave them so many bytes in all, as if another program had been there before they
// could allocate their reserves.
func (l *link) shrink(free int64, replicas ...int) {
	l.leave(replicas, func(d *testDisk) {
		if err := d.HoldReserve(0, 1); err != nil {
			l.t.Fatal(err)
		}
		d.fs.LeaveFree(0)
		allocated, _ := d.Free()
		d.fs.LeaveFree(max(0, free-allocated))
	})
}

// crowd has another program take all but so many bytes of the replicas' free space.
func (l *link) crowd(free int64, replicas ...int) {
	l.leave(replicas, func(d *testDisk) { d.fs.LeaveFree(free) })
}

// leave changes the file systems of replicas once they hold both checkpoints, as those of a replica that has run for a while do.
func (l *link) leave(replicas []int, change func(*testDisk)) {
	for range 2 {
		if err := l.operate(broker.AppendConfigure(nil, broker.Limits{}, 0)); err != nil {
			l.t.Fatal(err)
		}
		for _, i := range replicas {
			l.nodes[i].vsr.Checkpoint()
		}
		l.pass(time.Second)
	}
	for _, i := range replicas {
		d := l.disks[i]
		d.free = realFree
		change(d)
	}
	l.pass(time.Second)
}

// The fixture takes an append that finds no space for fatal.
func TestCommitsOfSmallRecordsLeaveBackupsRoomForRemedies(t *testing.T) {
	slow.Skip(t)
	for _, free := range []int64{reserve(tinyBudget) / 2, reserve(tinyBudget) * 5 / 4} {
		for backups := 1; backups <= 2; backups++ {
			t.Run(fmt.Sprint(backups, " with ", free), func(t *testing.T) {
				b := newTinyBacklog(t, 0)
				b.shrink(free, []int{b.backup(1), b.backup(2)}[:backups]...)
				b.commitEach()
				b.expectWritesOnceAllIsRead(t)
			})
		}
	}
}

func TestPriorityWritesStopByTheBackupsReserveThoughThePrimaryIsFullToo(t *testing.T) {
	l, billing := stoppedConsumer(t, tinyBudget, 0)
	l.fill()
	l.shrink(reserve(tinyBudget)/2, l.backup(1), l.backup(2))
	l.useReserve(1)
	if free, _ := l.disks[l.backup(1)].Free(); free < reserve(tinyBudget)/3 {
		t.Fatalf("they left a backup %d bytes of a reserve of %d", free, reserve(tinyBudget))
	}
	expect(t, "a commit of everything", billing.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
	l.pass(5 * time.Second)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestReadersThatFreeNothingLeaveRoomForRemedies(t *testing.T) {
	slow.Skip(t)
	for name, small := range map[string][]int{"all": {0, 1, 2}, "the backups": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			l, billing := stoppedConsumer(t, tinyBudget, 0)
			l.fill()
			var replicas []int
			for _, nth := range small {
				replicas = append(replicas, l.backup(nth))
			}
			l.shrink(reserve(tinyBudget)/8, replicas...)
			expect(t, "the first connection", billing.connectMQTT(l), wire.Registered)
			for range 600 {
				billing.connectMQTT(l)
				follower{name: "audit"}.connectMQTT(l)
				l.pass(time.Second)
			}
			if free, _ := l.disks[l.backup(1)].Free(); free < reserve(tinyBudget)/20 {
				t.Fatalf("a backup has %d bytes free", free)
			}
			expect(t, "a commit of everything", billing.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
			l.pass(5 * time.Second)
			expect(t, "a write", l.write("late", 1, 100), wire.Applied)
		})
	}
}

// leaveFull returns by how much a disk that has been full for 100 s grows in the time that follows.
func leaveFull(t *testing.T, maxAge time.Duration, reader bool, length time.Duration) int64 {
	l, billing := stoppedConsumer(t, 2<<20, 0)
	expect(t, "the limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: maxAge}, broker.FieldMaxAge)), nil)
	l.fill()
	l.useReserve(priorityShare)
	growth := func(length time.Duration) int64 {
		before := l.node.Status().DiskUsed
		for range length / time.Second {
			if reader {
				billing.connectMQTT(l)
			}
			l.pass(time.Second)
		}
		return l.node.Status().DiskUsed - before
	}
	growth(100 * time.Second) // uses up what may be spent at once
	return growth(length)
}

func TestADiskThatIsLeftFullDoesNotGrow(t *testing.T) {
	expect(t, "its growth under an age limit", leaveFull(t, 24*time.Hour, false, 1000*time.Second), 0)
}

// Its allowance is renewed, though ever more rarely.
func TestAReaderThatReconnectsDoesNotGrowAFullDisk(t *testing.T) {
	var shown error
	grown := leaveFull(t, 0, true, 1000*time.Second)
	if grown > reserve(2<<20)/64 {
		t.Errorf("the log grew by %d bytes, which is more than two renewals", grown)
	} else if grown > 0 {
		shown = fmt.Errorf("the log grew by %d bytes", grown)
	}
	knownbug.Expect(t, shown)
}

func TestAPrimaryWithALargerBudgetKeepsRecordsWithinTheBackupsBudgets(t *testing.T) {
	l, _ := stoppedConsumer(t, tinyBudget, 0)
	l.fill()
	l.node.config.DiskBudget = 16 * tinyBudget
	var most int64
	for end := l.now + 5*time.Second; l.now < end; l.pass(TickInterval) {
		most = max(most, l.nodes[l.backup(1)].Status().DiskUsed)
	}
	if most > tinyBudget {
		t.Fatalf("with no writer, a backup took %d bytes of %d", most, tinyBudget)
	}
}

func TestAPrimaryWithALargerBudgetLeavesBackupsRoomForRemedies(t *testing.T) {
	for _, times := range []int64{2, 4, 16} {
		t.Run(fmt.Sprint(times, " times"), func(t *testing.T) {
			l, billing := stoppedConsumer(t, tinyBudget, 0)
			l.fill()
			l.shrink(reserve(tinyBudget), l.backup(1), l.backup(2))
			l.node.config.DiskBudget = times * tinyBudget
			l.pass(5 * time.Second)
			expect(t, "a commit of everything", billing.do(l, wire.PositionAdvance, l.state.Commit), wire.OK)
			l.pass(5 * time.Second)
			expect(t, "a write", l.write("late", 1, 100), wire.Applied)
		})
	}
}

// A bystander is a consumer with unread records on a full disk, whose log is held by one that is silent.
type bystander struct {
	*link
	audit    follower
	position wire.Commit
}

func newBystander(t *testing.T) (b *bystander, billing follower) {
	l, billing := stoppedConsumer(t, tinyBudget, 0)
	l.fill()
	b = &bystander{l, follower{name: "audit"}, l.state.Commit}
	expect(t, "audit opens", b.audit.do(l, wire.PositionOpen, b.position), wire.OK)
	l.useReserve(priorityShare)
	expect(t, "positions are rationed", l.node.standing(0).Overdraft >= routineShare, true)
	return b, billing
}

// creep commits one number at a time until it is refused, and returns how many commits were taken.
func (b *bystander) creep() (taken int) {
	for b.audit.do(b.link, wire.PositionAdvance, b.position+1) == wire.OK {
		b.position++
		taken++
	}
	return taken
}

// creepFor does so each second.
func (b *bystander) creepFor(d time.Duration) (taken int) {
	for end := b.now + d; b.now < end; b.pass(time.Second) {
		taken += b.creep()
	}
	return taken
}

// shrinkBudget lowers the budgets until so much of their reserve is used.
func (l *link) shrinkBudget(overdraft float64) {
	budget := int64(float64(l.node.Status().DiskUsed) / (0.9 + overdraft/10))
	for _, n := range l.nodes {
		n.config.DiskBudget = budget
	}
	l.pass(settleTime)
}

func TestAConsumerCommitsOnAFullDiskWhileTheOneThatHoldsTheLogIsSilent(t *testing.T) {
	for _, overdraft := range []float64{priorityShare, 1.5} {
		b, _ := newBystander(t)
		b.shrinkBudget(overdraft)
		expect(t, fmt.Sprint("its commit at ", overdraft), b.audit.do(b.link, wire.PositionAdvance, b.state.Commit), wire.OK)
	}
}

func TestCommitsThatFreeNothingStopAtAnAllowanceAndKeepNobodyFromOpening(t *testing.T) {
	b, billing := newBystander(t)
	before := b.node.Status().DiskUsed
	b.creep()
	b.creepFor(2 * settleTime) // its first renewals come soon
	expect(t, "commits after the allowance", b.creepFor(2*settleTime), 0)
	if grown := b.node.Status().DiskUsed - before; grown > reserve(tinyBudget)/16 {
		t.Fatalf("they took %d bytes", grown)
	}
	expect(t, "another opens", follower{name: "other"}.do(b.link, wire.PositionOpen, 0), wire.OK)
	expect(t, "the holder commits", billing.do(b.link, wire.PositionAdvance, b.state.Commit), wire.OK)
}

func TestCommitsThatFreeNothingStopBeforeTheReserveIsGone(t *testing.T) {
	b, _ := newBystander(t)
	b.shrinkBudget(0.85)
	b.creepFor(2 * settleTime)
	expect(t, "later commits", b.creepFor(2*settleTime), 0)
	expect(t, "the log is within its budget", b.node.Status().DiskUsed <= b.node.config.DiskBudget, true)
}

func TestCommitsThatFreeNothingLeaveTheEndOfAFileSystemsReserve(t *testing.T) {
	b, _ := newBystander(t)
	for range 2 { // the first time, the stores give up their third checkpoint files
		b.shrink(reserve(tinyBudget)*14/100, 0, 1, 2)
	}
	expect(t, "commits", b.creepFor(2*settleTime), 0)
}

func TestAConsumerThatCommitsOftenDoesNotWaitForTheOneThatHoldsTheLog(t *testing.T) {
	b, _ := newBystander(t)
	b.creep()
	got := b.audit.do(b.link, wire.PositionAdvance, b.state.Commit)
	expect(t, "its commit of everything, with its allowance used up", got, wire.OK)
}

func TestAReaderOnAFullDiskNeedsNoAllowanceToHearThatItsPositionWasDeleted(t *testing.T) {
	l, _ := stoppedConsumer(t, tinyBudget, 0)
	audit := follower{name: "audit"}
	expect(t, "audit opens", audit.do(l, wire.PositionOpen, 0), wire.OK)
	earlier := l.node.Status().Number
	expect(t, "a second process deletes it", audit.do(l, wire.PositionDelete, 0), wire.OK)
	l.pass(stateEvery)
	expect(t, "and makes it anew", audit.do(l, wire.PositionOpen, 0), wire.OK)
	gone := follower{name: "gone"}
	expect(t, "another opens", gone.do(l, wire.PositionOpen, 0), wire.OK)
	later := l.node.Status().Number
	expect(t, "and is deleted", gone.do(l, wire.PositionDelete, 0), wire.OK)
	l.fill()
	b := bystander{l, audit, l.state.Commit}
	expect(t, "it leaves the log to billing", audit.do(l, wire.PositionAdvance, b.position), wire.OK)
	l.useReserve(priorityShare)
	b.creep()
	l.useConsumersAllowance()

	advance := func(sender, name string, made wire.Commit) wire.Result {
		p := wire.Position{Op: wire.PositionAdvance, Commit: l.state.Commit, Name: []byte(name), Made: made}
		return l.positioned(l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindPosition, Name: []byte(sender), Body: wire.Frame(p.Append(nil)).Body()}))
	}
	head := l.node.Status().Head
	expect(t, "the reader of the earlier position", advance(audit.name, audit.name, earlier), wire.NotFound)
	expect(t, "the reader of the later one", advance(audit.name, audit.name, later), wire.RetryLater)
	expect(t, "a reader that does not say which", advance(audit.name, audit.name, 0), wire.RetryLater)
	expect(t, "another credential", advance("stranger", audit.name, earlier), wire.RetryLater)
	expect(t, "the reader of one that stays deleted", advance(gone.name, gone.name, later), wire.NotFound)
	expect(t, "the reader of one that this log has yet to make", advance(gone.name, gone.name, l.state.Commit+1000), wire.RetryLater)
	expect(t, "the head of the log", l.node.Status().Head, head)
}

func TestAFullDiskSaysThatItHasDeferredAnOptionalCommit(t *testing.T) {
	b := newTinyBacklog(t, 0)
	b.useReserve(routineShare)
	optional, position := b.billing, func() wire.Commit { return b.node.machine.broker.Consumers()()[0].Position }
	optional.optional = true
	expect(t, "a commit that is awaited", b.billing.do(b.link, wire.PositionAdvance, b.first+5), wire.OK)
	expect(t, "an optional one", optional.do(b.link, wire.PositionAdvance, b.first+6), wire.Deferred)
	expect(t, "the position", position(), b.first+5)
	expect(t, "one that passes more", optional.do(b.link, wire.PositionAdvance, b.first+1000), wire.OK)
	expect(t, "the position", position(), b.first+1000)
}
