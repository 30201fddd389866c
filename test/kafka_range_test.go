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
	"corvale.example/harrowgate/internal/lab/knownbug"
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

func (s *stockConsumer) values() (values []string) {
	for _, output := range s.outputs {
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
		"to a discard behind a record": func(a *kafkaAudience) { // franz-go then resets by that record's time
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
			a := &kafkaAudience{cluster: c, groups: stockConsumers(c)}
			a.write("meter", "meters/1", "first")
			a.join()
			a.await()
			a.leave()
			p := c.kafkaPeer("sarama").sibling("sarama") // with the credential and the client id of a group that has left
			stored := int64(c.positionsIn(0, "sarama@meters")[0].Position) + 1
			lose(a)
			p.expect("the code for a client that keeps its own offset", p.read(0, stored).code, kafka.OffsetOutOfRange)
			a.join()
			a.await()
			for _, s := range a.groups {
				p.expect("whether "+s.name+" got a committed record again", slices.Contains(s.values()[1:], "first"), false)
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
		if slices.Contains(s.values()[1:], "first") {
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
func TestAKafkaClientsResetAfterARestoreSkipsNothing(t *testing.T) {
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
	p.expect("the code for the lost offset", p.read(0, lost).code, kafka.OffsetOutOfRange)
	p.expect("its records after a reset to the latest offset", p.read(0, p.offsetAt(0, kafkaLatest)).values, values)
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
		if read := other.read(0, oldest); read.code != kafka.OffsetOutOfRange {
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

func TestAKafkaClientIsNotTakenForARunningReaderOfItsCredentialAndID(t *testing.T) {
	reader, isTold := ownOffsetAtLoss(t)
	reader.must(isTold())
	reader.offsetAt(0, kafkaEarliest)
	reader.must(isTold())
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

func TestAKafkaClientIsNotToldOfAnotherPartitionsLoss(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(2)
	p := c.kafkaPeer("stream").awaitTopic(0, 2)
	stored := p.offsetAt(1, kafkaLatest)
	c.dropAll(c.publish(c.client(nameInShare(wire.Share{Count: 2}, ""), 1), "meters/1", "a").Commit)
	var shown error
	if code := p.read(1, stored).code; code != 0 {
		shown = fmt.Errorf("a partition that never had a record gives the code %d", code)
	}
	knownbug.Expect(t, shown)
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
	before := p.read(0, int64(first.Commit))
	p.expect("the code at the loss", before.code, kafka.OffsetOutOfRange)
	p.expect("the code for a client that has dropped that error", p.read(0, before.next).code, kafka.OffsetOutOfRange)
	p.expect("the records after another client's latest offset", p.sibling("").read(0, p.sibling("").offsetAt(0, kafkaLatest)).values, "[]")
	p.expect("the records, through a reset", append(before.values, p.read(0, p.offsetAt(0, kafkaLatest)).values...), "[a unread]")
	p.expect("the records after the next latest offset", p.read(0, p.offsetAt(0, kafkaLatest)).values, "[]")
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
	p.expect("the code of a read from before the loss", job.read(0, int64(first.Commit)).code, kafka.OffsetOutOfRange)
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

	p.expect("the code of KafkaJS's seek to the beginning", p.joinAlone()(0, kafkaEarliest), 0)
	p.expect("the group's first record", p.readSome(0, p.committed("billing", 0), 1).values, "[a]")
}

// The member's reset comes on a new connection, and so gets the real end. Another client has fetched what it skips.
func TestAKafkaGroupThatLosesItsEdgeBeforeItsResetGoesBackToItsOffsets(t *testing.T) {
	p, _ := ownOffsetAtLoss(t)
	commit, stood := p.joinAlone(), p.committed("billing", 0)
	p.expect("the code at the loss", p.read(0, stood).code, kafka.OffsetOutOfRange)
	p.nextEdge()
	other := p.sibling("")
	p.expect("the other client's records", other.read(0, other.offsetAt(0, kafkaEarliest)).values, "[a c]")
	p.expect("the commit at the end", commit(0, p.read(0, p.offsetAt(0, kafkaLatest)).next), kafka.UnknownMemberID)
	p.expect("the same without its member's id, as aiokafka sends it", p.commit("billing", 0, p.offsetAt(0, kafkaLatest)), kafka.IllegalGeneration)

	commit = p.joinAlone()
	p.expect("the group's offset", p.committed("billing", 0), stood)
	before := p.read(0, stood)
	rest := p.read(0, p.offsetAt(0, kafkaLatest))
	p.expect("its records", append(before.values, rest.values...), "[a c]")
	other.nextEdge()
	other.read(0, rest.next)
	p.expect("their commit", commit(0, rest.next), 0)
}

func TestAKcatGroupThatSeeksBackOverALossSkipsNothing(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.addKafkaTopic(1)
	a := &kafkaAudience{cluster: c, groups: slices.DeleteFunc(stockConsumers(c), func(s *stockConsumer) bool { return s.name != "kcat" })}
	if len(a.groups) == 0 {
		t.Skip("kcat is not installed")
	}
	first := c.publish(c.client("early", 1), "meters/1", "first")
	a.want = []string{"first"}
	a.write("faulty", "meters/faulty", "discarded")
	a.join()
	a.await()
	a.leave()
	c.kafkaPeer("assigned").committed("assigned", 0)
	a.want = a.want[:1]
	a.write("meter", "meters/1", "unread")
	c.command(argv("topics meters/faulty --delete --discard"))
	a.groups = nil
	for name, args := range map[string]string{"kcat": fmt.Sprint("-o ", first.Commit, " -G kcat meters"), "assigned": "-C -t meters -p 0 -o stored -X group.id=assigned"} {
		a.groups = append(a.groups, &stockConsumer{cluster: c, name: name, command: func(servers, pem string) []string {
			return kcat(servers, pem, append([]string{"-u", "-E", "-f", `%p %o %k %s %h\n`}, strings.Fields(args)...)...)
		}})
	}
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

func TestAKafkaClientsResetOnANewConnectionSkipsNothing(t *testing.T) {
	p, _ := ownOffsetAtLoss(t)
	p.expect("the code at the loss", p.read(0, p.committed("billing", 0)).code, kafka.OffsetOutOfRange)
	p.nextEdge()
	knownbug.Expect(t, mentions(fmt.Sprint(p.read(0, p.offsetAt(0, kafkaLatest)).values), []string{"c"}))
}
