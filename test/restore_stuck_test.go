package test

import (
	"errors"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The position was made after the copy, and its reader is still among records that the copy has.
func TestAConsumerThatIsBehindGoesOnAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	kept := c.store("kept", 3)
	restore := c.backUp()
	billing := c.consumer(client.ConsumerConfig{Name: "billing"})
	_, batch := c.readUntil(billing, kept[0])
	restore()
	c.store("new", 1)
	if err := billing.Commit(c.ctx(), batch.Records[0].Commit); err != nil {
		t.Errorf("nobody has deleted its position, and it is told: %v", err)
	}
}

// The copy has the share's earlier worker. A real successor must still fence the one that has gone on.
func TestAWorkerThatTookItsShareAfterTheCopyGoesOn(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	config := client.ConsumerConfig{Name: "billing", Share: client.Share{Index: 0, Count: 1}}
	kept := c.store("kept", 3)
	c.readUntil(c.consumer(config), kept[0])
	restore := c.backUp()
	worker := c.consumer(config)
	_, batch := c.readUntil(worker, kept[0])
	restore()
	c.must(worker.Commit(c.ctx(), batch.Records[0].Commit))
	_, batch = c.readUntil(worker, c.store("new", 1)[0])

	c.readUntil(c.consumer(config), "new0")
	if err := worker.Commit(c.ctx(), batch.Through); !errors.Is(err, client.ErrFenced) {
		t.Errorf("a worker that has a successor is told %v", err)
	}
}

// Clients of 0.1.0 and 0.2.0 answer "gap" by repeating what they have yet to finish, for ever.
func TestARestoredSessionDoesNotAwaitAFinishedRequest(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	g := c.gateway("meter").register(1)
	g.write(1, "kept", wire.Applied)
	restore := c.backUp()
	g.write(2, "lost", wire.Applied)
	restore()
	c.store("other", 1)
	g.connect(0)
	a := g.insist(g.writes(3, "new"))
	// The cluster knows nothing of the session, so the gateway reports the write as unknown and registers anew.
	if a.Result != wire.SessionEnded || a.Known {
		t.Errorf("request 3 is answered %+v", a)
	}
}

// The old worker's only edge is down, so it hears of the restore after its replacement has started.
func TestAWorkerThatHungThroughARestoreSparesItsReplacement(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	worker := func(name string, edge int) *client.Consumer {
		w, err := client.NewConsumer(client.ConsumerConfig{
			Edges: c.Gateways()[edge : edge+1], Credential: c.clientCredential("reader", pki.RoleConsumer),
			Name: name, Share: client.Share{Index: 0, Count: 1},
		})
		c.must(err)
		t.Cleanup(func() { _ = w.Close() })
		return w
	}
	kept := c.store("kept", 3)
	for _, name := range []string{"behind", "retired"} {
		first := worker(name, 0)
		c.readUntil(first, kept[0])
		c.must(first.Close())
	}
	behind, ahead, retired := worker("behind", 1), worker("ahead", 1), worker("retired", 1)
	c.readUntil(ahead, kept[0])
	putBack := c.copyGroup(0)
	_, old := c.readUntil(behind, kept[0])
	commit := old.Records[0].Commit
	c.readUntil(retired, kept[0])
	c.readUntil(ahead, c.store("lost", 1)[0])
	putBack()
	edges := c.Edges
	c.must(edges[1].Kill())
	c.Edges = edges[:1]
	c.goBack(0)
	c.Edges = edges
	replacements := []*client.Consumer{worker("behind", 0), worker("ahead", 0)}
	for _, replacement := range replacements {
		c.readUntil(replacement, kept[0])
	}
	c.must(worker("retired", 0).DeletePosition(c.ctx()), c.Edges[1].Start())

	if err := behind.Commit(c.ctx(), commit); !errors.Is(err, client.ErrFenced) {
		t.Errorf("a worker whose open was lost is told %v", err)
	}
	var err error
	for ctx, batch := c.ctx(), (client.Batch{}); err == nil && !batch.Rewound; {
		batch, err = ahead.Next(ctx)
	}
	if !errors.Is(err, client.ErrFenced) {
		t.Errorf("a worker that had read lost records is told %v", err)
	}
	if err := retired.Commit(c.ctx(), commit); err == nil || !strings.Contains(err.Error(), "deleted") {
		t.Errorf("a worker whose name has been deleted is told %v", err)
	}
	for _, replacement := range replacements {
		c.must(replacement.Commit(c.ctx(), commit))
	}
}
