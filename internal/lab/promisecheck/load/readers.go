package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

func (r *run) anHTTPS() string { return r.cluster.HTTPS[rand.IntN(len(r.cluster.HTTPS))] }

// follow records what the library's consumer delivers while the faults go on.
func (r *run) follow(ctx context.Context) error {
	credential, err := client.LoadCredential(r.pem("consumer", r.name))
	if err != nil {
		return err
	}
	consumer, err := client.NewConsumer(client.ConsumerConfig{Edges: r.cluster.Edges, Credential: credential, Prefix: r.header.Prefix})
	if err != nil {
		return err
	}
	reading := history.Reading{Reader: "the following consumer", Follows: true}
	for {
		batch, err := consumer.Next(ctx)
		if err != nil {
			r.log.Add(history.Event{Reading: &reading})
			if ctx.Err() != nil {
				err = nil
			}
			return errors.Join(err, consumer.Close())
		}
		for _, got := range batch.Records {
			record := history.Record{Commit: got.Commit, Offset: got.Offset, Session: got.Session, Request: got.Request, Credential: got.Credential, Topic: got.Topic}
			reading.Records = append(reading.Records, r.log.Intern(raw.Sighting(record, got.Payload)))
		}
		reading.Through = batch.Through
		r.followed.Store(int64(len(reading.Records)))
	}
}

// poll reads the newest records over HTTPS, as often from the primary as from a
// named replica. No read waits for another, so some reach a node as it wakes.
func (r *run) poll(ctx context.Context, reader *raw.HTTPS) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for rig.Sleep(ctx, time.Duration(r.slow*float64(40*time.Millisecond))) {
		reads.Go(func() {
			const overlap = 50 // commit numbers
			limited, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			after, replica := max(r.newest.Load(), overlap)-overlap, max(-1, rand.IntN(2*r.cluster.Replicas)-r.cluster.Replicas)
			if reading, err := reader.Read(limited, r.anHTTPS(), r.header.Prefix, after, replica); err == nil || len(reading.Records) > 0 {
				r.log.Add(history.Event{Reading: &reading})
			}
		})
	}
}

// movePosition raises and reopens a named position. Its prefix has no records,
// so that it lets retention drop none.
func (r *run) movePosition(ctx, load context.Context, reader *raw.HTTPS) error {
	target := fmt.Sprintf("%s?prefix=%snone/", r.name, r.header.Prefix)
	var highest uint64
	for rig.Sleep(load, 100*time.Millisecond) {
		if commit, err := reader.Position(ctx, r.anHTTPS(), http.MethodPost, target); err == nil {
			r.log.Add(history.Event{Position: &history.Position{Commit: commit, Highest: highest}})
		}
		to := r.newest.Load()
		highest = max(highest, to)
		if commit, err := reader.Position(ctx, r.anHTTPS(), http.MethodPut, fmt.Sprint(target, "&commit=", to)); err == nil {
			r.log.Add(history.Event{Position: &history.Position{Raised: to, Commit: commit, Highest: highest}})
		}
	}
	return r.insist(ctx, func(ctx context.Context) error {
		_, err := reader.Position(ctx, r.anHTTPS(), http.MethodDelete, r.name)
		return err
	})
}

// awaitFollower waits until the following consumer has as many records as the primary, or the settling time is up.
func (r *run) awaitFollower(ctx context.Context, reader *raw.HTTPS) {
	var all history.Reading
	r.problem("counting the records", r.insist(ctx, func(ctx context.Context) (err error) {
		all, err = reader.Read(ctx, r.anHTTPS(), r.header.Prefix, 0, -1)
		return err
	}))
	ctx, cancel := context.WithTimeout(ctx, r.Settle)
	defer cancel()
	for r.followed.Load() < int64(len(all.Records)) && ctx.Err() == nil {
		rig.Sleep(ctx, 20*time.Millisecond)
	}
}

func (r *run) readReplicas(ctx context.Context, reader *raw.HTTPS) {
	for replica := range r.cluster.Replicas {
		r.problem(fmt.Sprint("reading replica ", replica), r.insist(ctx, func(ctx context.Context) error {
			reading, err := reader.Read(ctx, r.anHTTPS(), r.header.Prefix, 0, replica)
			if err != nil {
				return err
			}
			// A long answer ends at its last record. Only a short one tells where the log ends.
			rest, err := reader.Read(ctx, r.anHTTPS(), r.header.Prefix, reading.Through, replica)
			if err == nil {
				reading.Records, reading.Through, reading.Final = append(reading.Records, rest.Records...), rest.Through, true
				r.log.Add(history.Event{Reading: &reading})
			}
			return err
		}))
	}
}

// insist repeats try until it succeeds, for the settling time at most.
func (r *run) insist(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Settle)
	defer cancel()
	for {
		if err := try(ctx); err == nil || !rig.Sleep(ctx, 250*time.Millisecond) {
			return err
		}
	}
}
