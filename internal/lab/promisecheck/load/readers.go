package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

func (r *run) anHTTPS() string { return r.cluster.HTTPS[rand.IntN(len(r.cluster.HTTPS))] }

// recent returns a position a little before the end of the log.
func (r *run) recent() uint64 {
	const overlap = 50 // commit numbers
	return max(r.newest.Load(), overlap) - overlap
}

func (r *run) consumer(after uint64, edges ...string) (*client.Consumer, error) {
	return r.consumerOf(r.header.Prefix, after, edges...)
}

func (r *run) consumerOf(prefix string, after uint64, edges ...string) (*client.Consumer, error) {
	config := client.ConsumerConfig{Edges: edges, Prefix: prefix, After: after}
	if groups := r.cluster.Groups; groups > 1 {
		config.After, config.Cursor = 0, new(client.Cursor(groups.Cursor(after)))
	}
	return r.newConsumer(config)
}

func (r *run) newConsumer(config client.ConsumerConfig) (_ *client.Consumer, err error) {
	if config.Credential, err = client.LoadCredential(r.pem("consumer", r.name)); err != nil {
		return nil, err
	}
	config.OnTrouble, config.AllGroups = func(error) {}, r.cluster.Groups > 1
	return client.NewConsumer(config)
}

func (r *run) extend(reading *history.Reading, batch client.Batch) {
	for _, got := range batch.Records {
		record := history.Record{Commit: got.Commit, Offset: got.Offset, Session: got.Session, Request: got.Request, Credential: got.Credential, Topic: got.Topic, Tag: got.Tag}
		reading.Records = append(reading.Records, r.log.Intern((&raw.Line{Record: record, Time: got.Time, Payload: got.Payload}).Sighting()))
	}
	if batch.ServedBy == max(0, batch.Groups-1) {
		reading.Through = batch.Through
	}
}

// catchUp keeps starting consumers that know one edge, and records them until they say that they have caught up.
func (r *run) catchUp(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for i := 0; rig.Sleep(ctx, time.Duration(r.slow*float64(150*time.Millisecond))); i++ {
		read := []func(context.Context, string, *history.Reading) error{r.readByLibrary, r.readByLibrary, r.readByCommand}[i%3]
		readers.Go(func() {
			limited, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			edge, after := r.cluster.Edges[rand.IntN(len(r.cluster.Edges))], r.recent()
			reading := history.Reading{Reader: "a consumer at " + edge, Asked: r.log.Now(), After: after, Through: after}
			r.problem(reading.Reader, read(limited, edge, &reading))
			r.log.Add(history.Event{Reading: &reading})
		})
	}
}

func (r *run) readByLibrary(ctx context.Context, edge string, reading *history.Reading) error {
	consumer, err := r.consumer(reading.After, edge)
	if err != nil {
		return err
	}
	for err == nil && !reading.CaughtUp {
		var batch client.Batch
		if batch, err = consumer.Next(ctx); err == nil {
			r.extend(reading, batch)
			reading.CaughtUp = batch.CaughtUp
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, consumer.Close())
}

func (r *run) readByCommand(ctx context.Context, edge string, reading *history.Reading) error {
	out, err := r.cluster.Output(ctx, "consume", r.header.Prefix, "--edges", edge, "--credential", r.pem("consumer", r.name), "--after", r.cluster.Groups.Cursor(reading.After))
	reading.CaughtUp = err == nil
	if !reading.CaughtUp {
		return nil // as it may during a fault
	}
	for text := range bytes.Lines(out) {
		var line raw.Line
		if err := json.Unmarshal(text, &line); err != nil {
			return err
		}
		reading.Records, reading.Through = append(reading.Records, r.log.Intern(line.Sighting())), line.Commit
	}
	return nil
}

// follow records what the library's consumer delivers while the faults go on.
func (r *run) follow(ctx context.Context) error {
	consumer, err := r.consumer(0, r.cluster.Edges...)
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
		r.extend(&reading, batch)
		r.followed.Store(int64(len(reading.Records)))
	}
}

// poll reads the newest records over HTTPS, as often from any replica as from a
// named one. No read waits for another, so some reach a node as it wakes.
func (r *run) poll(ctx context.Context, reader *raw.HTTPS) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for rig.Sleep(ctx, time.Duration(r.slow*float64(40*time.Millisecond))) {
		reads.Go(func() {
			limited, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			ask, replica := history.Reading{After: r.recent()}, max(-1, rand.IntN(2*r.cluster.Replicas)-r.cluster.Replicas)
			if rand.IntN(10) == 0 {
				ask = history.Reading{Since: time.Now().UnixMilli() - rand.Int64N(200)}
			}
			if reading, err := reader.Read(limited, r.anHTTPS(), r.header.Prefix, replica, ask); err == nil || len(reading.Records) > 0 {
				r.log.Add(history.Event{Reading: &reading})
			}
		})
	}
}

// A follower is a reader that must come to the last record that it wants.
type follower struct {
	wants   func(topic string) bool
	reached atomic.Uint64 // a commit number
}

// startFollowers starts the MQTT subscriber and the shares' workers. They keep named positions,
// which only the sleeper's stops from releasing records, so the cluster must be the run's own.
func (r *run) startFollowers(ctx context.Context, running *sync.WaitGroup) (followers []*follower) {
	start := func(who string, wants func(string) bool, read func(*follower) error) {
		f := &follower{wants: wants}
		followers = append(followers, f)
		running.Go(func() { r.problem(who, read(f)) })
	}
	if r.subscribes() {
		s := &history.Subscription{Prefix: mqttTopics, Leaf: mqttLeaves[0]}
		start("the subscriber", r.matches(s), func(f *follower) error { return r.subscribe(ctx, r.pem("consumer", r.name), s, f) })
	}
	for i := 0; r.Rebuild != nil && i < shares; i++ {
		own := func(topic string) bool { return strings.HasPrefix(topic, r.header.Prefix+ownTopics) }
		start(fmt.Sprint("share ", i), own, func(f *follower) error { return r.workShare(ctx, i, f) })
	}
	return followers
}

// awaitFollowers waits until they and the following consumer have all of the log, or the settling time is up.
func (r *run) awaitFollowers(ctx context.Context, reader *raw.HTTPS, followers []*follower) {
	var all history.Reading
	r.problem("counting the records", r.insist(ctx, func(ctx context.Context) (err error) {
		all, err = reader.Read(ctx, r.anHTTPS(), r.header.Prefix, -1, history.Reading{})
		return err
	}))
	ctx, cancel := context.WithTimeout(ctx, r.Settle)
	defer cancel()
	for r.followed.Load() < int64(len(all.Records)) && ctx.Err() == nil {
		rig.Sleep(ctx, 20*time.Millisecond)
	}
	for _, f := range followers {
		f.await(ctx, r.log.Last(f.wants))
	}
}

func (f *follower) await(ctx context.Context, commit uint64) {
	for f.reached.Load() < commit && ctx.Err() == nil {
		rig.Sleep(ctx, 20*time.Millisecond)
	}
}

func (r *run) readReplicas(ctx context.Context, reader *raw.HTTPS) {
	for replica := range r.cluster.Replicas {
		r.problem(fmt.Sprint("reading replica ", replica), r.insist(ctx, func(ctx context.Context) error {
			reading, err := reader.Read(ctx, r.anHTTPS(), r.header.Prefix, replica, history.Reading{})
			if err != nil {
				return err
			}
			// An answer ends at its last record. Only an empty one tells where the log ends.
			rest, err := reader.Read(ctx, r.anHTTPS(), r.header.Prefix, replica, history.Reading{After: reading.Through})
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
