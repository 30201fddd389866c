package replica

import (
	"strconv"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func (l *link) submitPatiently(name string) uint64 {
	id := l.sendCommands(wire.Batch{Patience: wire.MaxPatience}, submitOf(name, 1, 10, "t"))
	l.drain()
	return id
}

func TestPatientBatchesShareAnEntryEveryFourMilliseconds(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.DiskBudget = 1 << 30 })
	l := c.connect(c.primary())
	before := l.node.counts.Entries
	for i := range 400 {
		c.now += 250 * time.Microsecond
		l.submitPatiently(strconv.Itoa(i))
	}
	if entries := l.node.counts.Entries - before; entries < 25 || entries > 26 {
		t.Errorf("%d entries in 100 ms", entries)
	}
	c.pass(2 * TickInterval)
	expect(t, "the last write, a tick later", l.outcome(l.lastID), wire.Applied)
	c.pass(30 * time.Millisecond)
	expect(t, "a backup's commit number, a beat later", c.nodes[c.backup(1)].applied.commit, l.node.applied.commit)
}

func TestABatchWithoutPatienceTakesThoseThatWaitWithIt(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	c.now += wire.MaxPatience
	expect(t, "a patient write to an idle primary", l.outcome(l.submitPatiently("a")), wire.Applied)
	waiting := l.submitPatiently("b")
	expect(t, "the next, with no time passing", l.outcome(waiting), 0)
	expect(t, "a write without patience", l.write("fast", 1, 10), wire.Applied)
	expect(t, "the one that waited", l.outcome(waiting), wire.Applied)
}

func TestOnlyABackupThatHearsItsPrimaryTicksSlowly(t *testing.T) {
	c := newCluster(t, nil)
	c.pass(time.Second)
	c.connect(c.primary()).write("meter", 1, 10) // or they would rest
	backup := c.nodes[c.backup(1)]
	expect(t, "the primary's period", c.primary().TickPeriod(), TickInterval)
	expect(t, "a backup's", backup.TickPeriod(), 2*TickInterval)
	c.cut = true
	c.pass(restingSilence + 2*TickInterval)
	expect(t, "that once the primary is silent", backup.TickPeriod(), TickInterval)
}

// Such a write must closely follow an entry that has committed, so it must not pause again after an empty one.
func TestAWriteWithADeadlinePausesOnlyOnce(t *testing.T) {
	c := newCluster(t, nil)
	c.primary().ShareMachines(4)
	var l *link
	for i := range 10 { // so many edges make the pause longer than a tick
		l = c.connect(c.primary())
		l.submit(strconv.Itoa(i), 1, 10)
	}
	c.pass(100 * time.Millisecond)
	l.submit("a", 1, 10)
	l.submit("b", 1, 10)
	l.submit("c", 1, 10)
	c.drain()
	s := wire.Submit{
		Nonce: wire.KeyOf("control"), Since: 1, Window: 1, First: 1,
		Writes: []wire.Write{{Topic: []byte("t"), Deadline: l.state.Clock + 60_000}},
	}
	id := l.sendCommands(wire.Batch{Patience: wire.MaxPatience}, wire.Command{Kind: wire.KindSubmit, Name: []byte("control"), Body: s.AppendBody(nil)})
	c.pass(4 * TickInterval)
	expect(t, "the write", l.outcome(id), wire.Applied)
}
