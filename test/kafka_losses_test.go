package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// These tests are about what programs do around a loss, beside reading.

// Libraries fetch ahead, so a program's question about its lag may follow an error that it has not seen.
func TestAKafkaPartitionsEndsAreTrueAtALoss(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	oldest, job := reader.committed("billing", 0), reader.sibling("job")
	last := int64(reader.publish(reader.client("late", 1), "meters/d", "d").Commit)
	for _, ends := range [][]int64{{kafkaLatest, kafkaEarliest}, {kafkaEarliest, kafkaLatest}} {
		job.nextEdge()
		stood := job.read(0, oldest)
		job.expect("the code at the loss", stood.code, kafka.OffsetOutOfRange)
		for _, end := range ends {
			if offset := job.offsetAt(0, end); end == kafkaLatest && offset <= last || end == kafkaEarliest && offset >= stood.next {
				t.Errorf("the end %d is %d, with records before %d and at %d", end, offset, stood.next, last)
			}
		}
		job = reader.kafkaPeer("other").awaitTopic(0, 1)
	}
}

func TestAKafkaReaderThatAsksForItsLagAtALossSkipsNothing(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	read := kafkaRead{next: reader.committed("billing", 0)}
	reader.eventually("it has the last record", func() error {
		reader.fetch(0, &read, 1)
		reader.expect("the code of a fetch", read.code, 0)
		reader.offsetAt(0, kafkaEarliest)
		reader.offsetAt(0, kafkaLatest)
		return mentions(fmt.Sprint(read.values), []string{"c"})
	})
	reader.expect("its records", read.values, "[a c]")
}

// toldAgain checks a client that drops the error unseen, as Java does at a seek, while another asks for one end.
func toldAgain(t *testing.T, end int64) error {
	reader, _ := ownOffsetAtLoss(t)
	job := reader.sibling("job")
	stood := job.read(0, reader.committed("billing", 0))
	job.expect("the code at the loss", stood.code, kafka.OffsetOutOfRange)
	reader.sibling("monitor").offsetAt(0, end)
	if again := job.read(0, stood.next); again.code != kafka.OffsetOutOfRange {
		return fmt.Errorf("it gets %q, and the code %d", again.values, again.code)
	}
	return nil
}

func TestAKafkaClientIsToldOfALossAgainAfterAQuestionForTheLatestOffset(t *testing.T) {
	if err := toldAgain(t, kafkaLatest); err != nil {
		t.Error(err)
	}
}

func TestAKafkaClientIsToldOfALossAgainAfterAQuestionForTheEarliestOffset(t *testing.T) {
	knownbug.Expect(t, toldAgain(t, kafkaEarliest))
}

func TestAKafkaReaderThatHangsUpOnItsCoordinatorIsNotSentToTheEnd(t *testing.T) {
	coordinated, isTold := ownOffsetAtLoss(t)
	oldest, fetcher := coordinated.committed("billing", 0), coordinated.sibling(coordinated.id)
	coordinated.nextEdge()
	coordinated.eventually("the edge has seen the connection end", isTold)
	knownbug.Expect(t, mentions(fmt.Sprint(fetcher.read(0, oldest).values), []string{"c"}))
}

func TestAKafkaReaderThatSeeksAheadToALossIsNotSentToTheEnd(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	beyondFirst := reader.kafkaPeer("other").read(0, reader.committed("billing", 0)).next
	knownbug.Expect(t, mentions(fmt.Sprint(reader.read(0, beyondFirst).values), []string{"c"}))
}

func TestKcatSkipsNothingAtALossInAPartitionThatItAssignsItself(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.addKafkaTopic(1)
	a := &kafkaAudience{cluster: c, groups: slices.DeleteFunc(stockConsumers(c), func(s *stockConsumer) bool { return s.name != "kcat" })}
	if len(a.groups) == 0 {
		t.Skip("kcat is not installed")
	}
	a.groups[0].command = func(servers, pem string) []string {
		return kcat(servers, pem, append(argv("-u -E -C -t meters -p 0 -o stored -X group.id=kcat -f"), `%p %o %k %s %h\n`)...)
	}
	c.kafkaPeer("kcat").awaitTopic(0, 1).committed("kcat", 0)
	a.write("meter", "meters/1", "first")
	a.write("faulty", "meters/faulty", "lost")
	a.write("meter", "meters/1", "beyond")
	c.command(argv("topics meters/faulty --delete --discard"))
	a.join()
	a.await()
}

func TestStockKafkaGroupsPassManyLossesInManyPartitions(t *testing.T) {
	slow.Skip(t)
	const shares = 4
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.addKafkaTopic(shares)
	consumers := stockConsumers(c)
	for _, s := range consumers {
		c.kafkaPeer(s.name).awaitTopic(0, shares).committed(s.name, 0)
	}
	remaining, last := map[string]bool{}, make([]uint64, shares)
	for share := range uint16(shares) {
		name := nameInShare(wire.Share{Index: share, Count: shares}, "")
		meter := c.client(name, 1)
		for i := range 20 + share {
			if i >= share && i%2 == 0 {
				c.publish(meter, "meters/faulty", "lost")
			}
			last[share] = c.publish(meter, "meters/1", "kWh").Commit
			remaining[fmt.Sprintf("%d %d %s kWh topic=meters/1", share, last[share], name)] = true
		}
	}
	c.command(argv("topics meters/faulty --delete --discard"))
	for _, s := range consumers {
		s.addMember()
	}
	for _, s := range consumers {
		c.eventually("the records that remain are committed", func() error { return errors.Join(s.audit(remaining), s.checkCommitted([][]uint64{last})) })
	}
}
