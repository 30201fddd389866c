package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/kafka"
)

// Format 5 notes no refusal, so the edge alone leads the client back.
func TestAKafkaClientsResetSkipsNothingBeforeAndAfterTheSwitchToFormat6(t *testing.T) {
	c := buildRelease(t, releases.Format5).startAs(t, local.Options{Replicas: 3, Edges: 1})
	restart := func(n *local.Node) {
		c.must(n.Stop())
		n.Command[0] = localtest.Binary(t)
		c.must(n.Start())
		c.ready()
	}
	restart(c.Edges[0])
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	meter := c.client("meter", 1)
	readOverLoss := func() {
		stood := p.committed("billing", 0)
		c.publish(meter, "meters/faulty", "lost")
		c.publish(meter, "meters/1", "a")
		c.command(argv("topics meters/faulty --delete --discard"))
		p.nextEdge() // an open connection may have read ahead
		p.expect("the code at the loss", p.read(0, stood).code, kafka.OffsetOutOfRange)
		rest := p.read(0, p.offsetAt(0, kafkaLatest))
		p.expect("the records after the reset", rest.values, "[a]")
		p.expect("their commit", p.commit("billing", 0, rest.next), 0)
	}
	readOverLoss()
	for _, r := range c.Replicas {
		restart(r.Node)
	}
	c.awaitStatus("Format     6")
	readOverLoss()
}
