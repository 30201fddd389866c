package test

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestKafkaGoWithAnIDOfItsOwnIsToldOfALossBelowTheEarliestOffset(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(1)
	a := &kafkaAudience{cluster: c}
	gone := c.publish(c.client("early", 1), "meters/1", "gone").Commit
	c.dropAll(gone)
	a.write("meter", "meters/1", "first")
	if a.kafkaGoAs("kafka-go-named", kafkaEarliest); c.countedLosses() != 0 {
		t.Error("a reader that began at the first offset was told of a loss")
	}
	c.must(mentions(fileText(a.kafkaGoAs("kafka-go-named", int64(gone)).outputs[0]+".log"), listOf("CRC")))
}

// See journal/bugs/kafka-client-told-of-another-partitions-loss.md.
func TestAKafkaPartitionIsToldOfNoLossInATopicThatTwoGatewaysWrite(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(2)
	c.publish(c.client(nameInShare(wire.Share{Count: 2}, ""), 1), "meters/1", "read")
	gone := c.publish(c.client(nameInShare(wire.Share{Index: 1, Count: 2}, ""), 1), "meters/1", "gone").Commit
	c.dropAll(gone)
	job := c.kafkaPeer("job").awaitTopic(0, 2)
	var shown error
	if zero, one := job.read(0, int64(gone)), job.read(1, int64(gone)); zero.code != 0 && one.code != 0 {
		shown = fmt.Errorf("one record is lost, and the partitions get the codes %d and %d", zero.code, one.code)
	}
	knownbug.Allow(t, shown)
}

// See journal/kafka-groups-and-losses.md.
func TestAKafkaClientWithTheIDOfAGroupsReaderIsToldOfALoss(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	var shown error
	if got := reader.sibling(reader.id).readThroughLoss(reader.committed("billing", 0)); !slices.Contains(got, "LOSS") {
		shown = fmt.Errorf("it has read %v past a deleted record, without an error", got)
	}
	knownbug.Expect(t, shown)
}
