package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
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
	_, most := newTinyBacklog(t, 0).commitEach()
	knownbug.Expect(t, errorIf(most > tinyBudget, "the log took %d bytes of %d", most, tinyBudget))
}

func TestCommitsOfSmallRecordsDrainAFullFileSystem(t *testing.T) {
	refused, _ := newTinyBacklog(t, tinyBudget).commitEach()
	knownbug.Expect(t, errorIf(refused > 0, "%d of %d commits were refused", refused, tinyRecords))
}

func TestCommitsOfSmallRecordsLeaveBackupsRoomForRemedies(t *testing.T) {
	b := newTinyBacklog(t, 0)
	// The backups' file systems only report their size, since the fixture takes a failed append for fatal.
	small := []*testDisk{b.disks[b.backup(1)], b.disks[b.backup(2)]}
	var most int64
	for i := range wire.Commit(tinyRecords) {
		for _, d := range small {
			d.free, most = max(0, tinyBudget-d.Used()), max(most, d.Used())
		}
		b.pass(TickInterval)
		b.billing.do(b.link, wire.PositionAdvance, b.first+i)
	}
	knownbug.Expect(t, errorIf(most > tinyBudget-reserve(tinyBudget)/16, "a backup's log took %d bytes of a file system of %d", most, tinyBudget))
}

func TestADiskThatIsLeftFullDoesNotGrow(t *testing.T) {
	const seconds = 100
	for name, c := range map[string]struct {
		maxAge time.Duration
		reader bool
	}{"with an age limit": {maxAge: 24 * time.Hour}, "with a reader that reconnects": {reader: true}} {
		t.Run(name, func(t *testing.T) {
			l, billing := stoppedConsumer(t, 2<<20, 0)
			expect(t, "the limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: c.maxAge}, broker.FieldMaxAge)), nil)
			l.fill()
			l.useReserve(priorityShare)
			growth := func() int64 {
				before := l.node.Status().DiskUsed
				for range seconds {
					if c.reader {
						billing.connectMQTT(l)
					}
					l.pass(time.Second)
				}
				return l.node.Status().DiskUsed - before
			}
			growth() // uses up what may be spent at once
			grown := growth()
			knownbug.Expect(t, errorIf(grown > 0, "the log grew by %d bytes in %d s", grown, seconds))
		})
	}
}

func errorIf(wrong bool, format string, args ...any) error {
	if !wrong {
		return nil
	}
	return fmt.Errorf(format, args...)
}
