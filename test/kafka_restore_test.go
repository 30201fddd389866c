package test

import (
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestKafkaServesAGroupThatWasRestoredFromBeforeItsSplit(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir()
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	before := c.storeWidely("before")
	c.command([]string{"backup", "--to", to})
	c.resize("split 0")
	c.command([]string{"backup", "--to", to})

	c.dropFromCatalog(to, 1)
	c.must(c.EachReplica((*local.Replica).Kill), local.Each(c.Edges, (*local.Node).Kill))
	out := filepath.Join(t.TempDir(), "restored")
	c.command([]string{"restore", "--out", out, "--from", to})
	c.must(c.Close())
	restored := c.launchSuccessor(out)
	restored.ready()

	want := slices.Sorted(slices.Values(append(before, restored.storeWidely("after")...)))
	p := restored.kafkaPeer("billing").awaitTopic(0, 2)
	var got []string
	for partition := range int32(2) {
		read := p.read(partition, p.committed("billing", partition))
		p.expect("the code of a read", read.code, 0)
		p.expect("its commit", p.commit("billing", partition, read.next), 0)
		p.expect("the records from the earliest offset", p.read(partition, p.offsetAt(partition, kafkaEarliest)).values, read.values)
		got = append(got, read.values...)
	}
	p.expect("the records", slices.Sorted(slices.Values(got)), want)
}
