package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// discarded is a prefix apart from the run's, since a discard takes the evidence that other rules need.
func (r *run) discarded() string { return r.name + "-discarded/" }

// discard writes to one prefix after another, discards it, and writes to it again. The command has too
// little patience for a fault, and is repeated, so that one which was abandoned may yet arrive.
func (r *run) discard(ctx, load context.Context, reader *raw.HTTPS) error {
	credential, err := client.LoadCredential(r.pem("discarded", r.gatewayName("discarded-", 0)))
	if err != nil {
		return err
	}
	gateway, err := client.New(client.Config{Edges: r.cluster.Edges, Credential: credential})
	if err != nil {
		return err
	}
	defer gateway.Kill()
	var tails sync.WaitGroup
	defer tails.Wait()
	load, stop := context.WithCancel(load)
	defer stop()
	for _, edge := range r.cluster.Edges {
		tails.Go(func() { r.problem("following the discards", r.tailDiscards(load, edge)) })
	}
	var latest uint64
	write := func(prefix, round string) (ids []string, err error) {
		ctx, cancel := context.WithTimeout(ctx, r.Settle)
		defer cancel()
		for i := 0; err == nil && i < 3; i++ {
			ids = append(ids, fmt.Sprint(round, i))
			var result client.Result
			result, err = gateway.Publish(ctx, fmt.Sprint(prefix, i%2), []byte(ids[i]))
			latest = result.Commit
		}
		return ids, err
	}
	const most = 500 // half of what the log may hold
	for i := 0; i < most && rig.Sleep(load, time.Second); i++ {
		d := history.Discard{Prefix: fmt.Sprint(r.discarded(), i, "/")}
		if d.Before, err = write(d.Prefix, "before "); err != nil {
			return err
		}
		if err := r.insistOnDiscard(ctx, d.Prefix); err != nil {
			return err
		}
		d.Glimpses = r.glimpse(ctx, reader, d.Prefix, latest-1)
		if d.After, err = write(d.Prefix, "after "); err != nil {
			return err
		}
		r.discards = append(r.discards, d)
	}
	return nil
}

// insistOnDiscard also ends if a repeat finds nothing left, since an earlier try has then done the work.
func (r *run) insistOnDiscard(ctx context.Context, prefix string) error {
	tries := 0
	return r.insist(ctx, func(ctx context.Context) error {
		tries++
		err := r.cluster.Command(ctx, nil, "topics", prefix, "--delete", "--discard", "--timeout", "500ms")
		if err != nil && tries > 1 && strings.Contains(err.Error(), "no topic begins with") {
			return nil
		}
		return err
	})
}

// tailDiscards keeps those prefixes in an edge's feed, which holds recent records.
func (r *run) tailDiscards(ctx context.Context, edge string) error {
	consumer, err := r.newConsumer(client.ConsumerConfig{Edges: []string{edge}, Prefix: r.discarded(), SkipReleased: true})
	if err != nil {
		return err
	}
	for err == nil {
		_, err = consumer.Next(ctx)
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, consumer.Close())
}

// glimpse reads a prefix that has just been discarded, from each replica and at each edge. It reads it from
// the start, and reads what the feeds carry from just before its last record. A read that a fault stops is left out.
func (r *run) glimpse(ctx context.Context, reader *raw.HTTPS, discarded string, beforeLast uint64) (glimpses []history.Glimpse) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var mu sync.Mutex
	var reads sync.WaitGroup
	note := func(got history.Reading, err error) {
		if err == nil || len(got.Records) > 0 {
			mu.Lock()
			defer mu.Unlock()
			glimpses = append(glimpses, history.Glimpse{Reader: got.Reader, Asked: got.Asked, IDs: r.log.IDs(got.Records)})
		}
	}
	for prefix, after := range map[string]uint64{discarded: 0, r.discarded(): beforeLast} {
		for replica := range r.cluster.Replicas {
			reads.Go(func() { note(reader.Read(ctx, r.anHTTPS(), prefix, replica, history.Reading{After: after})) })
		}
		for i, edge := range r.cluster.Edges {
			reads.Go(func() { note(reader.Read(ctx, r.cluster.HTTPS[i], prefix, -1, history.Reading{After: after})) })
			reads.Go(func() { note(r.firstBatch(ctx, edge, prefix, after)) })
		}
	}
	reads.Wait()
	return glimpses
}

// firstBatch starts a consumer. A batch that has not caught up is left out, since an edge without a primary may serve what it has.
func (r *run) firstBatch(ctx context.Context, edge, prefix string, after uint64) (history.Reading, error) {
	reading := history.Reading{Reader: "a consumer at " + edge, Asked: r.log.Now()}
	consumer, err := r.consumerOf(prefix, after, edge)
	if err != nil {
		return reading, err
	}
	defer func() { _ = consumer.Close() }()
	batch, err := consumer.Next(ctx)
	switch {
	case errors.Is(err, client.ErrTruncated):
		return reading, nil
	case err != nil || !batch.CaughtUp:
		return reading, errors.Join(err, errors.New("it has not caught up"))
	}
	r.extend(&reading, batch)
	return reading, nil
}

// readDiscards records what each replica has of those prefixes.
func (r *run) readDiscards(ctx context.Context, reader *raw.HTTPS) {
	for _, d := range r.discards {
		for replica := range r.cluster.Replicas {
			r.problem("reading "+d.Prefix, r.insist(ctx, func(ctx context.Context) error {
				reading, err := reader.Read(ctx, r.anHTTPS(), d.Prefix, replica, history.Reading{})
				if err == nil {
					d.Read = append(d.Read, r.log.IDs(reading.Records))
				}
				return err
			}))
		}
		r.log.Add(history.Event{Discard: &d})
	}
}
