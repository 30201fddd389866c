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

// writeAndRead has a meter write so many bytes, which billing reads at once. A refusal may not last.
func (l *link) writeAndRead(billing follower, size, bytes int) {
	l.writeAndReadAs("meter", billing, size, bytes)
}

func (l *link) writeAndReadAs(meter string, billing follower, size, bytes int) {
	for request := range wire.RequestNum(bytes / size) {
		for began := l.now; l.write(meter, request+1, size) != wire.Applied; l.pass(100 * time.Millisecond) {
			if l.now-began > 10*time.Second {
				l.t.Fatalf("write %d is still refused: %+v", request+1, l.node.Status().Holders)
			}
		}
		if request%8 == 0 {
			billing.do(l, wire.PositionAdvance, l.node.Status().Number)
			l.pass(2 * TickInterval)
		}
	}
}

func TestRecordsThatHaveBeenReadDoNotStopTheirWriter(t *testing.T) {
	const budget, fileSystem = 32 << 20, 10 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/4 })
	for _, d := range c.disks {
		d.free = realFree
		d.fs.SetCapacity(fileSystem)
	}
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	expect(t, "a command that nobody reads", l.command(1, "valves/7"), wire.Applied)
	l.writeAndRead(billing, 2000, 2*fileSystem)
	l.pass(5 * time.Second)
	expect(t, "how much is kept while there is room", l.node.applied.Limits.KeepBytes, budget/4)
}

func TestLargeUnreadRecordsAreKeptIfTheyFit(t *testing.T) {
	const budget, large = 32 << 20, 256 << 10
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/4 })
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	for request := range wire.RequestNum(KeptLimit(budget) / 2 / large) {
		expect(t, "a large record", l.outcome(l.settle(submitOf("firmware", request+1, large, "images/1"))), wire.Applied)
	}
	l.writeAndRead(billing, 4000, budget)
}

// readLogAfter returns a cluster whose log begins with so many bytes that nobody reads, and goes on with far more that have been read.
func readLogAfter(t *testing.T, budget int64, unread int) (*link, follower) {
	const size = 6000
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/4 })
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	for request := range wire.RequestNum(unread / size) {
		expect(t, "an unread record", l.outcome(l.settle(submitOf("firmware", request+1, size, "images/1"))), wire.Applied)
	}
	l.writeAndRead(billing, size, int(budget/6))
	return l, billing
}

// crowdedBackups returns such a cluster, whose backups have only so many bytes left, their reserves included.
func crowdedBackups(t *testing.T, budget int64, unread, free int) *link {
	l, _ := readLogAfter(t, budget, unread)
	l.shrink(int64(free), l.backup(1), l.backup(2))
	l.pass(10 * time.Second)
	return l
}

func TestKeepingMakesRoomOnBackupsThatAnotherProgramHasCrowded(t *testing.T) {
	const budget = 32 << 20
	for name, c := range map[string]struct{ unread, free int }{
		"more than an eighth of the log":  {1500 << 10, 2 << 20},
		"more than there is space for":    {3 << 20, 2 << 20},
		"a little, with hardly any space": {12 << 10, 150 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			l := crowdedBackups(t, budget, c.unread, c.free)
			expect(t, "a write", l.write("late", 1, 100), wire.Applied)
		})
	}
}

func TestCopiesLeaveTheBackupsSpaceForARemedy(t *testing.T) {
	const budget, free = 32 << 20, 750 << 10
	l := crowdedBackups(t, budget, 1500<<10, free)
	for _, backup := range []int{l.backup(1), l.backup(2)} {
		if left, _ := l.disks[backup].Free(); left < reserve(budget)/32 {
			t.Fatalf("a backup has %d bytes free", left)
		}
	}
	expect(t, "a size limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1 << 20}, broker.FieldMaxBytes)), nil)
	l.pass(5 * time.Second)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestARemedyCommitsThoughAnotherProgramHasTakenAllTheSpace(t *testing.T) {
	const size = 200_000
	l, _ := stoppedConsumer(t, 32<<20, 0)
	request := wire.RequestNum(1)
	for ; request <= 30; request++ {
		expect(t, "a write", l.write("meter", request, size), wire.Applied)
	}
	l.crowd(0, l.backup(1), l.backup(2))
	for l.write("meter", request, size) == wire.Applied { // into files that the backups have already
		request++
		l.pass(200 * time.Millisecond)
	}
	l.pass(2 * time.Second)
	outcome := errors.New("no answer")
	limit := broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1 << 20}, broker.FieldMaxBytes)
	l.node.Commit(limit, 1, func(_ wire.Commit, err error) { outcome = err })
	l.pass(10 * time.Second)
	expect(t, "the size limit", outcome, nil)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestCopiesThatFreeNothingLeaveSpaceForANewConsumer(t *testing.T) {
	l, saver := crowdedBackups(t, 32<<20, 1500<<10, 750<<10), follower{name: "saver", prefix: "images/"}
	expect(t, "a write before the records are read", l.write("late", 1, 100) == wire.Applied, false)
	expect(t, "the saver opens", saver.do(l, wire.PositionOpen, 0), wire.OK)
	l.pass(time.Second)
	expect(t, "it commits", saver.do(l, wire.PositionAdvance, l.node.Status().Number), wire.OK)
	l.pass(5 * time.Second)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

func TestCopiesLeaveSpaceForARemedyAfterRestarts(t *testing.T) {
	const budget = 32 << 20
	l := crowdedBackups(t, budget, 1500<<10, 750<<10)
	capacities := map[*testDisk]int64{}
	for _, i := range []int{l.backup(1), l.backup(2)} {
		d := l.disks[i]
		d.free, _ = d.Free()
		capacities[d] = d.Used() + d.free
		d.fs.SetCapacity(budget) // the fixture takes an append that finds no space for fatal
	}
	for restarts := 1; restarts <= 3; restarts++ {
		l.restartAll()
		for end := l.now + 5*time.Second; l.now < end; l.pass(TickInterval) {
			for d, capacity := range capacities {
				if d.free = max(0, capacity-d.Used()); d.free < reserve(budget)/64 {
					t.Fatalf("restart %d led to %d bytes of copies, and a backup has %d free", restarts, l.primary().counts.KeptCopied, d.free)
				}
			}
		}
	}
}

// The backups' reserves are 3.2 MiB each, and the copies may take seven eighths of that.
func TestCopiesThatWouldJustFitAreMade(t *testing.T) {
	for _, c := range []struct{ unread, free int }{{400 << 10, 512 << 10}, {400 << 10, 0}, {2700 << 10, 0}} {
		l, billing := readLogAfter(t, 32<<20, c.unread)
		l.crowd(int64(c.free), l.backup(1), l.backup(2))
		l.writeAndReadAs("late", billing, 6000, 2<<20)
		if kept := l.node.applied.keeping.Bytes; kept < int64(c.unread)*9/10 {
			t.Errorf("%+v: %d bytes are kept", c, kept)
		}
	}
}

// The other program was there first, so the backups could not allocate their reserves.
func TestCopiesThatWouldJustFitAreMadeWithoutAReserve(t *testing.T) {
	l := crowdedBackups(t, 32<<20, 400<<10, 512<<10)
	expect(t, "a write", l.write("late", 1, 100), wire.Applied)
}

// Whether or not the copies fit, they must leave what a remedy needs.
func TestARemedyCommitsAfterCopiesThatNearlyFit(t *testing.T) {
	slow.Skip(t)
	for unread := 380 << 10; unread <= 520<<10; unread += 20 << 10 {
		l := crowdedBackups(t, 32<<20, unread, 512<<10)
		expect(t, "a size limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1 << 20}, broker.FieldMaxBytes)), nil)
		l.pass(5 * time.Second)
		expect(t, fmt.Sprint("a write after ", unread, " unread bytes"), l.write("late", 1, 100), wire.Applied)
	}
}
