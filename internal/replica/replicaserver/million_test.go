package replicaserver

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A crowd is a million gateways that yield, seen from behind their edges.
type crowd struct {
	rate   int  // visits a second
	window int  // writes in each
	marked bool // each gateway has a topic of its own, and tags its writes
	view   uint64
	commit atomic.Uint64 // a recent one
}

const (
	crowdSize = 1_000_000
	// Like an edge, a link has only so much unanswered. The rest waits, and that counts.
	unanswered, batchBytes = 16, 128 << 10
	// Every gateway has visited before the warm-up ends, which is not measured.
	crowdWarmup, crowdLength = 6 * time.Second, 20 * time.Second
)

// BenchmarkMillion is BenchmarkLinks for a crowd, on replicas that may use eight
// cores each. Every answer is checked. It also reports the replicas' peak memory.
//
//	go test ./internal/replica/replicaserver -run - -bench Million -benchtime 1x
func BenchmarkMillion(b *testing.B) {
	for _, c := range []*crowd{
		{rate: 400_000, window: 1}, {rate: 600_000, window: 1}, {rate: 500_000, window: 1, marked: true},
		{rate: 170_000, window: 4, marked: true},
	} {
		b.Run(fmt.Sprintf("visits=%d/writes=%d/marked=%t", c.rate, c.window, c.marked), func(b *testing.B) {
			for b.Loop() {
				c.bench(b)
			}
		})
	}
}

func (c *crowd) bench(b *testing.B) {
	cluster := localtest.Start(b, local.Options{Edges: 1, DiskBudget: 8 * config.GiB, Env: []string{"GOMAXPROCS=8"}})
	operator := must(admin.Open(cluster.Config))
	defer operator.Close()
	must(operator.Commit(b.Context(), admin.Change{Configure: &admin.Configure{MaxBytes: new(int64(config.GiB))}}))
	primary := must(operator.Primary(b.Context()))
	b.Log("the primary's profiles are at", cluster.Config.Replicas[primary.Index].Metrics)
	c.view = primary.View
	c.commit.Store(primary.Commit)
	dialer := tls.Dialer{Config: must(pki.Load(cluster.Config.CredentialPath("edge-0"))).ClientTLS(pki.RoleReplica)}

	waits, start := make([][]time.Duration, benchEdges), time.Now()
	var running sync.WaitGroup
	for i := range waits {
		conn := must(dialer.DialContext(b.Context(), "tcp", cluster.Config.Replicas[primary.Index].Link))
		b.Cleanup(func() { _ = conn.Close() })
		began, sent := time.Now(), make(chan struct{}, unanswered)
		running.Go(func() { c.send(conn, i, began, sent) })
		running.Go(func() { waits[i] = c.receive(b, conn, began, sent) })
	}
	running.Wait()
	took := time.Since(start)

	usage, status := cluster.Usage(), must(operator.Primary(b.Context()))
	all, millions, peak := slices.Concat(waits...), float64(status.Counters.Writes)/1e6, uint64(0)
	slices.Sort(all)
	for i := range cluster.Replicas {
		peak = max(peak, usage[i].PeakMemory)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(status.Counters.Writes)/took.Seconds(), "writes/s")
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(all[len(all)-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(usage[primary.Index].CPU.Seconds()/millions, "primary-s/M")
	b.ReportMetric(usage[(primary.Index+1)%len(cluster.Replicas)].CPU.Seconds()/millions, "backup-s/M")
	b.ReportMetric(float64(peak>>20), "peak-MiB")
	b.ReportMetric(float64(status.Receipts), "receipts")
}

// send offers one edge's share, open loop. A batch is named by when its first visit fell due.
func (c *crowd) send(conn net.Conn, edge int, began time.Time, sent chan<- struct{}) {
	defer close(sent)
	const gateways = crowdSize / benchEdges
	random, gap := rand.New(rand.NewPCG(uint64(edge), 1)), time.Second*benchEdges/time.Duration(c.rate)
	order, last, payload := random.Perm(gateways), make([]wire.Nonce, gateways), make([]byte, 320)
	for i := range payload {
		payload[i] = byte(random.Uint32())
	}
	submit := wire.Submit{Window: wire.MaxWindow, Tenure: wire.Yield, First: 1, Writes: make([]wire.Write, c.window)}
	cmd := wire.Command{Gateway: true}
	var frame, topic []byte
	for turn, due := 0, time.Duration(0); due < crowdWarmup+crowdLength; time.Sleep(due + 500*time.Microsecond - time.Since(began)) {
		batch, now := wire.Batch{ID: uint64(due), View: c.view}, time.Since(began)
		frame, cmd.Heard = append(frame[:0], make([]byte, wire.BatchHeadSize)...), wire.Commit(c.commit.Load())
		for ; due <= now && len(frame) < batchBytes; turn, due = turn+1, due+gap {
			// No two rounds are alike, and a gateway's turns are at least two thirds of one apart.
			i, back := turn%gateways, (turn+gateways-random.IntN(gateways/3))%gateways
			g := order[i]
			order[i], order[back] = order[back], g
			number, tag := int64(g*benchEdges+edge), uint64(0)
			if cmd.Name = strconv.AppendInt(append(cmd.Name[:0], "meter-"...), number, 10); c.marked {
				tag = uint64(turn + 1)
			} else {
				number %= 10_000
			}
			topic = strconv.AppendInt(append(topic[:0], "meters/"...), number, 10)
			for i := range submit.Writes {
				submit.Writes[i] = wire.Write{Checksum: random.Uint64(), Topic: topic, Payload: payload[:192+random.IntN(129)], Tag: tag}
			}
			binary.LittleEndian.PutUint64(submit.Nonce[8:], random.Uint64()|1)
			submit.Since, submit.Finished, last[g] = cmd.Heard, last[g], submit.Nonce
			cmd.Pack(&submit, cmd.Body[:0])
			frame = cmd.Append(frame)
		}
		if len(frame) > wire.BatchHeadSize {
			must(conn.Write(batch.Seal(frame)))
			sent <- struct{}{}
		}
	}
}

// receive returns the wait of each visit's batch after the warm-up. A visit may be
// turned away, which counts as a wait of a minute.
func (c *crowd) receive(b *testing.B, conn net.Conn, began time.Time, sent <-chan struct{}) (waits []time.Duration) {
	var frame, one wire.Frame
	var m wire.Answers
	var a wire.Answer
	waits = make([]time.Duration, 0, c.rate/benchEdges*int(crowdLength/time.Second+1))
	for range sent {
		frame = await(conn, frame, wire.TypeAnswers)
		must(0, m.Decode(frame.Body()))
		wait := time.Since(began) - time.Duration(m.ID)
		for rest := m.Frames; len(rest) > 0; {
			var err error
			one, rest, err = wire.NextAnswer(rest)
			must(0, err)
			must(0, a.Decode(one.Body()))
			ran := a.Result == wire.Registered && len(a.Replies) == c.window
			for i, r := range a.Replies {
				ran = ran && r.Result == wire.Applied && r.Commit == wire.Commit(a.Session+1+wire.SessionID(i))
			}
			switch {
			case !ran && a.Result != wire.RetryLater && a.Result != wire.Stale:
				b.Errorf("unexpected answer %+v", a)
			case time.Duration(m.ID) < crowdWarmup:
			case ran:
				waits = append(waits, wait)
			default:
				waits = append(waits, time.Minute)
			}
		}
		c.commit.Store(uint64(max(a.Commit, wire.Commit(c.commit.Load()))))
	}
	return waits
}
