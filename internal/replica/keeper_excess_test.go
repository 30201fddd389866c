package replica

import (
	"slices"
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

// The log is short enough to be kept whole, so only the lack of any gain speaks against copying it.
func TestAFullFileSystemCopiesNoLogThatIsAllUnread(t *testing.T) {
	for _, size := range []int{200, 1000, 5000} {
		l, _ := stoppedConsumer(t, 32<<20, 0)
		for request := wire.RequestNum(1); l.node.Status().DiskUsed < 2<<20; request += 16 {
			l.settle(submitOf("meter", request, size, slices.Repeat([]string{"t/reading"}, 16)...))
			l.pass(TickInterval)
		}
		l.crowd(0, 0, 1, 2)
		l.pass(settleTime)
		expect(t, "the disk is full", l.state.Full, true)
		if copied := l.node.counts.KeptCopied; copied > 0 {
			t.Errorf("it copied %d bytes of records of %d", copied, size)
		}
	}
}
