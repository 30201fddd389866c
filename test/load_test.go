package test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const loadPrefix = "load/"

// traffic describes a background load.
type traffic struct {
	gateways int
	rate     int  // writes a second, over all gateways
	padding  int  // extra bytes in every payload
	release  bool // the consumer commits a named position, so that the log is trimmed
}

var lightTraffic = traffic{gateways: 12, rate: 600}

// load is a fleet of real clients that write without pause, and a consumer that
// follows them. It remembers every outcome for the audit.
type load struct {
	cluster *cluster
	traffic
	writers []*writer
	acked   atomic.Int64

	stopWriting, stopReading context.CancelFunc
	writing, reading         errgroup.Group

	mu         sync.Mutex
	lastAck    time.Time
	longestGap time.Duration

	seen    []record      // the consumer's, until it has stopped
	through atomic.Uint64 // the consumer's position
}

type writer struct {
	client *client.Client

	mu       sync.Mutex
	outcomes []outcome // by write number
}

// writeOf is gateway g's write number n. Sizes are uneven, with a rare large one.
func (t traffic) writeOf(g, n int) client.Write {
	rng := rand.New(rand.NewPCG(uint64(g), uint64(n)))
	size := t.padding + 16 + rng.IntN(400)
	if rng.IntN(1000) == 0 {
		size += 100 << 10
	}
	payload := binary.LittleEndian.AppendUint64(nil, uint64(g))
	payload = binary.LittleEndian.AppendUint64(payload, uint64(n))
	for len(payload) < size {
		payload = binary.LittleEndian.AppendUint64(payload, rng.Uint64())
	}
	return client.Write{Topic: fmt.Sprint(loadPrefix, rng.IntN(7)), Payload: payload[:size]}
}

func gatewayName(g int) string { return fmt.Sprint("load-", g) }

func (c *cluster) startLoad(t traffic) *load { return c.startWriting(t).startReading() }

func (c *cluster) startWriting(t traffic) *load {
	l := &load{cluster: c, traffic: t}
	var writing context.Context
	writing, l.stopWriting = context.WithCancel(c.t.Context())
	for g := range t.gateways {
		w := &writer{client: c.client(gatewayName(g), []int{16, 1, 4}[g%3])}
		l.writers = append(l.writers, w)
		l.writing.Go(func() error { return l.write(writing, g, w) })
	}
	c.t.Cleanup(func() {
		l.stopWriting()
		c.must(l.writing.Wait())
	})
	return l
}

func (l *load) startReading() *load {
	c := l.cluster
	var reading context.Context
	reading, l.stopReading = context.WithCancel(c.t.Context())
	var config client.ConsumerConfig // every topic, so that none pins the log
	if l.release {
		config.Name = "follower"
	}
	consumer := c.consumer(config)
	l.reading.Go(func() error { return l.follow(reading, consumer) })
	c.t.Cleanup(func() {
		l.stopReading()
		c.must(l.reading.Wait())
	})
	return l
}

func (l *load) write(ctx context.Context, g int, w *writer) error {
	pace := rate.NewLimiter(rate.Limit(l.rate)/rate.Limit(l.gateways), 16)
	for n := 0; pace.Wait(ctx) == nil; n++ {
		err := w.client.PublishAsync(ctx, l.writeOf(g, n), func(result client.Result, err error) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.outcomes = append(w.outcomes, outcome{result, err})
			if err == nil {
				l.countAck()
			}
		})
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("%s, write %d: %w", gatewayName(g), n, err)
		}
	}
	return nil
}

func (l *load) countAck() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.acked.Add(1) > 1 {
		l.longestGap = max(l.longestGap, time.Since(l.lastAck))
	}
	l.lastAck = time.Now()
}

// takeLongestGap returns the longest time between acknowledgements since it was last called.
func (l *load) takeLongestGap() (gap time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gap, l.longestGap = l.longestGap, 0
	return gap
}

func (l *load) follow(ctx context.Context, consumer *client.Consumer) error {
	commits := rate.Sometimes{Interval: 200 * time.Millisecond}
	for {
		batch, err := consumer.Next(ctx)
		if err == nil {
			l.seen = l.appendRecords(l.seen, batch)
			l.through.Store(batch.Through)
			if l.release {
				commits.Do(func() { err = consumer.Commit(ctx, batch.Through) })
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("the consumer, after commit %d: %w", l.through.Load(), err)
		}
	}
}

func (l *load) appendRecords(records []record, batch client.Batch) []record {
	for _, r := range batch.Records {
		if !strings.HasPrefix(r.Topic, loadPrefix) {
			continue
		}
		seen := record{
			Result: client.Result{Commit: r.Commit, Offset: r.Offset, Session: r.Session, Request: r.Request},
			topic:  r.Topic,
		}
		if len(r.Payload) >= 16 {
			seen.gateway, seen.number = int(binary.LittleEndian.Uint64(r.Payload)), int(binary.LittleEndian.Uint64(r.Payload[8:]))
			sent := l.writeOf(seen.gateway, seen.number)
			seen.intact = r.Topic == sent.Topic && string(r.Payload) == string(sent.Payload) && r.Credential == gatewayName(seen.gateway)
		}
		records = append(records, seen)
	}
	return records
}

// progress waits until every gateway has had one more write acknowledged.
func (l *load) progress() {
	l.cluster.t.Helper()
	before := l.outcomes()
	l.cluster.eventually("every gateway gets an answer", func() error {
		for g, outcomes := range l.outcomes() {
			if len(outcomes) == len(before[g]) {
				return fmt.Errorf("%s has none after write %d: %+v", gatewayName(g), len(outcomes), l.writers[g].client.Stats())
			}
		}
		return nil
	})
}

// advance waits for n more acknowledgements.
func (l *load) advance(n int64) {
	l.cluster.t.Helper()
	goal := l.acked.Load() + n
	l.cluster.eventually("writes are acknowledged", func() error {
		if acked := l.acked.Load(); acked < goal {
			return fmt.Errorf("%d of %d", acked, goal)
		}
		return nil
	})
}

func (l *load) outcomes() [][]outcome {
	all := make([][]outcome, len(l.writers))
	for g, w := range l.writers {
		w.mu.Lock()
		all[g] = w.outcomes
		w.mu.Unlock()
	}
	return all
}

// finish ends the load, and audits it against the consumer and every replica.
// All faults must have been undone.
func (l *load) finish() {
	c := l.cluster
	c.t.Helper()
	c.ready()
	l.stopWriting()
	c.must(l.writing.Wait())
	for g, w := range l.writers {
		if err := w.client.Flush(c.ctx()); err != nil {
			c.t.Fatalf("%s did not finish its writes: %v: %+v\n%s", gatewayName(g), err, w.client.Stats(), c.describe())
		}
	}
	end := c.agree().Commit
	c.eventually("the consumer catches up", func() error {
		if through := l.through.Load(); through < end {
			return fmt.Errorf("it is at commit %d of %d", through, end)
		}
		return nil
	})
	l.stopReading()
	c.must(l.reading.Wait())
	c.must(audit(l.outcomes(), l.seen))
	for i := range c.Replicas {
		var held []record
		c.scan(client.ConsumerConfig{Prefix: loadPrefix, Replica: &i}, wire.Commit(end), func(b client.Batch) { held = l.appendRecords(held, b) })
		if err := compare(held, l.seen, l.release); err != nil {
			c.t.Fatalf("%s: %v", pki.ReplicaName(i), err)
		}
	}
}
