package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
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
