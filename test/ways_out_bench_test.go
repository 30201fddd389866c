package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A lineCounter counts what is written to it.
type lineCounter struct{ lines, bytes int }

func (c *lineCounter) Write(b []byte) (int, error) {
	c.lines, c.bytes = c.lines+bytes.Count(b, []byte("\n")), c.bytes+len(b)
	return len(b), nil
}

// BenchmarkWaysOut times one reader of each kind on a backlog. MQTT's and Kafka's payloads are checked against
// the Go client's, and the others' are counted. The times of Kafka and the sink include joining a group and starting PostgreSQL.
func BenchmarkWaysOut(b *testing.B) {
	for _, size := range []struct{ bytes, records int }{{300, 20_000}, {16, 2_000_000}, {190, 2_000_000}, {20_000, 40_000}} {
		b.Run(fmt.Sprint(size.bytes, "B"), func(b *testing.B) {
			c := startForWaysOut(b, 0)
			c.storeRandom(size.records, size.bytes)
			timeWaysOut(b, c, size.records)
		})
	}
	// The archive is larger than the replicas' caches, and each request to its store takes 30 ms more.
	b.Run("archived", func(b *testing.B) {
		const records = 3_000_000
		c, store := startForWaysOut(b, 128*config.MiB), s3test.New(b)
		c.background("backup", "--follow", "--to", store.URL("ways"))
		c.eventually("the archive is on", func() error { _, err := c.tryCommand("retention", "--archive", store.URL("ways")); return err })
		c.storeRandom(records, 190)
		store.Intercept(func(*http.Request) bool { time.Sleep(30 * time.Millisecond); return false }, nil)
		timeWaysOut(b, c, records)
	})
}

func startForWaysOut(b *testing.B, budget config.Size) *cluster {
	return &cluster{localtest.Start(b, local.Options{Replicas: 3, Edges: 1, DiskBudget: budget, FailureTimeout: localtest.Calm, Env: []string{"GOMAXPROCS=4"}}), b}
}

// fetchedBytes returns how much the replicas have read of their archive.
func (c *cluster) fetchedBytes() (bytes uint64) {
	for _, r := range c.Replicas {
		if archive := c.status(r).Archive; archive != nil {
			bytes += archive.FetchedBytes
		}
	}
	return bytes
}

func timeWaysOut(b *testing.B, c *cluster, records int) {
	end, credential, sessions := wire.Commit(c.agree().Commit), c.issue("reader", pki.RoleConsumer), 0
	var payloadBytes int
	var sum uint32
	var kafkaSum uint64
	way := func(name string, read func(c *cluster) (count int)) {
		b.Run(name, func(b *testing.B) {
			before, fetched := c.Usage(), c.fetchedBytes()
			for b.Loop() {
				if count := read(&cluster{c.Cluster, b}); count != records {
					b.Fatalf("it read %d records, want %d", count, records)
				}
			}
			c.reportReading(b, before, b.N*records, b.Elapsed())
			if fetched = c.fetchedBytes() - fetched; fetched > 0 {
				b.ReportMetric(float64(fetched)/float64(b.N*records), "fetched-B/record")
			}
		})
	}
	c.scan(client.ConsumerConfig{Prefix: "meters/"}, end, func(batch client.Batch) {
		for _, r := range batch.Records {
			sum, payloadBytes = crc32.Update(sum, crc32.IEEETable, r.Payload), payloadBytes+len(r.Payload)
			kafkaSum += kafkaChecksum(&r)
		}
	})
	consume := func(c *cluster, flags ...string) (out lineCounter) {
		cmd := exec.CommandContext(c.ctx(), localtest.Binary(c.t), append([]string{"consume", "meters/", "--dir", c.Dir}, flags...)...)
		cmd.Stdout = &out
		c.must(cmd.Run())
		return out
	}
	way("go", func(c *cluster) (count int) {
		c.scan(client.ConsumerConfig{Prefix: "meters/"}, end, func(batch client.Batch) { count += len(batch.Records) })
		return count
	})
	for _, shares := range []int{8, 64} {
		way(fmt.Sprint("shares=", shares), func(c *cluster) int { return c.readShares(shares) })
	}
	way("consume", func(c *cluster) int { return consume(c).bytes - payloadBytes })
	way("json", func(c *cluster) int { return consume(c, "--json").lines })
	way("https", func(c *cluster) int {
		request, err := http.NewRequestWithContext(c.ctx(), http.MethodGet, c.HTTP()[0]+"/v1/records?prefix=meters/&cursor=0", http.NoBody)
		c.must(err)
		response, err := (&http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
		c.must(err)
		defer response.Body.Close()
		var out lineCounter
		_, err = io.Copy(&out, response.Body)
		c.must(err)
		return out.lines
	})
	for _, shares := range []int{1, 8} {
		topic := c.addKafkaMeters(shares)
		way(fmt.Sprint("kafka=", shares), func(c *cluster) int {
			sessions++
			c.sumByKafka(fmt.Sprint("reader", sessions), topic, shares, records, kafkaSum)
			return records
		})
	}
	way("sink", func(c *cluster) int {
		sessions++
		o := c.backOffice()
		o.command(o.sink("--name", fmt.Sprint("reader", sessions)), fmt.Sprintf(": %d\n", records))
		return records
	})
	way("mqtt", func(c *cluster) (count int) {
		sessions++
		p := c.connectMQTTAs(credential, 0, fmt.Sprint("reader", sessions), true)
		defer p.Close()
		p.ask(p.Subscribe(1, 1, "meters/#"), mqtt.SubAck)
		ids, got := make(chan uint16, 1<<16), uint32(0)
		defer close(ids)
		go func() { // it acknowledges in one write whatever has come meanwhile
			var acks []byte
			for id := range ids {
				if acks = p.Ack(acks, mqtt.PubAck, id); len(ids) == 0 {
					_, _ = p.Write(acks)
					acks = acks[:0]
				}
			}
		}()
		for ; count < records; count++ {
			m, err := p.Receive()
			if err != nil || m.Type != mqtt.Publish {
				c.t.Fatalf("after %d records came a packet of type %d: %v", count, m.Type, err)
			}
			got = crc32.Update(got, crc32.IEEETable, m.Payload)
			ids <- m.ID
		}
		if got != sum {
			c.t.Fatal("the payloads are not those that the Go client read")
		}
		return count
	})
}

// readShares has a Go consumer for each of so many shares read the meters, and returns the number of records.
func (c *cluster) readShares(shares int) int {
	var reading errgroup.Group
	var records atomic.Int64
	consumers := make([]*client.Consumer, shares)
	for i := range consumers {
		consumers[i] = c.consumer(client.ConsumerConfig{Prefix: "meters/", Share: client.Share{Index: i, Count: shares}})
	}
	for _, consumer := range consumers {
		reading.Go(func() error {
			count, err := readToEnd(c.ctx(), consumer)
			records.Add(int64(count))
			return errors.Join(err, consumer.Close())
		})
	}
	c.must(reading.Wait())
	return int(records.Load())
}

// BenchmarkFollowingShares has shares read records as they are written. The servers' times include the writing.
func BenchmarkFollowingShares(b *testing.B) {
	const records = 1_000_000
	for _, shares := range []int{1, 64} {
		b.Run(fmt.Sprint("shares=", shares), func(b *testing.B) {
			c := &cluster{localtest.Start(b, local.Options{Replicas: 3, Edges: 1, FailureTimeout: localtest.Calm, Env: []string{"GOMAXPROCS=4"}}), b}
			ctx, stop := context.WithCancel(c.ctx())
			defer stop()
			var reading sync.WaitGroup
			var count atomic.Int64
			for i := range shares {
				consumer := c.consumer(client.ConsumerConfig{Prefix: "meters/", Share: client.Share{Index: i, Count: shares}})
				reading.Go(func() {
					defer stop()
					for batch, err := consumer.Next(ctx); err == nil && count.Add(int64(len(batch.Records))) < records; {
						batch, err = consumer.Next(ctx)
					}
				})
			}
			before, began := c.Usage(), time.Now()
			c.storeRandom(records, 190)
			if reading.Wait(); count.Load() != records {
				b.Fatalf("they read %d records", count.Load())
			}
			c.reportReading(b, before, records, time.Since(began))
		})
	}
}

// reportReading reports the rate of some reading, and the processor time that the servers have taken since it began.
func (c *cluster) reportReading(b *testing.B, before []local.Usage, records int, took time.Duration) {
	nanoseconds := map[bool]float64{}
	for i, after := range c.Usage() {
		nanoseconds[i < len(c.Replicas)] += float64(after.CPU - before[i].CPU)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(records)/took.Seconds(), "records/s")
	b.ReportMetric(nanoseconds[false]/float64(records), "edge-ns/record")
	b.ReportMetric(nanoseconds[true]/float64(records), "replicas-ns/record")
}
