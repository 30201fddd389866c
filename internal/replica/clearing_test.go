package replica

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A largeFleet writes to many topics in turn, for a consumer that reads only when it is told to.
type largeFleet struct {
	*sparingRig
	billing      follower
	topics, next int
}

func newLargeFleet(t *testing.T, budget int64, topics int) *largeFleet {
	c := newCluster(t, func(c *Config) { c.DiskBudget, c.ManyTopics, c.Limits.KeepBytes = budget, topics/4, budget/4 })
	f := &largeFleet{sparingRig: &sparingRig{link: c.connect(c.primary()), t: t}, billing: follower{name: "billing", prefix: "t/"}, topics: topics}
	expect(t, "billing opens", f.billing.do(f.link, wire.PositionOpen, 0), wire.OK)
	f.allowTopics(t, 8*topics)
	return f
}

// writeBatch stores a thousand records of a size, and reports whether none was refused for space.
func (f *largeFleet) writeBatch(size int) bool {
	var commands []wire.Command
	first := wire.RequestNum(f.next/64 + 1)
	for gateway := range 64 {
		var topics []string
		for range wire.MaxWindow {
			topics, f.next = append(topics, fmt.Sprint("t/", f.next%f.topics)), f.next+1
		}
		commands = append(commands, submitOf(fmt.Sprint("g", gateway), first, size, topics...))
	}
	shed := f.node.counts.Shed
	f.sendCommands(wire.Batch{}, commands...)
	f.drain()
	f.pass(TickInterval)
	return f.node.counts.Shed == shed
}

// creep runs the cluster with a tick after every few jobs, so that a pass of the sweep takes time, until something holds.
func (f *largeFleet) creep(until func() bool) {
	for end := f.now + time.Minute; !until(); f.now += TickInterval {
		if f.now > end {
			f.t.Fatal("it has not come about")
		}
		for _, n := range f.nodes {
			n.Tick()
		}
		for jobs := 0; jobs < 20 && len(f.queue) > 0; jobs++ {
			next := f.queue[0]
			f.queue = f.queue[1:]
			next()
		}
	}
}

func TestAFullDiskIsFreedWithoutAPassOverAllTopics(t *testing.T) {
	t.Parallel()
	f := newLargeFleet(t, 32<<20, 150_000)
	f.issue(follower{name: "meter", prefix: "commands/", gateway: true})
	var commands []wire.Commit
	var read, unread wire.Commit
	for batches := 0; f.writeBatch(40); batches++ {
		if batches < 60 {
			commands = append(commands, f.store(fmt.Sprint("commands/", batches), 50))
		} else if read == 0 {
			read, unread = f.node.Status().Number, f.store("t/last", 10)
		}
	}
	f.fill()
	f.pass(3 * time.Second)

	passes, retained := f.node.applied.passes, f.node.applied.keeping.Behind(0)
	f.billing.send(f.link, wire.PositionAdvance, read)
	f.creep(func() bool { return f.node.applied.keeping.Behind(0) < retained-2<<20 })
	expect(t, "passes of the sweep until the floor has risen", f.node.applied.passes-passes, 0)

	f.pass(3 * time.Second)
	expect(t, "the disk is full", f.node.applied.Full, false)
	expect(t, "the floor has passed some commands", f.node.applied.floor > commands[10], true)
	expect(t, "the unread record is retained", f.retains("t/last", unread), true)
	for i, command := range commands {
		expect(t, "a command is retained", f.retains(fmt.Sprint("commands/", i), command), true)
	}
}

func TestRecordsThatAreReadAtOnceNeverFillADiskOfManyTopics(t *testing.T) {
	t.Parallel()
	f := newLargeFleet(t, 24<<20, 200_000)
	for batch := range 400 {
		if !f.writeBatch(100) {
			t.Fatalf("batch %d was refused, with %+v", batch, f.disks[f.backup(0)].Usage())
		}
		f.billing.do(f.link, wire.PositionAdvance, f.node.Status().Number)
	}
	expect(t, "the topics", f.node.machine.broker.Stats().Topics, f.topics)
}
