package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func (f *fake) consumer(cfg ConsumerConfig) *Consumer {
	cfg.Edges, cfg.Transport = []string{"edge"}, f
	c, err := NewConsumer(cfg)
	check(f.t, err)
	f.t.Cleanup(func() { check(f.t, c.Close()) })
	return c
}

// catchUp returns the payloads up to the end of the log, and the last batch.
func catchUp(t *testing.T, c *Consumer) (payloads []string, batch Batch) {
	t.Helper()
	for !batch.CaughtUp {
		var err error
		batch, err = c.Next(t.Context())
		check(t, err)
		for _, r := range batch.Records {
			payloads = append(payloads, string(r.Payload))
		}
	}
	return payloads, batch
}

func TestConsumerReadsItsPrefixOnceThroughLostAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		publisher := f.client(Config{})
		var want []string
		for _, name := range names(40) {
			want = append(want, name+strings.Repeat(".", 200_000)) // so there are several batches
			check(t, publisher.PublishAsync(t.Context(), Write{Topic: "a/" + name, Payload: []byte(want[len(want)-1])}, nil))
			check(t, publisher.PublishAsync(t.Context(), Write{Topic: "b/" + name}, nil))
		}
		check(t, publisher.Close(t.Context()))

		c := f.consumer(ConsumerConfig{Prefix: "a/"})
		first, err := c.Next(t.Context())
		check(t, err)
		if r := first.Records[0]; r.Topic != "a/w1" || r.Credential != "gw" || r.Request != 1 || first.CaughtUp {
			t.Fatalf("the first record is request %d of %s to %s", r.Request, r.Credential, r.Topic)
		}
		f.set(faults{loseAnswers: true})
		time.AfterFunc(time.Minute, func() { f.set(faults{}) })
		if rest, _ := catchUp(t, c); !slices.Equal(rest, want[len(first.Records):]) {
			t.Errorf("%d records follow the first %d, of 40", len(rest), len(first.Records))
		}
	})
}

func TestCatchingUpSkipsAndRepeatsNothingThoughAnAnswerIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		publisher := f.client(Config{})
		const records = 3000
		for i := range records {
			size := []int{4_000, 30_000, 10_000}[i/250%3]
			check(t, publisher.PublishAsync(t.Context(), Write{Topic: "t", Payload: make([]byte, size)}, nil))
		}
		check(t, publisher.Close(t.Context()))

		f.with(func() { f.loseFollowed = 5 })
		c, next := f.consumer(ConsumerConfig{}), uint64(0)
		for batch := (Batch{}); !batch.CaughtUp; {
			var err error
			batch, err = c.Next(t.Context())
			check(t, err)
			for _, r := range batch.Records {
				if r.Offset != next || r.Commit > batch.Through {
					t.Fatalf("offset %d at commit %d, in a batch through %d; want offset %d", r.Offset, r.Commit, batch.Through, next)
				}
				next++
			}
		}
		time.Sleep(10 * time.Second) // for the connections that helped to end
		open := 0
		f.with(func() {
			for _, conn := range f.conns {
				select {
				case <-conn.closed:
				default:
					open++
				}
			}
		})
		if next != records || f.followed < 20 || len(f.conns) != consumer.Tracks+1 || open != 1 {
			t.Errorf("%d records over %d connections, of which %d are still open", next, len(f.conns), open)
		}
	})
}

func TestNamedPositionResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		publisher, cfg := f.client(Config{}), ConsumerConfig{Name: "billing"}
		for _, payload := range []string{"1", "2"} {
			_, err := publisher.Publish(t.Context(), "t", []byte(payload))
			check(t, err)
			c := f.consumer(cfg)
			got, last := catchUp(t, c)
			if !slices.Equal(got, []string{payload}) {
				t.Fatalf("read %q, want %q", got, payload)
			}
			check(t, errors.Join(c.Commit(t.Context(), last.Through), c.Close()))
			if _, err := c.Next(t.Context()); !errors.Is(err, ErrClosed) {
				t.Errorf("after Close: %v", err)
			}
		}
		_, err := f.consumer(ConsumerConfig{Name: "billing", Prefix: "other"}).Next(t.Context())
		if err == nil || !strings.Contains(err.Error(), "another prefix") {
			t.Errorf("with another prefix: %v", err)
		}
		check(t, f.consumer(cfg).DeletePosition(t.Context()))
		if got, _ := catchUp(t, f.consumer(cfg)); len(got) != 2 {
			t.Errorf("after deleting the position: %q", got)
		}
	})
}

func TestConsumerErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, func(l *broker.Limits) { l.MaxAge = time.Minute })
		publisher := f.client(Config{})
		for range 5 {
			_, err := publisher.Publish(t.Context(), "t", make([]byte, 1000))
			check(t, err)
			time.Sleep(time.Minute)
		}
		next := func(cfg ConsumerConfig, want error) {
			t.Helper()
			if _, err := f.consumer(cfg).Next(within(t, time.Minute)); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		next(ConsumerConfig{After: 2}, ErrTruncated)
		next(ConsumerConfig{After: 1 << 40}, ErrOtherCluster)
		next(ConsumerConfig{After: 2, Cluster: strings.Repeat("f", 32)}, ErrOtherCluster)
		f.set(faults{refusal: &wire.Error{Code: wire.CodeRevoked}})
		next(ConsumerConfig{}, ErrRejected)
		f.set(faults{down: map[string]bool{"edge": true}})
		next(ConsumerConfig{}, context.DeadlineExceeded)
	})
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add((&wire.Record{Topic: []byte("t"), Payload: []byte("p")}).AppendStamped(nil), uint32(1))
	f.Fuzz(func(t *testing.T, data []byte, count uint32) {
		if records, notices, err := decodeRecords(nil, &wire.Delivery{Count: count, Data: data}, taking{}); err == nil && len(records)+len(notices) != int(count) {
			t.Errorf("%d records, and %d announced", len(records), count)
		}
	})
}

func TestConsumerThatNoEdgeUnderstandsFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		f.set(faults{refusal: &wire.Error{Code: wire.CodeMalformed, Text: "a client cannot send frame type 12"}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := f.consumer(ConsumerConfig{}).Next(ctx); !errors.Is(err, ErrRejected) || !strings.Contains(err.Error(), "frame type 12") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAConsumerThatReachesNoEdgeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		f.set(faults{down: map[string]bool{"edge": true}})
		reports := make(chan error, 10)
		c := f.consumer(ConsumerConfig{OnTrouble: func(err error) { reports <- err }})
		time.AfterFunc(30*time.Second, func() { f.set(faults{}) })
		catchUp(t, c)
		if err := <-reports; err == nil || !strings.Contains(err.Error(), "edge edge: connection refused") {
			t.Errorf("the first report is %v", err)
		}
		if err := <-reports; err != nil {
			t.Errorf("after the edge's return: %v", err)
		}
	})
}

func TestCaughtUpDoesNotOutliveAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		publisher, c := f.client(Config{}), f.consumer(ConsumerConfig{})
		catchUp(t, c)
		time.Sleep(time.Minute) // in which it reads ahead, and finds nothing
		_, err := publisher.Publish(t.Context(), "t", []byte("late"))
		check(t, err)
		if got, _ := catchUp(t, c); !slices.Equal(got, []string{"late"}) {
			t.Errorf("it has caught up with %q", got)
		}
	})
}

func TestAWildcardThatMatchesNothingGetsAHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		_, err := f.client(Config{}).Publish(t.Context(), "odd/#1", nil)
		check(t, err)
		for prefix, want := range map[string]string{"a/+/b": `try "a/"`, "#": `try ""`, "a/b*": `try "a/b"`, "a/+44": "", "odd/#": ""} {
			if _, last := catchUp(t, f.consumer(ConsumerConfig{Prefix: prefix})); !strings.HasSuffix(last.Hint, want) || want == "" && last.Hint != "" {
				t.Errorf("the hint for %q is %q", prefix, last.Hint)
			}
		}
	})
}

// A narrowPath says nothing on a connection with large segments, as if it dropped them.
type narrowPath struct{ *fake }

func (p narrowPath) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	if ctx.Value(wideSegments{}) != nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return p.fake.Dial(ctx, addr, r)
}

func TestANewConsumerFindsANarrowPathWithinTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := NewConsumer(ConsumerConfig{Edges: []string{"edge"}, Transport: narrowPath{newFake(t, nil)}, OnTrouble: func(error) {}})
		check(t, err)
		_, err = c.Next(within(t, 10*time.Second))
		check(t, errors.Join(err, c.Close()))
	})
}
