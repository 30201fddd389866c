package test

import (
	"fmt"
	"hash/crc32"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/wire"
)

// BenchmarkKafka times a consumer group of franz-go that reads a backlog through one edge. Each node may use four cores,
// and on a machine of 16 or more the edge is held to the first four.
func BenchmarkKafka(b *testing.B) {
	const records = 4_000_000
	c := &cluster{localtest.Start(b, local.Options{Replicas: 3, Edges: 1, FailureTimeout: localtest.Calm, Env: []string{"GOMAXPROCS=4"}}), b}
	c.storeRandom(records, 190)
	var want uint64
	c.scan(client.ConsumerConfig{Prefix: "meters/"}, wire.Commit(c.agree().Commit), func(batch client.Batch) {
		for _, r := range batch.Records {
			want += kafkaChecksum(&r)
		}
	})
	if runtime.NumCPU() >= 16 {
		c.must(exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", "0-3", fmt.Sprint(c.Edges[0].PID())).Run())
	}
	runs := 0
	for _, shape := range []struct{ shares, members int }{{1, 1}, {8, 1}, {8, 8}, {64, 8}} {
		topic := c.addKafkaMeters(shape.shares)
		b.Run(fmt.Sprintf("shares=%d/members=%d", shape.shares, shape.members), func(b *testing.B) {
			total, before, readBefore := 0.0, c.Usage(), c.diskReads()
			for range b.N {
				runs++
				total += (&cluster{c.Cluster, b}).sumByKafka(fmt.Sprint("reader", runs), topic, shape.members, records, want)
			}
			c.reportReading(b, before, b.N*records, time.Duration(total*float64(time.Second)))
			b.ReportMetric(float64(c.diskReads()-readBefore)/float64(c.status(c.Replicas[0]).Log.Bytes)/float64(b.N), "logs-read")
		})
	}
}

func (c *cluster) addKafkaMeters(shares int) (topic string) {
	_, err := buildKafkaClients() // before anything is timed
	c.must(err)
	topic = fmt.Sprint("meters", shares)
	c.command([]string{"kafka", "add", topic, "--prefix", "meters/", "--shares", fmt.Sprint(shares)})
	return topic
}

func kafkaChecksum(r *client.Record) uint64 {
	table := crc32.MakeTable(crc32.Castagnoli)
	return uint64(crc32.Update(crc32.Checksum([]byte(r.Credential+r.Topic), table), table, r.Payload))
}

// sumByKafka has a new group read so many records, whose checksums must add up to want. It returns the seconds that the reading took.
func (c *cluster) sumByKafka(name, topic string, members, records int, want uint64) (seconds float64) {
	binary, err := buildKafkaClients()
	c.must(err)
	out, err := exec.CommandContext(c.ctx(), binary, "sum", c.Config.KafkaAddresses()[0], c.readerFile(name), name, topic, fmt.Sprint(members), fmt.Sprint(records)).Output()
	var sum uint64
	if _, _ = fmt.Sscan(string(out), &seconds, &sum); sum != want {
		c.t.Fatalf("the records' checksums add up to %d, want %d: %v", sum, want, err)
	}
	return seconds
}
