package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

// These tests count an edge's reads from replicas, since each can cost a round trip between sites.

// bulkRecords is how many records of 64 KiB storeBulk writes. A splice would take one at a time.
const bulkRecords = 200

func (c *cluster) storeBulk() (values []string) {
	meter := c.client("bulk@group-0", 1)
	for i := range bulkRecords {
		values = append(values, fmt.Sprint(i))
		c.publish(meter, "t", values[i]+strings.Repeat(" ", 64<<10))
	}
	return values
}

func (p *kafkaPeer) expectInFewReads(want []string) {
	p.t.Helper()
	before := p.atEdges("scans_total")
	p.expect("the parent's partition", strings.Fields(strings.Join(p.read(0, p.committed("billing", 0)).values, " ")), want)
	reads := p.atEdges("scans_total") - before
	p.t.Logf("the edge has read %d times", reads)
	if reads == 0 || reads >= bulkRecords {
		p.t.Fatalf("want from 1 to %d reads", bulkRecords-1)
	}
}

func TestASpliceDoesNotFetchTheRecordsOfGatewaysThatStayed(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	p.committed("billing", 0)
	putBack := c.copyGroup(0)
	c.storeBulk()
	moved := c.store(nameThatMoves(), 1)
	c.splitGroup(0)
	c.salvageParent(putBack)
	p.awaitTopic(0, 2).expectInFewReads(append(moved, c.store("later@group-0", 1)...))
}

func TestKafkaDoesNotSpliceTheLogBetweenTwoSplits(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	p.committed("billing", 0)
	c.splitGroup(0)
	bulk := c.storeBulk()
	c.splitGroup(0, "--into", "2")
	p.awaitTopic(0, 3).expectInFewReads(bulk)
}
