package test

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// These tests are about what programs do around a loss, beside reading.

// Libraries fetch ahead, so a program's question about its lag may follow an error that it has not seen.
func TestAKafkaPartitionsEndsAreTrueAtALoss(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	oldest, job := reader.committed("billing", 0), reader.kafkaPeer("job").awaitTopic(0, 1)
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

// readThroughLoss reads partition 0 as a client does that repeats a fetch which fails. Each notice is among the values as LOSS.
func (p *kafkaPeer) readThroughLoss(offset int64) (values []string) {
	p.t.Helper()
	for range 5 {
		read := p.read(0, offset)
		if values, offset = append(values, read.values...), read.next; read.code == 0 {
			break
		}
		p.expect("the code at a loss", read.code, kafka.LossNotice)
		values = append(values, "LOSS")
	}
	return values
}

// The client drops the error unseen, as Java does at a seek.
func TestAKafkaClientWithoutAGroupIsToldOfALossAgainAfterAQuestionForEitherEnd(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	job := reader.kafkaPeer("job").awaitTopic(0, 1)
	stood := job.read(0, reader.committed("billing", 0))
	job.expect("the code at the loss", stood.code, kafka.OffsetOutOfRange)
	job.sibling("monitor").offsetAt(0, kafkaLatest)
	job.expect("the code after a question for the latest offset", job.read(0, stood.next).code, kafka.OffsetOutOfRange)
	job.sibling("monitor").offsetAt(0, kafkaEarliest) // as Sarama and kafka-go do before they ask again
	job.expect("what follows one for the earliest", job.readThroughLoss(stood.next), "[LOSS c]")
	job.nextEdge()
	job.expect("the code for its next run", job.read(0, stood.next).code, kafka.OffsetOutOfRange)
}

func TestAKafkaReaderThatHangsUpOnItsCoordinatorIsNotSentToTheEnd(t *testing.T) {
	coordinated, _ := ownOffsetAtLoss(t)
	oldest, fetcher := coordinated.committed("billing", 0), coordinated.sibling(coordinated.id)
	coordinated.nextEdge()
	coordinated.eventually("the edge has seen the connection end", func() error {
		return mentions(fmt.Sprint(fetcher.readThroughLoss(oldest)), []string{"[a LOSS c]"})
	})
}

func TestAKafkaReaderThatSeeksAheadToALossIsNotSentToTheEnd(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	beyondFirst := reader.kafkaPeer("other").read(0, reader.committed("billing", 0)).next
	reader.expect("what follows the seek", reader.readThroughLoss(beyondFirst), "[LOSS c]")
}

func TestAKafkaClientPassesOnlyTheLossesThatItWasToldOf(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	oldest, job := reader.committed("billing", 0), reader.sibling("job")
	job.expect("the code at the loss", job.read(0, oldest).code, kafka.LossNotice)
	job.expect("what follows a seek, at which its library drops that", job.readThroughLoss(oldest), "[a LOSS c]")
	job.expect("what another client id gets", reader.sibling("other").readThroughLoss(oldest), "[a LOSS c]")
	job.expect("the losses that the edge has counted", job.countedLosses(), 3)

	meter := job.client("late", 1)
	job.publish(meter, "meters/d", "d")
	job.publish(meter, "meters/e", "e")
	job.command(argv("topics meters/d --delete --discard"))
	job.nextEdge()
	job.expect("what it gets after a restart, and another loss", job.readThroughLoss(oldest), "[a c LOSS e]")
	job.command(argv("topics meters/a --delete --discard"))
	job.expect("the records from offset 0", reader.sibling("replay").readThroughLoss(0), "[c e]")
}

func TestAKafkaGroupThatSeeksBackRecordsALossBeyondItsPosition(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	p, meter := reader.kafkaPeer("later").awaitTopic(0, 1), reader.client("late", 1)
	p.expect("a commit", p.commit("later", 0, p.read(0, p.committed("later", 0)).next), 0)
	p.publish(meter, "meters/d", "d")
	p.publish(meter, "meters/e", "e")
	p.command(argv("topics meters/d --delete --discard"))
	p.expect("what follows the seek", p.readThroughLoss(reader.sibling("job").read(0, reader.committed("billing", 0)).next), "[LOSS c e]")
	p.expect("a commit of all", p.commit("later", 0, kafkaLatest), 0)
	p.expect("whether its position shows the loss", p.truncatedShares("later"), "[true]")
}

func (c *cluster) countedLosses() uint64 {
	return admin.AskEdges[edgeserver.Status](c.ctx(), c.Admin, "/v1/admin/status")[0].Value.Kafka.Losses
}

func TestAKafkaClientThatEndedBeforeItSawItsErrorSkipsNothingAndTheLossIsCounted(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	job := reader.sibling("job")
	stood := job.read(0, reader.committed("billing", 0))
	job.expect("the code at the loss", stood.code, kafka.LossNotice)
	job.nextEdge()
	job.expect("what it gets when it comes back", job.readThroughLoss(stood.next), "[c]")
	job.expect("the losses that the edge has counted", job.countedLosses(), 1)
}

// seek starts a member of each group at an offset before a loss. Each must get all that the audience wants, and be told.
func (a *kafkaAudience) seek(offset uint64) {
	for _, s := range a.groups {
		command := s.command
		s.outputs, s.command = nil, func(servers, pem string) []string {
			if s.name == "kcat" {
				return slices.Insert(command(servers, pem), 1, "-X", "session.timeout.ms=6000", "-o", fmt.Sprint(offset))
			}
			return append(command(servers, pem), fmt.Sprint(offset))
		}
		s.addMember()
	}
	told := regexp.MustCompile(`(?i)corrupt|CRC|Invalid message`)
	for _, s := range a.groups {
		a.eventually(s.name+" is told of the loss", func() error {
			if !told.MatchString(fileText(s.outputs[0] + ".log")) {
				return fmt.Errorf("it has got %q", s.values())
			}
			return nil
		})
		if s.name == "kcat" { // which ends at any error, without leaving its group
			_ = s.members[0].Wait()
			s.addMember()
		}
	}
	a.await()
}

func TestStockKafkaGroupsThatSeekOverALossSkipNothing(t *testing.T) {
	slow.Skip(t)
	for _, name := range []string{"back over a discard", "back over an age limit", "ahead"} {
		t.Run(name, func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 2, DiskBudget: config.MinDiskBudget})
			c.addKafkaTopic(1)
			a := &kafkaAudience{cluster: c, groups: append(stockConsumers(c), c.goConsumer("franz-go-latest"))}
			a.write("meter", "meters/1", "before")
			offset := c.agree().Commit + 1
			a.write("faulty", "meters/faulty", "gone")
			if name != "ahead" {
				a.join()
				a.await()
				a.leave()
			}
			if name == "back over an age limit" {
				c.dropAll(c.agree().Commit)
			} else {
				c.command(argv("topics meters/faulty --delete --discard"))
			}
			a.want = nil
			a.write("meter", "meters/1", "unread", "last")
			a.seek(offset)
		})
	}
}

// kafkaGoAt starts kafka-go outside a group, at an offset.
func (a *kafkaAudience) kafkaGoAt(offset int64) *stockConsumer {
	return a.kafkaGoAs("kafka-go", offset)
}

func (a *kafkaAudience) kafkaGoAs(name string, offset int64) *stockConsumer {
	s := a.goConsumer(name)
	command := s.command
	s.command = func(servers, pem string) []string { return append(command(servers, pem), fmt.Sprint(offset)) }
	a.groups = []*stockConsumer{s}
	s.addMember()
	a.await()
	return s
}

func TestKafkaGoIsToldOfALossBelowTheEarliestOffsetAndGetsAllThatRemains(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(1)
	a := &kafkaAudience{cluster: c}
	gone := c.publish(c.client("early", 1), "meters/1", "gone").Commit
	c.dropAll(gone)
	a.write("meter", "meters/1", "first")
	a.write("faulty", "meters/faulty", "lost")
	a.write("meter", "meters/1", "last")
	c.command(argv("topics meters/faulty --delete --discard"))
	if a.kafkaGoAt(kafkaEarliest); c.countedLosses() != 0 {
		t.Error("a reader that began at the first offset was told of a loss")
	}
	c.must(mentions(fileText(a.kafkaGoAt(int64(gone)).outputs[0]+".log"), listOf("CRC")))
}

// It ends at the error, and runs again in another container.
func TestAKafkaGoJobPassesALossThoughItsHostIsNewInEachRun(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	job := c.kafkaPeer("job").awaitTopic(0, 1)
	job.committed("group", 0) // so that it gets the error at which no client skips
	a := &kafkaAudience{cluster: c}
	a.write("meter", "meters/1", "first")
	stood := job.read(0, 0).next
	a.write("faulty", "meters/faulty", "lost")
	a.write("meter", "meters/1", "last")
	c.command(argv("topics meters/faulty --delete --discard"))
	job.expect("the first run's code", job.sibling("job@a (github.com/segmentio/kafka-go)").read(0, stood).code, kafka.LossNotice)
	job.expect("the second run's records", job.sibling("job@b (github.com/segmentio/kafka-go)").read(0, stood).values, "[last]")
	job.expect("the code on a third host, since that notice has been used", job.sibling("job@c (github.com/segmentio/kafka-go)").read(0, stood).code, kafka.LossNotice)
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
