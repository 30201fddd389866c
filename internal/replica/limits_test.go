package replica

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// See journal/bugs/small-commits-never-drained-full-disk.md.
func TestAwaitedCommitsOfRecordsSmallerThanACommitKeepTheLogWithinItsBudget(t *testing.T) {
	l, billing := stoppedConsumer(t, tinyBudget, 0)
	audit := follower{name: "audit", prefix: "t/"}
	expect(t, "audit opens", audit.do(l, wire.PositionOpen, 0), wire.OK)
	first := l.node.Status().Number
	for request := wire.RequestNum(1); request < tinyRecords; request += wire.MaxWindow {
		l.settle(submitOf("tiny", request, 0, slices.Repeat([]string{"t/"}, wire.MaxWindow)...))
	}
	l.fill()
	expect(t, "the writes stay within the budget", l.node.Status().DiskUsed <= tinyBudget, true)
	var shown error
	for i := wire.Commit(0); i < tinyRecords && shown == nil; i++ {
		for _, consumer := range []follower{billing, audit} {
			expect(t, "a commit", consumer.do(l, wire.PositionAdvance, first+i), wire.OK)
		}
		if l.pass(TickInterval); l.node.Status().DiskUsed > tinyBudget {
			shown = fmt.Errorf("the log passed its budget after %d commits", i)
		}
	}
	knownbug.Expect(t, shown)
}
