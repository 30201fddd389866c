// Command unbroken keeps gateways writing while an operator changes a cluster, as by "split", which a drill
// cannot follow across machines. One consumer reads throughout, and must get each write once and in order.
//
// It writes until it is interrupted, and prints each second's acknowledgements and longest wait.
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	payloadBytes = 200
	// drainTime is how long the last writes and the consumer may take after the interruption.
	drainTime = time.Minute
)

func main() {
	dir := flag.String("dir", "", "the cluster's folder, with its authority")
	count := flag.Int("gateways", 5000, "how many write")
	every := flag.Duration("every", time.Second, "the time between one gateway's writes")
	flag.Parse()
	if *dir == "" || *count < 1 || *every <= 0 {
		log.Fatal("give -dir, and positive values of -gateways and -every")
	}
	if err := run(*dir, *count, *every); err != nil {
		log.Fatal("FAILED: ", err)
	}
}

func run(dir string, count int, every time.Duration) error {
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	f, err := newFleet(dir, count, fail)
	if err != nil {
		return err
	}
	context.AfterFunc(interrupted, func() {
		time.AfterFunc(drainTime, func() { fail(errors.New("the writes or the consumer did not finish")) })
	})
	go func() { fail(f.audit(ctx)) }()
	go f.report()
	sent := f.write(ctx, interrupted, every)
	for ctx.Err() == nil && (f.acknowledged.Load() < sent || f.read.Load() < sent) {
		time.Sleep(10 * time.Millisecond)
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%d writes sent, %d acknowledged and %d read: %w", sent, f.acknowledged.Load(), f.read.Load(), context.Cause(ctx))
	}
	fmt.Printf("Passed: %d writes were acknowledged, and read once and in order.\n", sent)
	return nil
}

// A fleet's gateways write in turn. Each payload begins with its write's number in the whole fleet.
type fleet struct {
	gateways []*client.Client
	topics   []string
	consumer *client.Consumer
	fail     func(error)

	acknowledged, read atomic.Int64

	mu      sync.Mutex
	longest time.Duration // wait since the last report
}

func newFleet(dir string, count int, fail func(error)) (*fleet, error) {
	cluster, err := config.LoadCluster(dir)
	if err != nil {
		return nil, err
	}
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	var edges []string
	for _, edge := range cluster.Edges {
		edges = append(edges, edge.Binary)
	}
	f, prefix := &fleet{fail: fail}, "unbroken-"+rand.Text()[:8]
	for i := range count {
		topic := fmt.Sprintf("%s/%d/", prefix, i)
		credential, err := issue(authority, pki.Identity{Name: fmt.Sprintf("%s-%d", prefix, i), Role: pki.RoleGateway, Topics: []string{topic}})
		if err != nil {
			return nil, err
		}
		gateway, err := client.New(client.Config{Edges: edges, Credential: credential})
		if err != nil {
			return nil, err
		}
		f.gateways, f.topics = append(f.gateways, gateway), append(f.topics, topic+"readings")
	}
	credential, err := issue(authority, pki.Identity{Name: prefix, Role: pki.RoleConsumer})
	if err != nil {
		return nil, err
	}
	f.consumer, err = client.NewConsumer(client.ConsumerConfig{Edges: edges, Credential: credential, Prefix: prefix + "/", AllGroups: true})
	return f, err
}

func issue(authority *pki.Authority, id pki.Identity) (*client.Credential, error) {
	issued, err := authority.Issue(id)
	if err != nil {
		return nil, err
	}
	return client.ParseCredential(issued.PEM())
}

// write returns how many writes it has sent. A wait is timed from when its write was due.
func (f *fleet) write(ctx, interrupted context.Context, every time.Duration) (sent int64) {
	count := int64(len(f.gateways))
	for began := time.Now(); ctx.Err() == nil && interrupted.Err() == nil; sent++ {
		due := began.Add(time.Duration(sent) * (every / time.Duration(count)))
		time.Sleep(time.Until(due))
		payload := make([]byte, payloadBytes)
		_, _ = rand.Read(payload) // it never fails
		binary.LittleEndian.PutUint64(payload, uint64(sent))
		write := client.Write{Topic: f.topics[sent%count], Payload: payload}
		if err := f.gateways[sent%count].PublishAsync(ctx, write, func(_ client.Result, err error) { f.finished(due, err) }); err != nil {
			f.fail(err)
		}
	}
	return sent
}

func (f *fleet) finished(due time.Time, err error) {
	if err != nil {
		f.fail(err)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.longest = max(f.longest, time.Since(due))
	f.acknowledged.Add(1)
}

// audit reads until it finds a fault.
func (f *fleet) audit(ctx context.Context) error {
	count := uint64(len(f.gateways))
	next := make([]uint64, count) // of each gateway's own writes
	for {
		batch, err := f.consumer.Next(ctx)
		if err != nil {
			return err
		}
		for _, record := range batch.Records {
			if len(record.Payload) != payloadBytes {
				return fmt.Errorf("%s has a record of %d bytes", record.Topic, len(record.Payload))
			}
			number := binary.LittleEndian.Uint64(record.Payload)
			gateway, nth := number%count, number/count
			if nth != next[gateway] || record.Topic != f.topics[gateway] {
				return fmt.Errorf("%s has write %d of gateway %d, whose next is %d", record.Topic, nth, gateway, next[gateway])
			}
			next[gateway]++
		}
		f.read.Add(int64(len(batch.Records)))
	}
}

func (f *fleet) report() {
	var before int64
	for now := range time.Tick(time.Second) {
		f.mu.Lock()
		acknowledged, longest := f.acknowledged.Load(), f.longest
		f.longest = 0
		f.mu.Unlock()
		fmt.Printf("%d: %d acknowledged, longest wait %d ms, %d unread\n", now.Unix(), acknowledged-before, longest.Milliseconds(), max(0, acknowledged-f.read.Load()))
		before = acknowledged
	}
}
