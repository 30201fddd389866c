package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

var readingRecords = flag.Int("reading-records", 1_000_000, "how many records BenchmarkReading writes")

func TestSinceSeeksByTimeInEveryInterface(t *testing.T) {
	c := start(t, local.Options{})
	publisher := c.client("meter", 1)
	for n := range 6 {
		if n == 3 { // times go on rising under another primary
			_, _, err := c.Admin.Handover(c.ctx(), -1)
			c.must(err)
		}
		_, err := publisher.Publish(c.ctx(), "t", []byte(fmt.Sprint(n)))
		c.must(err)
		time.Sleep(20 * time.Millisecond)
	}
	var times []time.Time
	for consumer := c.consumer(client.ConsumerConfig{}); len(times) < 6; {
		batch, err := consumer.Next(c.ctx())
		c.must(err)
		for _, r := range batch.Records {
			if len(times) > 0 && r.Time.Before(times[len(times)-1]) || time.Since(r.Time).Abs() > time.Hour {
				t.Fatalf("a record of %v follows %v", r.Time, times)
			}
			times = append(times, r.Time)
		}
	}
	want := 0
	for _, at := range times {
		if !at.Before(times[4]) {
			want++
		}
	}
	since := times[4].UTC().Format("2006-01-02T15:04:05.000Z")
	if n, err := readToEnd(c.ctx(), c.consumer(client.ConsumerConfig{Since: times[4]})); n != want || err != nil {
		t.Errorf("the client read %d records, want %d: %v", n, want, err)
	}
	lines := c.command([]string{"consume", "--json", "--since", since}, `"time":"`+since+`"`)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: c.issue("reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge)}}
	defer web.CloseIdleConnections()
	response, err := web.Get(c.HTTP()[0] + "/v1/records?cursor=0&since=" + since)
	c.must(err)
	var page strings.Builder
	_, err = io.Copy(&page, response.Body)
	if c.must(err, response.Body.Close()); strings.Count(lines, "\n") != want || page.String() != lines {
		t.Errorf("want %d records; consume printed\n%sand HTTPS gave\n%s", want, lines, &page)
	}
	if out := c.command(argv("consume --since 1h")) + c.command(argv("consume --since 2999-01-01")); out != "0\n1\n2\n3\n4\n5\n" {
		t.Errorf("the last hour and the future hold %q", out)
	}
	c.commandFails(argv("consume --since yesterday"), "--since", "2027-01-06T14:30:00Z")

	wildcard := c.folderArgs("consume", "t/#")
	if out, err := exec.CommandContext(c.ctx(), wildcard[0], wildcard[1:]...).CombinedOutput(); err != nil || !strings.Contains(string(out), `try "t/"`) {
		t.Errorf("a wildcard gets %q: %v", out, err)
	}
	response, err = web.Get(c.HTTP()[0] + "/v1/records?prefix=t/%23")
	if c.must(err); !strings.Contains(response.Header.Get("Harrowgate-Hint"), `try "t/"`) {
		t.Errorf("over HTTPS a wildcard gets %v", response.Header)
	}
	c.must(response.Body.Close())
}

// A meteredConn counts its bytes, and its sends and receipts.
type meteredConn struct {
	net.Conn
	bytes, packets *atomic.Int64
}

func (m meteredConn) count(n int, err error) (int, error) {
	m.bytes.Add(int64(n))
	m.packets.Add(1)
	return n, err
}

func (m meteredConn) Read(b []byte) (int, error)  { return m.count(m.Conn.Read(b)) }
func (m meteredConn) Write(b []byte) (int, error) { return m.count(m.Conn.Write(b)) }

func TestAnIdleListenerUsesLittleData(t *testing.T) {
	const cycles, headers = 10, 72 // of IPv6 and TCP, for each packet and for its acknowledgement
	c := startCalm(t, local.Options{})
	credential, err := c.Authority.Issue(pki.Identity{Name: "gw-123456", Role: pki.RoleGateway, Follow: []string{"commands/gw-123456/"}})
	c.must(err)
	var bytes, packets atomic.Int64
	listener, err := client.NewConsumer(client.ConsumerConfig{
		Edges: c.Gateways(), Prefix: credential.Follow[0], Name: "commands", KeepAlive: 200 * time.Millisecond,
		Transport: &client.TLSTransport{Config: credential.ClientTLS(pki.RoleEdge), DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return meteredConn{conn, &bytes, &packets}, err
		}},
	})
	c.must(err)
	defer func() { _ = listener.Close() }()
	least := int64(1 << 62) // a busy machine can only add to a cycle
	for range cycles {
		before := bytes.Load() + 2*headers*packets.Load()
		_, err := readToEnd(c.ctx(), listener)
		c.must(err)
		if used := bytes.Load() + 2*headers*packets.Load() - before; used > 3*headers+100 {
			least = min(least, used)
		}
	}
	month := float64(least) * float64(30*24*time.Hour) / (float64(client.DefaultGatewayKeepAlive) * 15 / 16)
	if t.Logf("%d bytes a keep-alive, %.1f MB a month", least, month/1e6); month > 15e6 {
		t.Error("that is more than 15 MB")
	}
}

// A cappedConn receives so many bytes a second, as one stream of a real network does.
type cappedConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c cappedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), c.limiter.Burst())])
	time.Sleep(c.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}

// cappedTransport asks capOf for each new connection's bytes a second.
func (c *cluster) cappedTransport(capOf func(addr string) int) client.Transport {
	return &client.TLSTransport{
		Config: c.issue("reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge),
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			bytes := capOf(addr)
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return cappedConn{conn, rate.NewLimiter(rate.Limit(bytes), bytes/100)}, err
		},
	}
}

// The slow edge answers in time, but would take longer than the test's patience.
func TestAConsumerThatIsFarBehindLeavesAnEdgeThatTrickles(t *testing.T) {
	const records, size = 1600, 64 << 10
	c := startCalm(t, local.Options{Replicas: 3})
	c.publishAt(c.Gateways()[0], "meter", records, size)
	var slow atomic.Pointer[string]
	consumer := c.consumer(client.ConsumerConfig{Transport: c.cappedTransport(func(addr string) int {
		if slow.CompareAndSwap(nil, &addr); addr == *slow.Load() {
			return 1 << 20
		}
		return 1 << 30
	})})
	for ctx, offset := c.ctx(), uint64(0); offset < records; {
		batch, err := consumer.Next(ctx)
		c.must(err)
		for _, r := range batch.Records {
			if r.Offset != offset {
				t.Fatalf("offset %d came in place of %d", r.Offset, offset)
			}
			offset++
		}
	}
}

// feeders is how many prefixes fillLog shares its topics among.
const feeders = 1000

// fillLog writes records of 256 bytes to 300,000 topics, and among them 100 to "needle".
func (c *cluster) fillLog(records int) {
	const writers = 200
	var group errgroup.Group
	for w := range writers {
		publisher, err := client.New(client.Config{Edges: c.Gateways(), Credential: c.clientCredential(fmt.Sprint("meter-", w), pki.RoleGateway), MaxQueued: 64})
		c.must(err)
		group.Go(func() error {
			random := rand.NewChaCha8([32]byte{byte(w)})
			for i := range records / writers {
				write := client.Write{Topic: fmt.Sprintf("meters/%d/%d", random.Uint64()%feeders, random.Uint64()%300), Payload: make([]byte, 256)}
				if _, _ = random.Read(write.Payload); w == 0 && i%(records/writers/100) == 0 {
					write.Topic = "needle"
				}
				if err := publisher.PublishAsync(c.t.Context(), write, nil); err != nil {
					return err
				}
			}
			return publisher.Close(c.t.Context())
		})
	}
	c.must(group.Wait())
}

func (c *cluster) readEveryFeeder() int {
	var group errgroup.Group
	var records atomic.Int64
	for i := range feeders {
		group.Go(func() error {
			consumer, err := client.NewConsumer(client.ConsumerConfig{
				Edges: c.Gateways(), Credential: c.clientCredential(fmt.Sprint("feeder-", i), pki.RoleConsumer), Prefix: fmt.Sprintf("meters/%d/", i),
			})
			if err != nil {
				return err
			}
			n, err := readToEnd(c.t.Context(), consumer)
			records.Add(int64(n))
			return errors.Join(err, consumer.Close())
		})
	}
	c.must(group.Wait())
	return int(records.Load())
}

// diskReads returns how many bytes the replicas have read from the device, where Linux says.
func (c *cluster) diskReads() (total int64) {
	for _, r := range c.Replicas {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", r.PID()))
		_, rest, _ := strings.Cut(string(text), "\nread_bytes:")
		var n int64
		_, _ = fmt.Sscan(rest, &n)
		total += n
	}
	return total
}

// BenchmarkReading times whole reads, from connecting to having caught up.
func BenchmarkReading(b *testing.B) {
	c := &cluster{localtest.Start(b, local.Options{DiskBudget: 64 << 10 * config.MiB}), b}
	c.fillLog(*readingRecords)
	time.Sleep(time.Second)
	recent := time.Now().Add(-500 * time.Millisecond)
	c.publishAt(c.Gateways()[0], "late", 100, 256)
	read := func(config client.ConsumerConfig, want int) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				consumer := c.consumerAt(config, c.Gateways()...)
				if n, err := readToEnd(b.Context(), consumer); n != want || err != nil {
					b.Fatalf("%d records, want %d: %v", n, want, err)
				}
				c.must(consumer.Close())
			}
			b.ReportMetric(float64(want*b.N)/b.Elapsed().Seconds(), "records/s")
		}
	}
	prefix, since := read(client.ConsumerConfig{Prefix: "needle"}, 100), read(client.ConsumerConfig{Since: recent}, 100)
	b.Run("everything", read(client.ConsumerConfig{}, *readingRecords+100))
	b.Run("everything at 100 MB a stream", read(client.ConsumerConfig{Transport: c.cappedTransport(func(string) int { return 100e6 })}, *readingRecords+100))
	b.Run("1000 prefixes at once", func(b *testing.B) {
		before := c.diskReads()
		for b.Loop() {
			if n := c.readEveryFeeder(); n != *readingRecords-100 {
				b.Fatalf("%d records", n)
			}
		}
		b.ReportMetric(float64(*readingRecords*b.N)/b.Elapsed().Seconds(), "records/s")
		b.ReportMetric(float64(c.diskReads()-before)/float64(c.status(c.Replicas[0]).Log.Bytes)/float64(b.N), "logs-read/op")
	})
	b.Run("prefix", prefix)
	b.Run("time", since)
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	b.Run("prefix after a restart", prefix)
	b.Run("time after a restart", since)
}
