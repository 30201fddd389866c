package replica

import (
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// spoilOnFullFileSystem leaves a backup less space than one segment takes, and makes six of its segments unreadable.
func spoilOnFullFileSystem(t *testing.T, otherIsAway bool) (l *link, full int, spoilt []string) {
	l, _ = stoppedConsumer(t, 16<<20, 0)
	for request := range wire.RequestNum(80) {
		expect(t, "a write", l.write("0", request+1, 100_000), wire.Applied)
	}
	full = l.backup(1)
	l.shrink(300<<10, full)
	if otherIsAway {
		l.dead = l.nodes[l.backup(2)]
		l.pass(settleTime)
	}
	fs := l.disks[full].fs
	names, _ := fs.List()
	spoilt = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })[2:8]
	fs.RefuseReads(func(name string, _, _ int64) bool { return slices.Contains(spoilt, name) })
	return l, full, spoilt
}

func (l *link) restartOnItsDisk(t *testing.T, index int) {
	d, config := l.disks[index], l.nodes[index].config
	d.fs.Kill()
	s, found, err := store.Open(d.fs, store.Identity{Replica: index}, store.Options{SegmentSize: store.SegmentSizeFor(config.DiskBudget)})
	expect(t, "opening", err, nil)
	d.Store = s
	l.nodes[index] = New(config, testHost{l.cluster, index}, d, found)
}

// meetErrors has a running replica read its whole log.
func (l *link) meetErrors(index int) {
	for op := range l.nodes[index].Status().Head {
		_, _ = l.disks[index].Reread(op+1, 1)
	}
}

func (l *link) hasHole(index int) bool {
	s := l.nodes[index].Status()
	_, _, found := l.disks[index].Hole(max(s.Keep, vsr.Op(1)), s.Head)
	return found
}

// See journal/bugs/a-full-file-system-kept-unreadable-segments.md.
func TestAReplicaOnAFullFileSystemReplacesUnreadableSegments(t *testing.T) {
	l, full, _ := spoilOnFullFileSystem(t, false)
	l.restartOnItsDisk(t, full)
	l.pass(settleTime)
	expect(t, "the disk is whole", l.nodes[full].Status().Whole, true)
}

func TestARunningReplicaOnAFullFileSystemReplacesUnreadableSegments(t *testing.T) {
	l, full, _ := spoilOnFullFileSystem(t, false)
	l.meetErrors(full)
	expect(t, "it has a hole", l.hasHole(full), true)
	l.pass(settleTime)
	expect(t, "it still has a hole", l.hasHole(full), false)
}

func TestUnreadableSegmentsStayWhileAnotherReplicaIsAway(t *testing.T) {
	l, full, spoilt := spoilOnFullFileSystem(t, true)
	l.restartOnItsDisk(t, full)
	l.pass(settleTime)
	names, _ := l.disks[full].fs.List()
	for _, name := range spoilt {
		expect(t, name+" is there", slices.Contains(names, name), true)
	}
}
