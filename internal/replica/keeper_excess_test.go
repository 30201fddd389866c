package replica

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A salvage can leave that many, and so can a budget that is lowered.
func TestKeptRecordsThatFillHalfTheBudgetAreNotCopiedForEver(t *testing.T) {
	const budget, large = 32 << 20, 64 << 10
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/64 })
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	for request := range wire.RequestNum(KeptLimit(budget) * 3 / 4 / large) {
		expect(t, "a large record", l.outcome(l.settle(submitOf("firmware", request+1, large, "images/1"))), wire.Applied)
	}
	l.writeAndRead(billing, 4000, budget*5/8)
	billing.do(l, wire.PositionAdvance, l.node.Status().Number)
	kept := l.node.applied.keeping.Bytes
	expect(t, "records are kept", kept > 0, true)
	l.node.config.DiskBudget = kept * 7 / 4
	l.pass(3 * time.Second)
	before := l.node.counts.KeptCopied
	l.pass(3 * time.Second)
	expect(t, "the bytes that an idle cluster copies", l.node.counts.KeptCopied-before, 0)
}
