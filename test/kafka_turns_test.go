package test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// In these tests a Kafka consumer group and a native reader take turns at one position, which has a backlog from before a split.

type turns struct {
	*kafkaPeer
	written []string
	had     map[string]int // how often a reader has committed each record
}

// startTurns makes the backlog, and the splits. The consumer group has then fetched in each new group.
func startTurns(t *testing.T, splits []string, groups ...string) *turns {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(1)
	s := &turns{kafkaPeer: c.kafkaPeer("reader").awaitTopic(0, 1), had: map[string]int{}}
	groups = append(groups, "billing")
	for _, group := range groups {
		s.committed(group, 0)
	}
	for parent, flags := range splits {
		s.written = append(s.written, c.meterRound(fmt.Sprint("before", parent))...)
		c.splitGroup(parent, strings.Fields(flags)...)
		s.awaitTopic(0, parent+2)
		for _, group := range groups {
			s.read(int32(parent+1), s.committed(group, int32(parent+1)))
		}
	}
	s.written = append(s.written, c.meterRound("after")...)
	return s
}

// kafka commits at most so many records of a partition.
func (s *turns) kafka(group, most int) {
	read := s.read(int32(group), s.committed("billing", int32(group)))
	if s.expect("the code of a fetch", read.code, 0); most < len(read.values) {
		read.values, read.next = read.values[:most], read.offsets[most]
	}
	s.expect("the code of a commit", s.commit("billing", int32(group), read.next), 0)
	for _, value := range read.values {
		s.had[value]++
	}
}

// native commits at most so many of the records that a group serves, as if the other groups had yet to answer.
func (s *turns) native(group, most int) {
	reader := s.consumer(client.ConsumerConfig{Prefix: "meters/", Name: "billing@meters", Share: client.Share{Count: 1}, AllGroups: true})
	var last client.Cursor
	for ctx, done := s.ctx(), false; !done; {
		batch, err := reader.Next(ctx)
		s.must(err)
		last, done = batch.Cursor, batch.CaughtUp
		for i := 0; batch.ServedBy == group && i < len(batch.Records); i++ {
			s.had[string(batch.Records[i].Payload)]++
			if most--; most == 0 {
				last, done = batch.CursorAt(&batch.Records[i]), true
				break
			}
		}
	}
	place, err := cursor.Parse(string(last))
	for other := range place.Groups {
		if other != group {
			place.Groups[other] = wire.Place{After: wire.BeforeRecords}
		}
	}
	s.must(err, reader.CommitCursor(s.ctx(), client.Cursor(place.String())), reader.Flush(s.ctx()), reader.Close())
}

// awaitRelay waits until the edge has been through all positions of the new groups. The consumer group "witness" comes last in each round.
func (s *turns) awaitRelay() {
	for range 2 {
		offset := s.read(0, s.committed("witness", 0)).offsets[0]
		s.expect("the witness's commit", s.commit("witness", 0, offset+1), 0)
		s.eventually("the witness's positions have followed", func() error {
			for _, listed := range commandJSON[struct {
				Consumers []struct {
					Name     string
					Position int64
				}
			}](s.cluster, "consumers").Consumers {
				if listed.Name == "witness@meters" && listed.Position < offset {
					return fmt.Errorf("it has %+v", listed)
				}
			}
			return nil
		})
	}
}

// take runs turns such as k0:5, for five records of group 0 by Kafka, n1 for all of group 1 natively, or w for awaitRelay.
func (s *turns) take(list string) {
	for turn := range strings.FieldsSeq(list) {
		group, most := 0, len(s.written)+1
		_, _ = fmt.Sscanf(turn[1:], "%d:%d", &group, &most)
		map[byte]func(int, int){'k': s.kafka, 'n': s.native, 'w': func(int, int) { s.awaitRelay() }}[turn[0]](group, most)
	}
	s.expect("the records that no reader has had", slices.DeleteFunc(slices.Clone(s.written), func(value string) bool { return s.had[value] > 0 }), "[]")
}

func TestKafkaAndANativeReaderSkipNothingWhenTheyTakeTurnsAcrossASplit(t *testing.T) {
	for name, tt := range map[string]struct {
		splits []string
		turns  string
		once   bool
	}{
		"native after Kafka":         {[]string{""}, "k0:4 n0 w n1", false},
		"native after Kafka, all":    {[]string{"--all"}, "k0:4 n0 n1:5 w n1", false},
		"Kafka after native":         {[]string{""}, "n0 k0 k1", false},
		"Kafka after native, all":    {[]string{"--all"}, "n0 n1:5 k0 k1", false},
		"back again":                 {[]string{""}, "k0:3 n0:9 n1:2 k1:1 w k0:3 n0 w n1:3 k0 k1", false},
		"back again, all":            {[]string{"--all"}, "k0:3 n0 n1:2 k0:3 w n0 w n1", false},
		"native has caught up":       {[]string{""}, "n0 n1 k1 w k0", true},
		"native with a grandchild":   {[]string{"", ""}, "n1 w n0 w n2", false},
		"Kafka after, a grandchild":  {[]string{"", ""}, "n0 n1 k0 k1 k2", false},
		"native has caught up, both": {[]string{"--all", ""}, "n0 n1 n2 k2 k1 w k0", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTurns(t, tt.splits, "witness")
			s.take(tt.turns)
			for value, times := range s.had {
				if tt.once && times > 1 {
					t.Fatalf("%s came %d times", value, times)
				}
			}
		})
	}
}

func TestAKafkaGroupIsRefusedWhileOnlyASplitsNewGroupHasRecordsThatANativeReaderLeft(t *testing.T) {
	s := startTurns(t, []string{""})
	s.native(0, len(s.written))
	filler, payload := s.client("filler@group-0", 1), make([]byte, 128<<10)
	for range 2 * int(config.MinDiskBudget) / len(payload) { // more than the parent can keep
		_, _ = rand.Read(payload)
		s.publish(filler, "filler", string(payload))
		s.command(argv("consume filler --name filler --skip-released"))
	}
	_, code := s.tryCommitted("billing", 0)
	s.expect("the code of OffsetFetch", code, kafka.PolicyViolation)
	s.expect("the code of a commit", s.commit("billing", 0, s.offsetAt(0, kafkaLatest)), kafka.PolicyViolation)
	s.take("n1 k0 k1")
}

// A salvage makes the position anew at the parent's oldest record, which is later than the new group's.
func TestAKafkaGroupWhosePositionASalvageHasRemadeBeginsAtTheOldestRecord(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(2)
	c.meterRound("before")
	c.splitGroup(0)
	filler, payload := c.client("filler@group-0", 1), make([]byte, 128<<10)
	c.publish(filler, "meters/filler", "first")
	c.eventually("the parent has released a record from after the split", func() error {
		for range 64 {
			_, _ = rand.Read(payload)
			c.publish(filler, "filler", string(payload))
		}
		c.command(argv("consume filler --name filler --skip-released"))
		c.command(argv("consume meters/ --name other"))
		if served := c.command(argv("consume meters/filler --skip-released")); strings.Contains(served, "first") {
			return fmt.Errorf("consume prints %q", served)
		}
		return nil
	})
	c.must(filler.Close(c.ctx()))
	want, putBack := c.meterRound("after"), c.copyGroup(0)
	c.kafkaPeer("reader").awaitTopic(0, 4).committed("billing", 2)
	c.salvageParent(putBack)

	p := c.kafkaPeer("reader").awaitTopic(0, 4)
	var got []string
	for partition := range int32(4) {
		got = append(got, p.commitAll(partition)...)
	}
	p.expect("the records that it lacks", slices.DeleteFunc(want, func(value string) bool { return slices.Contains(got, value) }), "[]")
	c.awaitKafkaLag(false)
}

// The new group's position has passed the split, as it does before format 8.
func TestAKafkaGroupsBacklogInTheParentCountsAsLagAfterASplitThatMovesAll(t *testing.T) {
	s := startTurns(t, []string{"--all"})
	s.native(1, len(s.written)+1)
	s.awaitKafkaLag(true)
	s.take("k0 k1")
	s.awaitKafkaLag(false)
}
