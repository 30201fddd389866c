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
	knownbug.Expect(t, commitEmptyRecordsInTurn(t, "audit", "fraud", "forecast"))
}

func TestTwoConsumersThatCommitEachEmptyRecordInTurnKeepTheLogWithinItsBudget(t *testing.T) {
	if err := commitEmptyRecordsInTurn(t, "audit"); err != nil {
		t.Fatal(err)
	}
}

// commitEmptyRecordsInTurn has billing and some others read a full disk. It returns an error if the log passes its budget.
func commitEmptyRecordsInTurn(t *testing.T, others ...string) (shown error) {
	l, billing := stoppedConsumer(t, tinyBudget, 0)
	consumers := []follower{billing}
	for _, name := range others {
		other := follower{name: name, prefix: "t/"}
		expect(t, name+" opens", other.do(l, wire.PositionOpen, 0), wire.OK)
		consumers = append(consumers, other)
	}
	first := l.node.Status().Number
	for request := wire.RequestNum(1); request < tinyRecords; request += wire.MaxWindow {
		l.settle(submitOf("tiny", request, 0, slices.Repeat([]string{"t/"}, wire.MaxWindow)...))
	}
	l.fill()
	expect(t, "the writes stay within the budget", l.node.Status().DiskUsed <= tinyBudget, true)
	for i := wire.Commit(0); i < tinyRecords && shown == nil; i++ {
		for _, consumer := range consumers {
			expect(t, "a commit", consumer.do(l, wire.PositionAdvance, first+i), wire.OK)
		}
		if l.pass(TickInterval); l.node.Status().DiskUsed > tinyBudget {
			shown = fmt.Errorf("the log passed its budget after %d commits", i)
		}
	}
	return shown
}
