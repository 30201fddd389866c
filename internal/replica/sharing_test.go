package replica

import (
	"strconv"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// entriesFor returns how many entries the primary makes of 100 ms in which each of ten edges sends a batch every millisecond.
func entriesFor(t *testing.T, sharing int) uint64 {
	c := newCluster(t, func(c *Config) { c.DiskBudget = 1 << 30 })
	primary := c.primary()
	primary.ShareMachines(sharing)
	var links []*link
	for range 10 {
		links = append(links, c.connect(primary))
	}
	before := primary.counts.Entries
	for round := range wire.RequestNum(100) {
		c.now += time.Millisecond
		for i, l := range links {
			l.submit(strconv.Itoa(i), round+1, 10)
		}
		c.drain()
	}
	entries := primary.counts.Entries - before
	c.pass(20 * time.Millisecond)
	for _, l := range links {
		expect(t, "the last write", l.outcome(l.lastID), wire.Applied)
		expect(t, "the pace in µs", int(l.grant.Pace), 2000*sharing)
	}
	return entries
}

func TestGroupsOnTheSameMachinesMakeNoMoreEntriesThanOne(t *testing.T) {
	if alone, shared := entriesFor(t, 1), entriesFor(t, 4); 4*shared > alone {
		t.Errorf("one group makes %d entries, and each of four makes %d", alone, shared)
	}
}

func TestOnlyWritesThatComeTogetherOnSharedMachinesMeetAPause(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	l.node.ShareMachines(4)
	for request := range wire.RequestNum(5) {
		expect(t, "a lone writer's write, with no time passing", l.write("lone", request+1, 10), wire.Applied)
	}

	l.submit("a", 1, 10)
	l.submit("b", 1, 10) // these two wait for the first, and share an entry
	l.submit("c", 1, 10)
	c.drain()
	id := l.submit("a", 2, 10)
	c.drain()
	expect(t, "the next write, with no time passing", l.outcome(id), 0)

	l.node.ShareMachines(1)
	l.node.Tick()
	c.drain()
	expect(t, "that write, once the group is alone", l.outcome(id), wire.Applied)
}
