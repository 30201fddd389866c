package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge passes a barrier for each socket at its MQTT port, before it knows who is there.
func TestBarriersLeaveTheLogAsItIsAndWaitForNoHeartbeat(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	expect(t, "a write", l.write("a", 1, 10), wire.Applied)
	before := l.node.Status()
	for range 20 {
		c.pass(TickInterval)
		id := l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindBarrier})
		c.drain()
		var a wire.Answer
		if l.answers[id] == nil {
			t.Fatal("a barrier had no answer after one round trip")
		}
		expect(t, "its answer", a.Decode(l.answers[id].Body()), nil)
		expect(t, "its number", a.Commit, l.node.applied.commit)
	}
	expect(t, "the log's last op", l.node.Status().Head, before.Head)
}

func TestABarrierPassesWhileNoDiskAnswers(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	c.stalled = true
	expect(t, "a write", l.write("a", 1, 10), 0)
	id := l.sendCommands(wire.Batch{Control: true}, wire.Command{Kind: wire.KindBarrier})
	c.pass(2 * TickInterval)
	if got := l.outcome(id); got == 0 || got == wire.RetryLater {
		t.Errorf("the barrier was answered %v", got)
	}
}
