package test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/kafka"
)

// These tests are about a consumer group's position in a split's new group, which follows the one in the parent.

// fillNewGroup writes to group 1 until a condition holds. Another consumer reads all that it writes.
func (c *cluster) fillNewGroup(what string, done func() error) {
	filler, payload := c.client(nameThatMoves(), 1), make([]byte, 128<<10)
	c.eventually(what, func() error {
		for range 16 {
			_, _ = rand.Read(payload)
			c.publish(filler, "filler", string(payload))
		}
		c.command(argv("consume filler --name filler --skip-released"))
		return done()
	})
	c.must(filler.Close(c.ctx()))
}

// lacksMoved returns a condition for that: the records of the gateway that moved have been deleted from a topic.
func (c *cluster) lacksMoved(topic string) func() error {
	return func() error {
		if served := c.command(argv("consume --skip-released " + topic)); strings.Contains(served, nameThatMoves()) {
			return fmt.Errorf("consume prints %q", served)
		}
		return nil
	}
}

// awaitKafkaLag waits until "consumers" shows a lag for the consumer group, or none.
func (c *cluster) awaitKafkaLag(lags bool) {
	c.t.Helper()
	c.eventually(fmt.Sprint("whether the consumer group lags is ", lags), func() error {
		list, lag := commandJSON[struct {
			Consumers []struct {
				Name string
				Lag  uint64
			}
		}](c, "consumers").Consumers, uint64(0)
		for _, position := range list {
			if position.Name == "billing@meters" {
				lag += position.Lag
			}
		}
		if lags != (lag > 0) {
			return fmt.Errorf("the positions are %+v", list)
		}
		return nil
	})
}

func (p *kafkaPeer) commitAll(partition int32) []string {
	p.t.Helper()
	read := p.read(partition, p.committed("billing", partition))
	p.expect("a commit of all", p.commit("billing", partition, read.next), 0)
	return read.values
}

// A record on another topic, which is newer than the unread ones and which its only reader has read, shows when they would have gone.
func TestASplitsNewGroupKeepsTheRecordsThatAKafkaGroupHasYetToReadInTheParent(t *testing.T) {
	p, unread := kafkaWithALostSplit(t, func(p *kafkaPeer) {
		meter := p.client(nameThatMoves(), 1)
		p.publish(meter, "filler", nameThatMoves())
		p.must(meter.Close(p.ctx()))
		p.commitAll(1)
		p.fillNewGroup("the new group has released a later record", p.lacksMoved("filler --limit 1"))
	})
	p.expect("the records that only the new group has", p.read(0, p.committed("billing", 0)).values, unread)
	p.awaitKafkaLag(true)
	p.commitAll(0)
	p.awaitKafkaLag(false)
	p.fillNewGroup("the new group has deleted them", p.lacksMoved("t"))
}

func TestAKafkaGroupLagsAgainIfASalvageLosesItsCommitOfRecordsThatOnlyTheChildHas(t *testing.T) {
	p, again := kafkaWithALostSplit(t, func(p *kafkaPeer) {
		p.commitAll(0)
		p.commitAll(1)
		p.awaitKafkaLag(false)
	})
	p.awaitKafkaLag(true)
	p.expect("the records", p.commitAll(0), again)
	p.awaitKafkaLag(false)
}

// The second split's group has the records of both its ancestors. No client stays connected, and no edge remembers one.
func TestKafkaPositionsInDescendantsFollowTheFirstGroupsThoughThatNeverReachesItsSplit(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	oldest := p.committed("billing", 0)
	c.store(nameThatMoves(), 2)
	read := p.read(0, oldest)
	c.splitGroup(0)
	c.splitGroup(1)
	p.awaitTopic(0, 3).commitAll(1)
	p.commitAll(2)
	ends := []int64{1: p.committed("billing", 1), 2: p.committed("billing", 2)}
	awaitPositions := func(holds func(group, position int64) bool) {
		t.Helper()
		c.eventually("the positions have followed", func() error {
			for _, listed := range commandJSON[struct {
				Consumers []struct{ Group, Position int64 }
			}](c, "consumers").Consumers {
				if listed.Group != 0 && !holds(listed.Group, listed.Position) {
					return fmt.Errorf("it has %+v", listed)
				}
			}
			return nil
		})
	}
	p.expect("the commit of the first record", p.commit("billing", 0, read.offsets[0]+1), 0)
	awaitPositions(func(_, position int64) bool { return read.offsets[0] <= position && position < read.offsets[1] })
	p.expect("the commit of the last", p.commit("billing", 0, read.offsets[1]+1), 0)
	c.must(local.Each(c.Edges, (*local.Node).Kill), local.Each(c.Edges, (*local.Node).Start))
	awaitPositions(func(group, position int64) bool { return position+1 >= ends[group] })
}

func TestAKafkaGroupFreesANewGroupsFullDiskByReadingTheParent(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	p.committed("billing", 0)
	before := c.store(nameThatMoves(), 1)
	c.splitFirstGroup()
	meter, later := c.client(nameThatMoves(), 16), kafkaRead{next: p.awaitTopic(0, 2).committed("billing", 1)}
	const size = 128 << 10
	count, read := int(config.MinDiskBudget)*5/4/size, 0
	go func() {
		for range count {
			payload := make([]byte, size)
			_, _ = rand.Read(payload)
			_ = meter.PublishAsync(t.Context(), client.Write{Topic: "t", Payload: payload}, nil)
		}
	}()
	readNewGroup := func() {
		read, later = read+len(later.values), p.read(1, later.next)
		p.expect("the codes", []kafka.Code{later.code, p.commit("billing", 1, later.next)}, "[0 0]")
	}
	c.awaitStatus("its log is FULL")
	readNewGroup()
	p.expect("the parent's records", p.commitAll(0), before)
	for ctx := c.ctx(); read < count; readNewGroup() {
		c.must(ctx.Err())
	}
}
