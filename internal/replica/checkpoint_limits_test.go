package replica

import (
	"crypto/sha512"
	"fmt"
	"testing"
	"time"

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
	expect(t, "the outcome", shown, nil)
	lowered := l.node.applied.keeping.Limit
	l.restartAll()
	l.pass(settleTime)
	l = l.connect(l.primary())
	expect(t, "the limit is lower, also after a restart", lowered < tinyBudget*3/4 && l.node.applied.keeping.Limit < tinyBudget*3/4, true)

	expect(t, "a limit beyond the disk", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 2 * tinyBudget}, broker.FieldMaxBytes)), nil)
	l.pass(time.Second)
	expect(t, "the limit in force", l.node.applied.keeping.Limit, 2*tinyBudget)
}

func TestAFullDiskHasAllowedForTheCheckpointsOfNewGateways(t *testing.T) {
	const budget = 8 << 20
	l, _ := stoppedConsumer(t, budget, 0)
	l.allowTopics(t, 100_000)
	for n := 0; l.disks[0].Used() < budget/5*3; n++ {
		expect(t, "a write", l.write(fmt.Sprint("meter-", n), 1, budget/500), wire.Applied)
		l.pass(2 * TickInterval)
	}
	// Their names differ throughout, so that a checkpoint grows nearly as fast as the log.
	for gateway, result := 0, wire.Applied; result == wire.Applied; gateway++ {
		name := fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, gateway)))
		result = l.outcome(l.settle(submitOf(fmt.Sprint("g", gateway), 1, 1, "t/"+name+name[:120])))
		l.pass(TickInterval)
	}
	for _, age := range []time.Duration{time.Hour, 2 * time.Hour} { // as many checkpoints as freeing the log takes
		expect(t, "a change", l.operate(broker.AppendConfigure(nil, broker.Limits{MaxAge: age}, broker.FieldMaxAge)), nil)
		for _, n := range l.nodes {
			n.vsr.Checkpoint()
		}
		l.pass(time.Second)
	}
	if used := l.node.Status().DiskUsed; used > budget*91/100 {
		t.Errorf("%d bytes of %d are used", used, budget)
	}
}
