package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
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
	var shown error
	if err := billing.Commit(c.ctx(), batch.Records[0].Commit); err != nil {
		shown = fmt.Errorf("nobody has deleted its position, and it is told: %w", err)
	}
	knownbug.Expect(t, shown)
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
	var shown error
	if a := g.insist(g.writes(3, "new")); len(a.Replies) == 1 && a.Replies[0].Result == wire.Gap {
		shown = fmt.Errorf("request 3 is answered %v", a.Replies[0].Result)
	}
	knownbug.Expect(t, shown)
}
