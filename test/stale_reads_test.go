package test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// detour returns an address that leads to another. Each connection lasts as long
// as the context that open gives it.
func (c *cluster) detour(open func() context.Context, to string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer near.Close()
				ctx := open()
				far, err := new(net.Dialer).DialContext(ctx, "tcp", to)
				if err != nil {
					return
				}
				defer context.AfterFunc(ctx, func() { far.Close() })()
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				_, _ = io.Copy(near, far)
			}()
		}
	}()
	return l.Addr().String()
}

// reroute restarts edge 0 with a detour to each replica but one, which may be -1.
func (c *cluster) reroute(open func() context.Context, but int) {
	file := filepath.Join(c.Config.EdgeDir(0), "node.toml")
	text, err := os.ReadFile(file)
	c.must(err)
	for i, r := range c.Config.Replicas {
		if i != but {
			text = []byte(strings.ReplaceAll(string(text), r.Link, c.detour(open, r.Link)))
		}
	}
	c.must(c.Edges[0].Kill(), os.WriteFile(file, text, 0o600), c.Edges[0].Start())
	c.ready()
}

// strandable restarts edge 0, and returns the way to cut it off together with one backup.
func (c *cluster) strandable() (strand func()) {
	_, backups := c.roles()
	ctx, cut := context.WithCancel(c.t.Context())
	c.reroute(func() context.Context { return ctx }, backups[0].Index)
	return func() {
		cut()
		c.cut(c.Partition, backups[0])
	}
}

func (c *cluster) consumerAt(config client.ConsumerConfig, edges ...string) *client.Consumer {
	config.Edges, config.Credential = edges, c.clientCredential("reader", pki.RoleConsumer)
	consumer, err := client.NewConsumer(config)
	c.must(err)
	c.t.Cleanup(func() { c.must(consumer.Close()) })
	return consumer
}

// publishAt writes so many records through one edge, and returns the last one's commit number.
func (c *cluster) publishAt(edge, name string, count, size int) (commit uint64) {
	publisher, err := client.New(client.Config{Edges: []string{edge}, Credential: c.clientCredential(name, pki.RoleGateway)})
	c.must(err)
	for range count - 1 {
		c.must(publisher.PublishAsync(c.ctx(), client.Write{Topic: "t", Payload: make([]byte, size)}, nil))
	}
	result, err := publisher.Publish(c.ctx(), "t", make([]byte, size))
	c.must(err, publisher.Close(c.ctx()))
	return result.Commit
}

// readToEnd counts records until the consumer says that it has caught up.
func readToEnd(ctx context.Context, consumer *client.Consumer) (records int, err error) {
	for batch := (client.Batch{}); !batch.CaughtUp && err == nil; records += len(batch.Records) {
		batch, err = consumer.Next(ctx)
	}
	return records, err
}

func TestAnEdgeCutOffWithABackupCallsNothingFinal(t *testing.T) {
	c := start(t, local.Options{Faults: true, Edges: 2})
	strand := c.strandable()
	stranded, sound := c.Gateways()[0], c.Gateways()[1]
	c.publishAt(sound, "first", 1, 1)
	var followers []*client.Consumer
	for range 12 { // so that some begin at each edge
		follower := c.consumerAt(client.ConsumerConfig{}, stranded, sound)
		if n, err := readToEnd(c.ctx(), follower); n != 1 || err != nil {
			t.Fatalf("%d records: %v", n, err)
		}
		followers = append(followers, follower)
	}
	strand()
	last := c.publishAt(sound, "second", 50, 1)

	// The released edge kept them for a minute.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for i, follower := range followers {
		for n := 0; n < 50; {
			batch, err := follower.Next(ctx)
			if n += len(batch.Records); err != nil {
				t.Errorf("follower %d has %d of 50 records: %v", i, n, err)
				break
			}
		}
	}

	if out, err := c.tryCommand("consume", "--edges", stranded, "--timeout", "2s"); err == nil {
		t.Errorf("consume succeeded with %d of 51 records", strings.Count(out, "\n"))
	}
	for _, after := range []uint64{0, last} {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		n, err := readToEnd(ctx, c.consumerAt(client.ConsumerConfig{After: after}, stranded))
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("after %d the stranded edge gave %d records, and then: %v", after, n, err)
		}
	}
	for range 6 {
		if n, err := readToEnd(c.ctx(), c.consumerAt(client.ConsumerConfig{}, stranded, sound)); n != 51 || err != nil {
			t.Errorf("with both edges, %d of 51 records: %v", n, err)
		}
	}
}

func TestResumingAfterABrokenResponseSkipsNothing(t *testing.T) {
	const written, linesPerCall = 20_000, 1_500
	c := startCalm(t, local.Options{})
	c.publishAt(c.Gateways()[0], "meter", written, 100)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: c.issue("reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge)}}
	defer web.CloseIdleConnections()

	var after, offset uint64
	for call, ended := 0, false; !ended; call++ {
		response, err := web.Get(fmt.Sprint(c.HTTP()[0], "/v1/records?after=", after))
		c.must(err)
		through, err := strconv.ParseUint(response.Header.Get("Harrowgate-Through"), 10, 64)
		c.must(err)
		// The response breaks after some lines, and every other time before the first.
		lines := bufio.NewScanner(response.Body)
		for range call % 2 * linesPerCall {
			if ended = !lines.Scan(); ended {
				break
			}
			var line struct{ Commit, Offset uint64 }
			if c.must(json.Unmarshal(lines.Bytes(), &line)); line.Offset != offset {
				t.Fatalf("offset %d came in place of %d", line.Offset, offset)
			}
			after, offset = line.Commit, offset+1
		}
		after = max(after, through)
		response.Body.Close()
	}
	if offset != written {
		t.Fatalf("%d of %d records were read", offset, written)
	}
}
