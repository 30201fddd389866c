package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
)

// BenchmarkSink times a whole run of the sink, and then PostgreSQL's binary COPY of the same rows from memory.
func BenchmarkSink(b *testing.B) {
	for _, size := range []struct{ bytes, records int }{{16, 3_000_000}, {190, 3_000_000}, {20_000, 30_000}} {
		b.Run(fmt.Sprint(size.bytes, "B"), func(b *testing.B) {
			o := (&cluster{localtest.Start(b, local.Options{Replicas: 3, Edges: 2, FailureTimeout: localtest.Calm}), b}).backOffice()
			o.storeRandom(size.records, size.bytes)
			conn := o.db.Connect().PgConn()
			var bySink, byCopy time.Duration
			for range b.N {
				o.db.Exec("DROP TABLE IF EXISTS readings, plain; CHECKPOINT")
				began := time.Now()
				o.command(o.sink(), fmt.Sprintf(": %d\n", size.records))
				bySink += time.Since(began)

				var rows bytes.Buffer
				_, err := conn.CopyTo(b.Context(), &rows, "COPY readings TO STDOUT BINARY")
				o.must(err)
				o.expectRows("SELECT count(DISTINCT commit)::text FROM readings", fmt.Sprint(size.records))
				o.db.Exec("CREATE TABLE plain (LIKE readings); DROP TABLE readings; CHECKPOINT")
				began = time.Now()
				_, err = conn.CopyFrom(b.Context(), &rows, "COPY plain FROM STDIN BINARY")
				o.must(err)
				byCopy += time.Since(began)
			}
			b.ReportMetric(float64(b.N*size.records)/bySink.Seconds(), "sink-rows/s")
			b.ReportMetric(float64(b.N*size.records)/byCopy.Seconds(), "copy-rows/s")
			b.ReportMetric(100*byCopy.Seconds()/bySink.Seconds(), "%-of-copy")
		})
	}
}

// storeRandom stores records of about so many bytes, a few of whose topics are far busier than the rest. A position holds them.
func (c *cluster) storeRandom(records, size int) {
	const gateways = 200
	c.command(argv("consume --name holder"))
	var writing errgroup.Group
	for g := range gateways {
		gateway, source := c.client(gatewayName(g), 16), rand.NewChaCha8([32]byte{byte(g)})
		topics := rand.NewZipf(rand.New(source), 1.1, 1, 20_000)
		writing.Go(func() error {
			for range records / gateways {
				payload := make([]byte, size/2+rand.New(source).IntN(size))
				_, _ = source.Read(payload)
				if err := gateway.PublishAsync(c.t.Context(), client.Write{Topic: fmt.Sprint("meters/", topics.Uint64()), Payload: payload}, nil); err != nil {
					return err
				}
			}
			return gateway.Close(c.t.Context())
		})
	}
	c.must(writing.Wait())
}
