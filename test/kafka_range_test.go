package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge reads from the backups in turn, and reuses a barrier for half a second. So after it has served a record,
// both its barrier and the next replica that it asks may be behind that record. A failover has the same effect.
func TestAKafkaOffsetIsNotOutOfRangeBecauseAReplicaLags(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	read := kafkaRead{next: p.offsetAt(0, kafkaEarliest)}
	for range 8 {
		read = p.read(0, read.next)
		_, backups := c.roles()
		heal := c.cut(c.Partition, backups[0])
		for range 4 {
			c.publish(meter, "meters/1", "kWh")
			read = p.readSome(0, read.next, 1<<20)
			for range 3 {
				p.expect("the code of a fetch from the end", read.code, 0)
				p.fetch(0, &read, 1<<20)
			}
		}
		heal()
		c.ready()
	}
}

// A kafkaAudience is a consumer group of each stock client, and the values that all should get, in order.
type kafkaAudience struct {
	*cluster
	groups []*stockConsumer
	want   []string
}

func (a *kafkaAudience) join() {
	for _, s := range a.groups {
		s.addMember()
	}
}

func (a *kafkaAudience) write(gateway, topic string, values ...string) {
	meter := a.client(gateway, 1)
	for _, value := range values {
		if a.publish(meter, topic, value); value != "lost" {
			a.want = append(a.want, value)
		}
	}
	a.must(meter.Close(a.ctx()))
}

func (s *stockConsumer) values() []string { return valuesIn(s.outputs) }

// newestValues returns what the latest member has had. An earlier one may have had a record twice before its commit, if its coordinator moved.
func (s *stockConsumer) newestValues() []string { return valuesIn(s.outputs[len(s.outputs)-1:]) }

func valuesIn(outputs []string) (values []string) {
	for _, output := range outputs {
		for line := range strings.Lines(fileText(output)) {
			if fields := strings.Fields(line); len(fields) > 4 {
				values = append(values, fields[3])
			}
		}
	}
	return values
}

// await waits until every group has had the last value. Each must have had all, in order. A rebalance may repeat some.
func (a *kafkaAudience) await() {
	a.t.Helper()
	for _, s := range a.groups {
		a.eventually(s.name+" has the last record", func() error { return mentions(fmt.Sprint(s.values()), a.want[len(a.want)-1:]) })
		var firsts []string
		for _, value := range s.values() {
			if !slices.Contains(firsts, value) {
				firsts = append(firsts, value)
			}
		}
		if !slices.Equal(firsts, a.want) {
			a.t.Fatalf("%s got %q, want %q", s.name, s.values(), a.want)
		}
	}
}

// leave stops the groups, once they have committed all.
func (a *kafkaAudience) leave() {
	for _, s := range a.groups {
		a.eventually(s.name+" has committed", func() error {
			if slices.ContainsFunc(a.positionsIn(0, s.name+"@meters"), func(p admin.Consumer) bool { return p.Lag > 0 }) {
				return errors.New("it lags")
			}
			return nil
		})
	}
	a.must(local.Each(a.groups, (*stockConsumer).stop))
}

// dropAll has an age limit take every record through a commit number.
func (c *cluster) dropAll(through uint64) {
	c.command(argv("retention --max-age 1ms"))
	c.awaitFloor(through)
	c.command(argv("retention --max-age 0"))
}

// awaitFloor writes records, which a consumer reads, until the log no longer has a commit number.
func (c *cluster) awaitFloor(commit uint64) {
	filler, payload := c.client("filler", 1), make([]byte, 128<<10)
	c.eventually("the log has moved on", func() error {
		for range 16 {
			_, _ = rand.Read(payload)
			c.publish(filler, "filler", string(payload))
		}
		c.command(argv("consume filler --name filler --skip-released"))
		for _, r := range c.Replicas {
			if floor := c.status(r).Log.Floor; floor < commit {
				return fmt.Errorf("the floor of %s is %d, below %d", r.Name, floor, commit)
			}
		}
		return nil
	})
	c.must(filler.Close(c.ctx()))
}

func (c *cluster) truncatedShares(group string) (list []bool) {
	for _, p := range c.positionsIn(0, group+"@meters") {
		list = append(list, p.Truncated)
	}
	return list
}

func TestStockKafkaGroupsGetAllThatRemainsAfterALoss(t *testing.T) {
	slow.Skip(t)
	for name, lose := range map[string]func(*kafkaAudience){
		"to a discard": func(a *kafkaAudience) {
			for _, value := range []string{"between", "beyond"} {
				a.write("faulty", "meters/faulty", "lost")
				a.write("meter", "meters/1", value)
			}
			a.command(argv("topics meters/faulty --delete --discard"))
		},
		"to a discard behind a record": func(a *kafkaAudience) {
			a.write("meter", "meters/1", "before")
			a.write("faulty", "meters/faulty", "lost")
			a.write("meter", "meters/1", "beyond")
			a.command(argv("topics meters/faulty --delete --discard"))
		},
		"to an age limit": func(a *kafkaAudience) {
			a.write("meter", "meters/1", "lost")
			a.dropAll(a.agree().Commit)
			a.write("meter", "meters/1", "beyond")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 3, DiskBudget: config.MinDiskBudget})
			c.addKafkaTopic(1)
			a := &kafkaAudience{cluster: c, groups: append(stockConsumers(c), c.goConsumer("franz-go-latest"))}
			a.write("meter", "meters/1", "first")
			a.join()
			a.await()
			a.leave()
			p := c.kafkaPeer("sarama").sibling("sarama") // with the credential and the client id of a group that has left
			stored := int64(c.positionsIn(0, "sarama@meters")[0].Position) + 1
			lose(a)
			p.expect("the code for a client that keeps its own offset", p.read(0, stored).code, kafka.LossNotice)
			a.join()
			a.await()
			for _, s := range a.groups {
				p.expect("whether "+s.name+" got a committed record again", slices.Contains(s.newestValues(), "first"), false)
				p.expect("whether the position of "+s.name+" shows the loss", c.truncatedShares(s.name), "[true]")
			}
			a.leave()
			c.command(argv("consumers"), "dropped records")
		})
	}
}

// The first fetch of a member that has nothing to read is answered at once, to move it on through the log.
func TestStockKafkaGroupsGetNoCommittedRecordAgainAfterARestart(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	a := &kafkaAudience{cluster: c, groups: stockConsumers(c)}
	a.write("meter", "meters/1", "first")
	a.join()
	a.await()
	a.leave()
	other := c.publish(c.client("other", 1), "elsewhere", "")
	a.join()
	for _, s := range a.groups {
		c.eventually(s.name+" has fetched", func() error {
			if c.positionsIn(0, s.name+"@meters")[0].Position < other.Commit {
				return errors.New("its position has not moved")
			}
			return nil
		})
	}
	a.write("meter", "meters/1", "second")
	a.await()
	for _, s := range a.groups {
		if slices.Contains(s.newestValues(), "first") {
			t.Errorf("%s got %q", s.name, s.values())
		}
	}
}

func TestStockKafkaGroupsGoOnThroughARestore(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	// KafkaJS ends by itself when no broker answers for some seconds.
	a := &kafkaAudience{cluster: c, groups: slices.DeleteFunc(stockConsumers(c), func(s *stockConsumer) bool { return s.name == "kafkajs" })}
	a.write("meter", "meters/1", "first")
	a.join()
	a.await()
	restore := c.backUp()
	a.write("meter", "meters/1", "undone")
	a.await()
	restore()
	a.write("other", "meters/1", "new", "newest")
	a.await()
}

// The survivor has a record that it does not know to be committed, and the client's offset is above that.
func TestAKafkaGroupsReaderHasTimeToRejoinAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	c.publish(meter, "elsewhere", "")
	oldest := p.committed("billing", 0)
	c.command(argv("status --wait --timeout 50s --except disk"))
	var survivor *local.Replica
	var disk local.DiskCopy
	var values []string
	c.eventually("a primary has stored a write before it missed its backups", func() (lacks error) {
		primary, backups := c.roles()
		value := fmt.Sprint("not-known-to-be-committed-", len(values))
		c.must(local.Each(backups, (*local.Replica).Pause), meter.PublishAsync(c.ctx(), client.Write{Topic: "meters/1", Payload: []byte(value)}, nil))
		c.eventually("it has the write, or has stepped down", func() error {
			if lacks = exec.Command("grep", "-rq", value, primary.Data).Run(); !c.status(primary).IsPrimary {
				return nil
			}
			return lacks
		})
		survivor, disk, values = primary, c.copyDisk(primary), append(values, value)
		c.must(local.Each(backups, (*local.Replica).Resume), meter.Flush(c.ctx()))
		return lacks
	})
	lost := p.read(0, oldest).next
	c.must(survivor.Kill(), survivor.RestoreDisk(disk))
	_, err := c.Salvage(c.ctx(), survivor)
	c.must(err)
	c.finishRestore()

	p = c.kafkaPeer("billing").awaitTopic(0, 1)
	p.expect("the code for a client that keeps its own offset", c.kafkaPeer("stream").read(0, lost).code, kafka.OffsetOutOfRange)
	other := p.sibling("stream")
	p.expect("the codes for one that may read for the group", []kafka.Code{other.read(0, lost).code, other.read(0, lost).code}, []kafka.Code{kafka.LossNotice, kafka.LossNotice})
	read := kafkaRead{next: lost}
	p.fetch(0, &read, 1<<20)
	p.expect("what the group's reader gets", fmt.Sprint(read.code, read.next, read.values), fmt.Sprint(0, lost, []string{}))
	p.expect("its records once it has rejoined", p.read(0, p.committed("billing", 0)).values, values)
}

// ownOffsetAtLoss returns a peer that has read a group's offsets, before a discarded record. It also returns a check
// that another program, with the same credential and client id, is told of that loss.
func ownOffsetAtLoss(t *testing.T) (reader *kafkaPeer, isTold func() error) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	meter, reader := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	oldest := reader.committed("billing", 0)
	for _, value := range []string{"a", "b", "c"} {
		c.publish(meter, "meters/"+value, value)
	}
	c.command(argv("topics meters/b --delete --discard"))
	other := reader.sibling(reader.id)
	return reader, func() error {
		defer other.nextEdge()
		if read := other.read(0, oldest); read.code != kafka.LossNotice {
			return fmt.Errorf("it gets %q, and the code %d", read.values, read.code)
		}
		return nil
	}
}

func TestTheEarliestKafkaOffsetServesAnotherClientIDOfItsCredential(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	driver := reader.kafkaPeer("spark")
	driver.expect("the records", driver.sibling("executor").read(0, driver.offsetAt(0, kafkaEarliest)).values, "[a c]")
}

func TestAKafkaClientIsNotTakenForAReaderThatHasHungUp(t *testing.T) {
	reader, isTold := ownOffsetAtLoss(t)
	reader.nextEdge()
	reader.eventually("a client that keeps its own offset is told of the loss", isTold)
}

func TestAKafkaClientThatIsTakenForAGroupsReaderSkipsNothingAndThePositionShowsTheLoss(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	reader.expect("what it gets", reader.sibling(reader.id).readThroughLoss(reader.committed("billing", 0)), "[a c]")
	reader.expect("whether the position shows the loss", reader.truncatedShares("billing"), "[true]")
}

func TestStockKafkaGroupsFindTheNewPartitionsOfASplit(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.addKafkaTopic(1)
	a, moves := &kafkaAudience{cluster: c, groups: stockConsumers(c)}, "meter"
	for wire.Owner(&wire.Map{Roots: 1, Splits: make([]wire.GroupSplit, 1)}, moves) == 0 {
		moves += "1"
	}
	a.write(moves, "meters/1", "before")
	a.join()
	a.await()
	p := c.kafkaPeer("witness")
	p.offsetAt(0, kafkaLatest)
	c.resize("split 0")
	a.write(moves, "meters/1", "after")
	a.await()
	_, err := p.exchange(new(kmsg.ListGroupsRequest)) // kcat ends if all its connections close, unless it is given -E
	p.expect("the error on a connection from before the split", err, nil)
}

func TestTheEarliestKafkaOffsetPassesNoOffsetThatHasLostNothing(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(1)
	p := c.kafkaPeer("stream").awaitTopic(0, 1)
	stored := p.offsetAt(0, kafkaLatest)
	other := c.publish(c.client("other", 1), "filler", "")
	p.expect("whether it has, before any release", p.offsetAt(0, kafkaEarliest) > stored, false)
	c.awaitFloor(other.Commit)
	c.publish(c.client("meter", 1), "meters/1", "a")
	p.expect("whether it has, after other topics were released", p.offsetAt(0, kafkaEarliest) > stored, false)
	p.expect("the records from the earliest offset", p.read(0, p.offsetAt(0, kafkaEarliest)).values, "[a]")
}

func TestAKafkaCommitThatGoesBackHoldsItsRecordsOrIsRefused(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	a, b := c.publish(meter, "meters/1", "a").Commit, c.publish(meter, "meters/1", "b").Commit
	end := p.read(0, p.committed("billing", 0)).next
	p.expect("a commit of both", p.commit("billing", 0, end), 0)
	p.expect("a commit that goes back", p.commit("billing", 0, int64(b)), 0)
	c.awaitFloor(b)
	p.nextEdge()
	p.expect("a commit before a released record", p.commit("billing", 0, int64(a)), kafka.OffsetOutOfRange)
	p.expect("the group's records", p.read(0, p.committed("billing", 0)).values, "[b]")
	p.expect("whether it has lost any", c.truncatedShares("billing"), "[false]")
}

func TestAKafkaGroupThatHasReadEverythingLosesNothingToAnAgeLimit(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(2)
	p := c.kafkaPeer("billing").awaitTopic(0, 2)
	oldest := p.sibling("admin").committed("billing", 0)
	idle := p.read(1, oldest).next
	last := c.publish(c.client(nameInShare(wire.Share{Count: 2}, ""), 1), "meters/1", "a")
	end := p.read(0, oldest).next
	c.eventually("a commit takes the idle partition along", func() error { // an edge gives that up if the cluster is slow
		if p.expect("the commit", p.commit("billing", 0, end), 0); c.positionsIn(0, "billing@meters")[1].Lag > 0 {
			return errors.New("it lags")
		}
		return nil
	})
	c.dropAll(last.Commit)
	p.nextEdge()
	p.expect("the code of the idle partition's next read", p.read(1, idle).code, 0)
	p.expect("whether the positions show a loss", c.truncatedShares("billing"), "[false false]")
}

func TestAKafkaReaderThatSeeksBackOverALossIsNotSentToTheEnd(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	first := c.publish(meter, "meters/a", "a")
	c.publish(meter, "meters/b", "b")
	p.expect("a commit", p.commit("billing", 0, p.read(0, p.committed("billing", 0)).next), 0)
	c.publish(meter, "meters/a", "unread")
	c.command(argv("topics meters/b --delete --discard"))
	p.expect("the records after the seek", p.readThroughLoss(int64(first.Commit)), "[a LOSS unread]")
	c.eventually("one fetch passes both the loss and the group's position", func() error { // it gives up if the cluster is slow
		read := kafkaRead{next: int64(first.Commit) + 1}
		p.nextEdge()
		p.fetch(0, &read, 1<<20)
		return mentions(fmt.Sprint(read.values), []string{"unread"})
	})
	p.expect("whether the group's position shows a loss", c.truncatedShares("billing"), "[false]")
}

func TestAKafkaClientBehindARunningGroupOfItsCredentialAndIDIsToldOfALoss(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	reader, job := p.sibling("rdkafka"), p.sibling("rdkafka")
	first := c.publish(meter, "meters/a", "a")
	c.publish(meter, "meters/b", "b")
	c.publish(meter, "meters/a", "c")
	p.expect("a commit", reader.commit("billing", 0, reader.read(0, reader.committed("billing", 0)).next), 0)
	c.command(argv("topics meters/b --delete --discard"))
	p.expect("the code of a read from before the loss", job.read(0, int64(first.Commit)).code, kafka.LossNotice)
	p.expect("whether the group's position shows a loss", c.truncatedShares("billing"), "[false]")
}

// The unread record of another topic keeps the released ones in the log.
func TestAKafkaMemberCanAlwaysCommitTheEarliestOffsetByItsName(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	c.publish(meter, "elsewhere", "")
	first := c.publish(meter, "meters/a", "a")
	c.publish(meter, "meters/b", "b")
	p.expect("a commit", p.commit("billing", 0, p.read(0, p.committed("billing", 0)).next), 0)
	end, payload := p.committed("billing", 0), make([]byte, 128<<10)
	c.eventually("a commit before them is refused", func() error {
		_, _ = rand.Read(payload)
		if c.publish(meter, "elsewhere", string(payload)); p.commit("billing", 0, int64(first.Commit)) == kafka.OffsetOutOfRange {
			return nil
		}
		p.expect("a commit at the end", p.commit("billing", 0, end), 0)
		return errors.New("they have not been released")
	})

	join := &kmsg.JoinGroupRequest{Group: "billing", SessionTimeoutMillis: 600_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
	member, _ := askKafka(p, join, func(r *kmsg.JoinGroupResponse) kafka.Code { return r.ErrorCode })
	askKafka(p, &kmsg.SyncGroupRequest{Group: "billing", MemberID: member.MemberID, Generation: member.Generation}, func(r *kmsg.SyncGroupResponse) kafka.Code { return r.ErrorCode })
	m := &kmsg.OffsetCommitRequest{Group: "billing", MemberID: member.MemberID, Generation: member.Generation}
	m.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "meters", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: kafkaEarliest}}}}
	_, code := askKafka(p, m, func(r *kmsg.OffsetCommitResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
	p.expect("the code of KafkaJS's seek to the beginning", code, 0)
	p.expect("the group's first record", p.readSome(0, p.committed("billing", 0), 1).values, "[a]")
}

func TestACheckOfAKafkaGroupsLagLeavesItsReaderKnown(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	reader.must(reader.Edges[0].Kill(), reader.Edges[0].Start())
	monitor := reader.sibling("monitor").awaitTopic(0, 1)
	oldest := monitor.committed("billing", 0)
	reader.eventually("the monitor is forgotten", func() error {
		if monitor.nextEdge(); monitor.read(0, oldest).code == 0 {
			return errors.New("it passes over the loss")
		}
		return nil
	})
	reader.expect("the reader's records", reader.read(0, oldest).values, "[a c]")
}

func TestAKafkaPartitionIsToldOfItsOwnLossesAndNotOfAnothersTopic(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(3)
	p := c.kafkaPeer("stream").awaitTopic(0, 3)
	write := func(share uint16, topic string) uint64 {
		return c.publish(c.client(nameInShare(wire.Share{Index: share, Count: 3}, ""), 1), topic, topic).Commit
	}
	stored := p.offsetAt(1, kafkaLatest)
	c.dropAll(write(0, "meters/own"))
	write(1, "meters/kept")
	c.must(c.EachReplica(func(r *local.Replica) error { return errors.Join(r.Stop(), r.Start()) }))
	for partition, code := range []kafka.Code{kafka.OffsetOutOfRange, 0, 0} {
		p.expect(fmt.Sprint("the code in partition ", partition), p.read(int32(partition), stored).code, code)
	}
	p.expect("the records of a partition that has lost none", p.read(1, stored).values, "[meters/kept]")
	p.expect("those of the other, from its earliest offset", p.read(0, p.offsetAt(0, kafkaEarliest)).values, "[]")

	stored = p.offsetAt(1, kafkaLatest)
	c.dropAll(write(2, "meters/own"))
	p.expect("the code for a topic's second author", p.read(2, stored).code, kafka.OffsetOutOfRange)
}
