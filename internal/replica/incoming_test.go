package replica

import (
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
)

func TestABackupOnAFullFileSystemTakesALargerCheckpointInPlaceOfReleasedLog(t *testing.T) {
	l, billing := stoppedConsumer(t, 16<<20, 0)
	var early Status
	for request := range wire.RequestNum(70) {
		expect(t, "a write", l.write("0", request+1, 100_000), wire.Applied)
		if request == 1 {
			early = l.node.Status()
		}
	}
	full, written := l.backup(1), l.node.Status().Head
	l.shrink(100<<10, full)
	l.makeTopics(48_000)
	l.node.config.Limits.KeepBytes = 0
	held := l.nodes[full].Status().Head

	expect(t, "billing commits a little", billing.do(l, wire.PositionAdvance, early.Number), wire.OK)
	l.pass(settleTime)
	expect(t, "the backup's head, while too little is released", l.nodes[full].Status().Head, held)
	_, _, lacking := l.disks[full].Hole(early.Head+1, written)
	expect(t, "it has deleted unread records", lacking, false)

	expect(t, "billing commits all", billing.do(l, wire.PositionAdvance, l.node.Status().Number), wire.OK)
	l.pass(settleTime)
	expect(t, "the backup's head", l.nodes[full].Status().Head, l.node.Status().Head)
}

func TestABackupTakesALargerCheckpointThoughItStartsWithUnreadableFiles(t *testing.T) {
	// No checkpoint covers its log then. If that has been trimmed, all of it lies after the head.
	for _, trimmed := range []bool{false, true} {
		l, billing := stoppedConsumer(t, 16<<20, 0)
		l.node.config.Limits.KeepBytes = 0
		release := func() {
			expect(t, "billing commits", billing.do(l, wire.PositionAdvance, l.node.Status().Number), wire.OK)
		}
		for request := range wire.RequestNum(80) {
			if expect(t, "a write", l.write("0", request+1, 100_000), wire.Applied); trimmed && request == 10 {
				release()
				l.pass(settleTime)
			}
		}
		full := l.backup(1)
		l.shrink(100<<10, full)
		l.makeTopics(48_000)
		d := l.disks[full]
		old := d.fs.Clone(1)
		release()
		l.pass(settleTime)

		names, _ := old.List()
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "checkpoint-") })
		for _, name := range names {
			old.LoseSector(name, 0)
		}
		s, found, err := store.Open(old, store.Identity{Replica: full}, store.Options{SegmentSize: store.SegmentSizeFor(16 << 20)})
		expect(t, "opening", err, nil)
		expect(t, "the damage is provisional", s.Provisional(), true)
		d.Store, d.fs = s, old
		l.nodes[full] = New(l.nodes[full].config, testHost{l.cluster, full}, d, found)
		l.pass(settleTime)
		expect(t, "the backup's head", l.nodes[full].Status().Head, l.node.Status().Head)
	}
}
