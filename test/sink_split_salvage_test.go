package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/pgtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/kafka"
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

// kafkaWithALostSplit salvages group 0 from a disk on which a consumer group has read all. It returns
// what a gateway that moves has written between the copy of that disk and the split.
func kafkaWithALostSplit(t *testing.T, beforeSalvage func(*kafkaPeer)) (p *kafkaPeer, unread []string) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	c.store("first@group-0", 1)
	p = c.kafkaPeer("billing").awaitTopic(0, 1)
	p.expect("the first commit", p.commit("billing", 0, p.read(0, p.committed("billing", 0)).next), 0)
	putBack := c.copyGroup(0)
	unread = c.store(nameThatMoves(), 3)
	c.store("lost@group-0", 1)
	c.splitFirstGroup()
	beforeSalvage(p.awaitTopic(0, 2))
	c.salvageParent(putBack)
	return p.awaitTopic(0, 2), unread
}

func TestKafkaServesTheRecordsThatOnlyTheChildOfASalvagedGroupHas(t *testing.T) {
	var before kafkaRead
	p, unread := kafkaWithALostSplit(t, func(p *kafkaPeer) {
		before = p.sibling("job").readSome(0, p.committed("billing", 0), 1)
		p.expect("a commit in the new group", p.commit("billing", 1, p.read(1, p.committed("billing", 1)).next), 0)
	})
	p.expect("a commit of the latest offset", p.commit("billing", 0, p.offsetAt(0, kafkaLatest)), kafka.PolicyViolation)

	// A client with its own offsets goes on from one that it had before the salvage.
	job := p.kafkaPeer("job")
	job.expect("what it had", before.values, unread[:1])
	job.expect("the rest", job.read(0, before.next).values, unread[1:])
	job.expect("all", job.read(0, job.offsetAt(0, kafkaEarliest)).values, append([]string{"first@group-00"}, unread...))
	job.expect("the new group's partition", job.read(1, 0).values, []string{})
	job.expect("what follows a time", job.read(0, job.offsetAt(0, before.times[0])).values, unread)

	// The consumer group gets again what it has fetched and not committed.
	some := p.readSome(0, p.committed("billing", 0), 1)
	p.expect("the first offset", some.next, before.next)
	p.expect("a commit among them", p.commit("billing", 0, some.next), 0)
	p.expect("the others", p.read(0, some.next).values, unread[1:])
	p.nextEdge()
	p.expect("after a restart", p.read(0, p.committed("billing", 0)).values, unread)

	// Many clients commit only the offset after their last record.
	last := p.read(0, 0).offsets
	p.expect("a commit of the last", p.commit("billing", 0, last[len(last)-1]+1), 0)
	later := p.store("later@group-0", 1)
	p.nextEdge()
	p.expect("after that commit", p.read(0, p.committed("billing", 0)).values, later)
}

// Each log gives its part in several pieces, and the second split's group has split again.
func TestKafkaMergesTheRecordsOfAllGroupsThatDescendFromASalvagedOne(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	p.committed("billing", 0)
	putBack, groups := c.copyGroup(0), &wire.Map{Roots: 1, Splits: []wire.GroupSplit{{}, {}, {Parent: 2}}}
	var meters [4]*client.Client // by the group that each ends in
	for i := 0; slices.Contains(meters[:], nil); i++ {
		if name := fmt.Sprint("meter", i); meters[wire.Owner(groups, name)] == nil {
			meters[wire.Owner(groups, name)] = c.client(name, 1)
		}
	}
	var want []string
	write := func(owners ...int) {
		for i := range 12 * len(owners) {
			want = append(want, fmt.Sprint(len(want)))
			c.publish(meters[owners[i%len(owners)]], "t", want[len(want)-1]+strings.Repeat(" ", 10<<10))
		}
	}
	write(1, 2, 3)
	c.splitGroup(0)
	write(2, 3)
	c.splitGroup(0, "--into", "2")
	c.splitGroup(2)
	c.salvageParent(putBack)
	p.awaitTopic(0, 4)
	p.expect("the parent's partition", strings.Fields(strings.Join(p.read(0, p.committed("billing", 0)).values, "")), want)
}
