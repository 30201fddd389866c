package replicaserver

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// BenchmarkLinks measures five replicas without edges or gateways. Eight links
// offer the primary 256-byte writes of 10,000 sessions, open loop, in batches
// of uneven size. Then one link reads everything back from a backup.
//
//	go test ./internal/replica/replicaserver -run - -bench Links -benchtime 1x
func BenchmarkLinks(b *testing.B) {
	for _, rate := range []int{10_000, 150_000, 1_000_000} {
		b.Run(strconv.Itoa(rate), func(b *testing.B) {
			for b.Loop() {
				benchLinks(b, rate, 4*time.Second)
			}
		})
	}
}

const (
	benchEdges    = 8
	benchSessions = 10_000 / benchEdges
)

func benchLinks(b *testing.B, rate int, length time.Duration) {
	c := localtest.Start(b, local.Options{Edges: 1, DiskBudget: 8 * config.GiB})
	operator := must(admin.Open(c.Config))
	defer operator.Close()
	primary := must(operator.Primary(b.Context()))
	backup := (primary.Index + 1) % len(c.Replicas)
	dialer := tls.Dialer{Config: must(pki.Load(c.Config.CredentialPath("edge-0"))).ClientTLS(pki.RoleReplica)}
	dial := func(replica int) net.Conn {
		conn := must(dialer.DialContext(b.Context(), "tcp", c.Config.Replicas[replica].Link))
		b.Cleanup(func() { _ = conn.Close() })
		return conn
	}

	waits := make([][]time.Duration, benchEdges)
	var running sync.WaitGroup
	for i := range waits {
		conn := dial(primary.Index)
		running.Go(func() { waits[i] = offer(conn, i, primary.View, rate/benchEdges, length) })
	}
	running.Wait()
	usage, status := c.Usage(), must(operator.Primary(b.Context()))
	all, millions := slices.Concat(waits...), float64(status.Counters.Writes)/1e6
	slices.Sort(all)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(millions*1e6/length.Seconds(), "writes/s")
	b.ReportMetric(float64(status.Counters.Entries)/length.Seconds(), "entries/s")
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(usage[primary.Index].CPU.Seconds()/millions, "primary-s/M")
	b.ReportMetric(usage[backup].CPU.Seconds()/millions, "backup-s/M")

	began := time.Now()
	if read := readBack(dial(backup), wire.Commit(status.Commit)); read != status.Counters.Writes {
		b.Fatalf("read %d records of %d", read, status.Counters.Writes)
	}
	b.ReportMetric(millions*1e6/time.Since(began).Seconds(), "read/s")
}

// offer sends whatever writes are due each time it wakes, and returns how long
// each batch waited for its answers.
func offer(conn net.Conn, edge int, view uint64, rate int, length time.Duration) []time.Duration {
	began, sent, answered := time.Now(), make(chan struct{}, 1<<16), make(chan []time.Duration)
	go func() {
		var waits []time.Duration
		var frame wire.Frame
		for range sent {
			frame = await(conn, frame, wire.TypeAnswers)
			var m wire.Answers
			must(0, m.Decode(frame.Body()))
			waits = append(waits, time.Since(began)-time.Duration(m.ID))
		}
		answered <- waits
	}()
	commands := make([]wire.Command, benchSessions)
	for i := range commands {
		name := fmt.Sprintf("gateway-%d-%d", edge, i)
		commands[i] = wire.Command{Kind: wire.KindSubmit, Key: wire.KeyOf(name), Name: []byte(name)}
	}
	submit := wire.Submit{Nonce: wire.Nonce{1}, Since: 1, Window: 4, Writes: []wire.Write{{Topic: []byte("bench"), Payload: make([]byte, 256)}}}
	var frame, body []byte
	for count := 0; time.Since(began) < length; time.Sleep(200 * time.Microsecond) {
		now := time.Since(began)
		frame = append(frame[:0], make([]byte, wire.BatchHeadSize)...)
		for ; float64(count) < now.Seconds()*float64(rate) && len(frame) < wire.MaxBatch/2; count++ {
			submit.First = wire.RequestNum(count/benchSessions + 1)
			body = submit.AppendBody(body[:0])
			commands[count%benchSessions].Body = body
			frame = commands[count%benchSessions].Append(frame)
		}
		if len(frame) > wire.BatchHeadSize {
			must(conn.Write((&wire.Batch{ID: uint64(now), View: view}).Seal(frame)))
			sent <- struct{}{}
		}
	}
	close(sent)
	return <-answered
}

func readBack(conn net.Conn, through wire.Commit) (count uint64) {
	var frame wire.Frame
	for m := (wire.Delivery{}); m.Through < through; count += uint64(m.Count) {
		must(conn.Write((&wire.Fetch{After: m.Through, AtLeast: through}).Append(nil)))
		frame = await(conn, frame, wire.TypeDelivery)
		must(0, m.Decode(frame.Body()))
	}
	return count
}

func await(conn net.Conn, buf []byte, want wire.Type) wire.Frame {
	for {
		frame := must(wire.ReadFrame(conn, buf, wire.MaxFrame))
		if buf = frame; frame.Type() == want {
			return frame
		}
	}
}
