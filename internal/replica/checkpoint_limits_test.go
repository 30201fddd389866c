package replica

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// writeNewTopic is the first write of a gateway, to a topic that makes the checkpoints grow.
func (l *link) writeNewTopic(gateway int) wire.Result {
	name := fmt.Sprintf("%0100d", gateway)
	result := l.outcome(l.settle(submitOf(name, 1, 10, "t/"+name)))
	l.pass(TickInterval)
	return result
}

func (l *link) allowTopics(t *testing.T, count int) {
	expect(t, "the limits", l.operate(broker.AppendConfigure(nil, broker.Limits{Topics: count, Receipts: count}, broker.FieldTopics|broker.FieldReceipts)), nil)
}

func TestASizeLimitOfThreeQuartersFreesADiskThatCheckpointsHelpToFill(t *testing.T) {
	l, _ := stoppedConsumer(t, tinyBudget, 0)
	l.allowTopics(t, 100_000)
	expect(t, "the limit", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxBytes: tinyBudget * 3 / 4}, broker.FieldMaxBytes)), nil)
	for gateway := 0; l.disks[0].Checkpoints() < tinyBudget/5; gateway++ {
		expect(t, "a gateway's first write", l.writeNewTopic(gateway), wire.Applied)
	}
	var shown error
	for n := 0; n < 1000 && shown == nil; n++ { // which is twice the budget
		if l.write(fmt.Sprint("meter-", n), 1, tinyBudget/500) != wire.Applied {
			if l.pass(time.Minute); l.write(fmt.Sprint("late-", n), 1, 100) != wire.Applied {
				shown = fmt.Errorf("writes have been refused for a minute, with %+v", l.disks[0].Usage())
			}
		}
		l.pass(2 * TickInterval)
	}
	knownbug.Expect(t, shown)
}
