package replica

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The file system is far smaller than the budget, and the records fit it well.
func TestReleasedLogAndSparesNeverFillAFileSystem(t *testing.T) {
	const budget, fileSystem, retained = 16 << 20, 4 << 20, 400 << 10
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.MaxBytes = budget, retained })
	for _, d := range c.disks {
		d.free = realFree
		d.fs.SetCapacity(fileSystem)
	}
	l := c.connect(c.primary())
	for request := range wire.RequestNum(2000) {
		expect(t, "write "+strconv.FormatUint(uint64(request), 10), l.write("a", request+1, 10_000), wire.Applied)
		c.pass(8 * TickInterval)
	}
}

func TestSparesMakeWayForAnotherProgram(t *testing.T) {
	const budget = 16 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget = budget })
	l := c.connect(c.primary())
	request := wire.RequestNum(1)
	for ; l.write("a", request, 50_000) == wire.Applied; request++ {
		c.pass(TickInterval)
	}
	l.fill()
	p := wire.Position{Op: wire.PositionOpen, Commit: l.state.Commit, Name: []byte("all")}
	l.send(wire.Batch{Control: true}, wire.KindPosition, "reader", p.Append(nil))
	c.pass(5 * time.Second)
	for _, d := range c.disks {
		u := d.Usage()
		if u.Spare < budget/4 {
			t.Fatalf("the test needs spares: %+v", u)
		}
		d.free = realFree
		d.fs.SetCapacity(u.Used() + u.Spare + budget/20)
	}
	c.pass(time.Second)
	expect(t, "a write", l.write("a", request, 50_000), wire.Applied)
}

func TestLargeStateFitsTwiceInTheBudgetAndIsThenNamed(t *testing.T) {
	const budget = 2 << 20
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.MaxBytes = budget, 16<<10 })
	l := c.connect(c.primary())
	for gateway := 0; ; gateway++ {
		id := l.submit(strconv.Itoa(gateway), 1, 1)
		if gateway%20 != 0 {
			continue
		}
		if c.pass(10 * TickInterval); l.outcome(id) == wire.Applied {
			continue
		}
		if c.pass(5 * time.Second); l.state.Full {
			break
		}
	}
	room := l.node.Status().Room
	expect(t, "the cause", room.Shortage, "checkpoints")
	expect(t, "releasing records would not help", room.Beyond, true)
	chunk, err := c.disks[l.node.config.Index].CheckpointChunk(0, 0, 4096)
	if err != nil || chunk.Size < budget*38/100 {
		t.Fatalf("writes stopped with a checkpoint of only %d bytes (%v)", chunk.Size, err)
	}
}

func TestALargeStateIsCheckpointedLessOften(t *testing.T) {
	const budget, size, writes = 2 << 20, 2000, 2000
	checkpoints := func(gateways int) uint64 {
		c := newCluster(t, func(c *Config) { c.DiskBudget, c.Limits.MaxBytes = budget, 16<<10 })
		l := c.connect(c.primary())
		for gateway := range gateways {
			l.submit(strconv.Itoa(gateway), 1, 1)
			c.pass(TickInterval)
		}
		before := l.node.Status().Checkpoints
		for request := range wire.RequestNum(writes) {
			expect(t, "a write", l.write("a", request+1, size), wire.Applied)
			c.pass(4 * TickInterval)
		}
		return l.node.Status().Checkpoints - before
	}
	small, large := checkpoints(0), checkpoints(1000)
	if large > small*6/10 || large < size*writes/(budget/8)*8/10 {
		t.Errorf("%d checkpoints of a small state, and %d of a large one", small, large)
	}
}

// Copies of them would make the disk full early, and then seem to give room back.
func TestUnreadRecordsThatCannotAllBeKeptAreNotCopied(t *testing.T) {
	for seed := range uint64(8) { // of the survey's samples
		c := newCluster(t, func(c *Config) { c.DiskBudget = 16 << 20 })
		c.random = rand.New(rand.NewPCG(seed, 0))
		l := c.connect(c.primary())
		for request := wire.RequestNum(1); l.write("a", request, 100_000) == wire.Applied; request++ {
			c.pass(TickInterval)
		}
		c.pass(10 * keepPause)
		expect(t, "bytes copied", l.node.Status().Work.KeptCopied, 0)
		expect(t, "the disk is full", l.state.Full, true)
	}
}
