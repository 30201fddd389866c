package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// register sends a registration, whose session number will tell its place in the log.
func (l *link) register(batch wire.Batch, name string) uint64 {
	return l.send(batch, wire.KindSubmit, name, (&wire.Submit{Nonce: wire.KeyOf(name), Since: 1, Window: 1}).Append(nil))
}

func (l *link) logOrder(names map[uint64]string) string {
	type place struct {
		name    string
		session wire.SessionID
	}
	var places []place
	for id, name := range names {
		var a wire.Answer
		if l.outcome(id) != wire.Registered || a.Decode(l.answers[id].Body()) != nil {
			l.t.Fatalf("%s got %v", name, l.outcome(id))
		}
		places = append(places, place{name, a.Session})
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.session, b.session) })
	var order []string
	for _, p := range places {
		order = append(order, p.name)
	}
	return strings.Join(order, " ")
}

func TestAFullPipelineTakesPriorityThenLightThenBulk(t *testing.T) {
	c := newCluster(t, func(config *Config) { config.IntakeBytes = 1 })
	l := c.connect(c.primary())
	names := make(map[uint64]string)
	for _, name := range strings.Fields("bulk1 bulk2 light1 bulk3 light2 priority") {
		names[l.register(wire.Batch{Bulk: name[0] == 'b', Priority: name[0] == 'p'}, name)] = name
	}
	c.drain()
	// Bulk has been idle for over bulkTurn, so one batch that came before the light ones passes them.
	expect(t, "the order in the log", l.logOrder(names), "bulk1 priority bulk2 light1 light2 bulk3")
	expect(t, "queued bytes", c.primary().Status().QueuedBytes, 0)
}

func TestBulkDoesNotUseUpTheRoomOfOthers(t *testing.T) {
	c := newCluster(t, func(config *Config) { config.IntakeBytes, config.EdgeQueueBytes = 1, 1000 })
	l := c.connect(c.primary())
	l.register(wire.Batch{Bulk: true}, "first")
	l.register(wire.Batch{Bulk: true}, "second")
	for edge := range 10 {
		other := c.connect(c.primary())
		for i := range 10 {
			other.register(wire.Batch{Bulk: true}, fmt.Sprint("g", edge, i))
		}
	}
	bulk, light := l.register(wire.Batch{Bulk: true}, "bulk"), l.register(wire.Batch{}, "light")
	c.drain()
	expect(t, "the bulk batch", l.outcome(bulk), wire.RetryLater)
	expect(t, "the light batch", l.outcome(light), wire.Registered)
}

// bulkOrder sends a bulk batch for each name, by the link that its first letter names, and returns their order in the log.
func bulkOrder(a, b *link, sent string) string {
	b.lastID, b.answers = a.lastID+1000, a.answers
	names := make(map[uint64]string)
	for _, name := range strings.Fields(sent) {
		l := map[byte]*link{'a': a, 'b': b}[name[0]]
		names[l.register(wire.Batch{Bulk: true}, name)] = name
	}
	a.drain()
	return a.logOrder(names)
}

func TestEdgesTakeTurnsWithTheirBulk(t *testing.T) {
	c := newCluster(t, func(config *Config) { config.IntakeBytes = 1 })
	first, second := c.connect(c.primary()), c.connect(c.primary())
	expect(t, "the order in the log", bulkOrder(first, second, "a1 a2 a3 a4 b1 b2"), "a1 a2 b1 a3 b2 a4")
}

func TestEdgesTakeTurnsInALaterTerm(t *testing.T) {
	c := newCluster(t, func(config *Config) { config.IntakeBytes = 1 })
	n := c.primary()
	old := c.connect(n)
	for i := range 50 {
		old.register(wire.Batch{Bulk: true}, fmt.Sprint("earlier", i))
	}
	c.drain()
	c.connect(c.nodes[c.backup(1)])
	c.pass(50 * time.Millisecond)
	for _, to := range []int{c.backup(1), n.config.Index} {
		if err := c.primary().Handover(to); err != nil {
			t.Fatal(err)
		}
		c.pass(100 * time.Millisecond)
	}
	expect(t, "the order in the log", bulkOrder(old, c.connect(n), "b1 b2 a1 a2 b3 b4 b5 b6 b7 b8"), "b1 b2 a1 a2 b3 b4 b5 b6 b7 b8")
}
