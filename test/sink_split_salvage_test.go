package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/pgtest"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// These tests salvage a group from a disk that is older than its split.

func (c *cluster) salvageParent(putBack func()) {
	putBack()
	c.goBack(0)
	c.must(local.Each(c.Edges, (*local.Node).Kill), local.Each(c.Edges, (*local.Node).Start))
	c.ready()
	c.finishRestore()
}

// nameThatMoves returns that of a gateway which the first split moves.
func nameThatMoves() (name string) {
	for name = "meter"; wire.Owner(&wire.Map{Roots: 1, Splits: make([]wire.GroupSplit, 1)}, name) == 0; {
		name += "1"
	}
	return name
}

func TestASinkMergesNoEqualReadingsOfAGroupThatItDoesNotReadAgain(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	write := func() { o.store(nameThatMoves(), 1) }
	putBack := o.copyGroup(0)
	write()
	o.command(o.sink())
	write()
	o.splitFirstGroup()

	// The sink has heard of the split, and was then stopped.
	saved, err := cursor.Parse(pgtest.Column[string](o.db, "SELECT cursor FROM harrowgate_sinks")[0])
	o.must(err)
	saved.Groups = append(saved.Groups, saved.Groups[0])
	o.db.Exec(fmt.Sprintf("UPDATE harrowgate_sinks SET cursor = '%s'", saved))

	o.salvageParent(putBack)
	o.command(o.sink())
	o.expectPayloads([]string{nameThatMoves() + "0", nameThatMoves() + "0"})
}

// See journal/bugs/kafka-lacks-what-a-salvaged-parent-lost.md.
func TestKafkaServesTheRecordsThatOnlyTheChildOfASalvagedGroupHas(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	putBack := c.copyGroup(0)
	written := c.store(nameThatMoves(), 1)
	c.splitFirstGroup()
	c.salvageParent(putBack)
	c.expectConsumed("t", written...)
	p := c.kafkaPeer("billing").awaitTopic(0, 2)
	var shown error
	if len(p.read(0, 0).values)+len(p.read(1, 0).values) == 0 {
		shown = fmt.Errorf("no partition has %q, which consume prints", written)
	}
	knownbug.Expect(t, shown)
}
