package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A billedLoad is writes under busy/, which a named consumer reads as they come, and
// among them a few that nobody reads.
type billedLoad struct {
	*cluster
	gateway *client.Client
	billing *client.Consumer
	random  *rand.ChaCha8
	unread  map[string][]string // payloads by topic
	mayFill bool                // the disk
}

func (c *cluster) billedLoad() *billedLoad {
	f := &billedLoad{c, c.client("meter", 16), c.consumer(client.ConsumerConfig{Name: "billing", Prefix: "busy/"}), rand.NewChaCha8([32]byte{}), map[string][]string{}, false}
	_, err := f.billing.Next(c.ctx())
	c.must(err)
	return f
}

// write writes about size bytes, with a record for one of the quiet topics in each
// quarter of a mebibyte. Unless mayFill, it requires that no replica's disk is ever full.
func (f *billedLoad) write(size config.Size, quiet ...string) {
	const piece, pieces = 16 << 10, 16
	for range size / (piece * pieces) {
		ctx := f.ctx()
		for range pieces {
			payload := make([]byte, piece)
			_, _ = f.random.Read(payload)
			f.must(f.gateway.PublishAsync(ctx, client.Write{Topic: fmt.Sprint("busy/", payload[0]), Payload: payload}, nil))
		}
		if len(quiet) > 0 {
			topic, payload := quiet[f.random.Uint64()%uint64(len(quiet))], fmt.Sprint(f.random.Uint64())
			f.unread[topic] = append(f.unread[topic], payload)
			f.must(f.gateway.PublishAsync(ctx, client.Write{Topic: topic, Payload: []byte(payload)}, nil))
		}
		last, err := f.gateway.Publish(ctx, "busy/end", nil)
		for batch := (client.Batch{}); err == nil && batch.Through < last.Commit; {
			batch, err = f.billing.Next(ctx)
		}
		f.must(err, f.billing.Commit(ctx, last.Commit))
		if primary, err := f.Admin.Primary(ctx); err == nil && primary.Log.Full && !f.mayFill {
			f.must(errors.New("the disk is full"))
		}
	}
}

func payloadsToEnd(ctx context.Context, consumer *client.Consumer) (payloads []string, through uint64, released bool, err error) {
	for batch := (client.Batch{}); !batch.CaughtUp && err == nil; {
		batch, err = consumer.Next(ctx)
		for _, r := range batch.Records {
			payloads = append(payloads, string(r.Payload))
		}
		through, released = batch.Through, released || batch.Released
	}
	return payloads, through, released, err
}

func TestUnreadRecordsOutliveTwentyBudgetsAndEveryDisk(t *testing.T) {
	const budget = config.MinDiskBudget
	c := start(t, local.Options{DiskBudget: budget})
	// The install guide's steps leave a record that no named consumer covers.
	publish := c.folderArgs("publish", "test/1")
	hello := exec.CommandContext(c.ctx(), publish[0], publish[1:]...)
	hello.Stdin = strings.NewReader("hello\n")
	c.must(hello.Run())
	c.command(argv("consume test/"), "hello")
	absent := client.ConsumerConfig{Name: "alarms", Prefix: "alarms/"}
	consumer := c.consumer(absent)
	_, left, _, err := payloadsToEnd(c.ctx(), consumer)
	c.must(err, consumer.Close())

	f := c.billedLoad()
	f.unread["test/1"] = []string{"hello"}
	quiet := []string{"stray/1", "stray/2", "alarms/1"}
	f.write(15*budget, quiet...)
	for _, r := range c.Replicas {
		c.must(r.Kill(), r.Replace(c.ctx()))
		c.command(argv("status --wait"))
		f.write(budget, quiet...)
	}
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	for topic, payloads := range f.unread {
		c.expectRecords(topic, payloads...)
	}
	c.statusSays("unread records from below the floor")

	// Neither a named position nor a reader's own is truncated by other topics' going.
	for _, config := range []client.ConsumerConfig{{Prefix: absent.Prefix, After: left}, absent} {
		consumer = c.consumer(config)
		got, through, released, err := payloadsToEnd(c.ctx(), consumer)
		if c.must(err); released || !slices.Equal(got, f.unread["alarms/1"]) {
			t.Fatalf("%+v read %d of %d records, and was told of released ones: %t", config, len(got), len(f.unread["alarms/1"]), released)
		}
		left = through
	}
	c.must(consumer.Commit(c.ctx(), left))
	f.write(budget)
	want := int64(1 + len(f.unread["stray/1"]) + len(f.unread["stray/2"]))
	c.eventually("only the stray records are kept", func() error {
		if primary, _ := c.roles(); c.status(primary).Log.KeptRecords != want {
			return fmt.Errorf("they are %d", want)
		}
		return nil
	})
}

func TestAFirstReadSaysThatRecordsWereReleased(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	f := c.billedLoad()
	f.write(2*config.MinDiskBudget, "stray")
	web := http.Client{Transport: &http.Transport{TLSClientConfig: c.issue("reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge)}}
	defer web.CloseIdleConnections()
	for prefix, want := range map[string]bool{"": true, "busy/": true, "stray": false, "nothing": false} {
		told := map[string]bool{}
		for _, name := range []string{"", "late " + prefix} {
			payloads, _, released, err := payloadsToEnd(c.ctx(), c.consumer(client.ConsumerConfig{Prefix: prefix, Name: name}))
			payloads = slices.DeleteFunc(payloads, func(p string) bool { return p == "" || len(p) > 20 })
			if c.must(err); strings.HasPrefix("stray", prefix) && !slices.Equal(payloads, f.unread["stray"]) { //nolint:gocritic // The prefix varies, not the topic.
				t.Errorf("a read of %q has %d of the %d unread records", prefix, len(payloads), len(f.unread["stray"]))
			}
			told["the client named "+name] = released
		}
		consume := c.folderArgs("consume", prefix)
		command, said := exec.CommandContext(c.ctx(), consume[0], consume[1:]...), &strings.Builder{}
		command.Stderr = said
		c.must(command.Run())
		told["consume"] = strings.Count(said.String(), "released earlier records") == 1
		response, err := web.Get(c.HTTP()[0] + "/v1/records?prefix=" + prefix)
		c.must(err)
		_, err = io.Copy(io.Discard, response.Body)
		c.must(err, response.Body.Close())
		told["HTTPS"] = response.Header.Get("Harrowgate-Released") == "true"
		for reader, got := range told {
			if got != want {
				t.Errorf("of %q, %s was told of released records: %t", prefix, reader, got)
			}
		}
	}
}
