package replica

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// writeAndRead has a meter write so many bytes, which billing reads at once. A refusal may not last.
func (l *link) writeAndRead(billing follower, size, bytes int) {
	for request := range wire.RequestNum(bytes / size) {
		for began := l.now; l.write("meter", request+1, size) != wire.Applied; l.pass(100 * time.Millisecond) {
			if l.now-began > 10*time.Second {
				l.t.Fatalf("write %d is still refused: %+v", request+1, l.node.Status().Holders)
			}
		}
		if request%8 == 0 {
			billing.do(l, wire.PositionAdvance, l.node.Status().Number)
			l.pass(2 * TickInterval)
		}
	}
}

func TestRecordsThatHaveBeenReadDoNotStopTheirWriter(t *testing.T) {
	const budget, fileSystem = 32 << 20, 10 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/4 })
	for _, d := range c.disks {
		d.free = realFree
		d.fs.SetCapacity(fileSystem)
	}
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	expect(t, "a command that nobody reads", l.command(1, "valves/7"), wire.Applied)
	l.writeAndRead(billing, 2000, 2*fileSystem)
	l.pass(5 * time.Second)
	expect(t, "how much is kept while there is room", l.node.applied.Limits.KeepBytes, budget/4)
}

func TestLargeUnreadRecordsAreKeptIfTheyFit(t *testing.T) {
	const budget, large = 32 << 20, 256 << 10
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.KeepBytes = budget, budget/4 })
	l, billing := c.connect(c.primary()), follower{name: "billing", prefix: "t/"}
	expect(t, "billing opens", billing.do(l, wire.PositionOpen, 0), wire.OK)
	for request := range wire.RequestNum(KeptLimit(budget) / 2 / large) {
		expect(t, "a large record", l.outcome(l.settle(submitOf("firmware", request+1, large, "images/1"))), wire.Applied)
	}
	l.writeAndRead(billing, 4000, budget)
}
