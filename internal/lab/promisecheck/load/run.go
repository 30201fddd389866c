// Package load runs gateways and consumers against a cluster, and records all
// that they send and get back. It judges nothing.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

const (
	// maxFile is the size of record at which the load ends early. What follows adds little.
	maxFile = 45_000_000
	// fullPace is the gateway-seconds that fit in a record. A longer run is paced down.
	fullPace = 60 * 300
)

// Options describe a recording.
type Options struct {
	Out      string        // the record
	Scratch  string        // an empty folder for credentials and outboxes
	Seed     uint64        // fixes each client's choices, but not their timing
	Gateways int           // a fifth speak the protocols directly, and the rest use the library
	Duration time.Duration // of the load
	Settle   time.Duration // most to wait afterwards for writes to finish, and then for each replica
	// Faults, if set, runs beside the load, which lasts until it returns.
	Faults func(log *history.Writer, acked func() uint64)
}

// A run is what the clients of one recording share.
type run struct {
	Options
	cluster *rig.Cluster
	log     *history.Writer
	header  history.Header
	name    string  // sets the run's credentials and topics apart from any other's
	slow    float64 // stretches every pause

	acked    atomic.Uint64
	newest   atomic.Uint64 // some recently acknowledged commit number
	foreign  atomic.Uint64 // some raw gateway's session
	followed atomic.Int64  // how many records the following consumer has

	mu       sync.Mutex
	problems []string
}

// Record puts load on a cluster, lets the writes finish, and reads every replica.
func Record(ctx context.Context, cluster *rig.Cluster, o Options) error {
	r := &run{Options: o, cluster: cluster, name: fmt.Sprintf("pc%06x", rand.Uint32()>>8)}
	r.slow = max(1, float64(o.Gateways)*o.Duration.Seconds()/fullPace)
	var limits struct {
		Sessions int
		LeaseMS  int `json:"lease_ms"`
	}
	if err := cluster.Command(ctx, &limits, "limits", "--timeout", o.Settle.String()); err != nil {
		return err
	}
	r.header = history.Header{Seed: o.Seed, Prefix: r.name + "/", Replicas: cluster.Replicas, Slots: limits.Sessions, Lease: time.Duration(limits.LeaseMS) * time.Millisecond}
	var names []string
	for i := range o.Gateways {
		names = append(names, fmt.Sprint(r.name, "-", i))
	}
	issued := slices.Clone(names)
	for i := range spares {
		issued = append(issued, r.spare(i))
	}
	err := errors.Join(
		cluster.Issue(ctx, filepath.Join(o.Scratch, "gateway"), "gateway", r.header.Prefix+"ok/", issued...),
		cluster.Issue(ctx, filepath.Join(o.Scratch, "consumer"), "consumer", r.header.Prefix, r.name))
	if err != nil {
		return err
	}
	config, err := raw.LoadTLS(r.pem("consumer", r.name))
	if err != nil {
		return err
	}
	if r.log, err = history.Create(o.Out, r.header); err != nil {
		return err
	}
	reader := raw.NewHTTPS(config, r.log)
	defer reader.Close()

	following, stopFollowing := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() { r.problem("the following consumer", r.follow(following)) })
	revoked := r.drive(ctx, names, reader)
	r.awaitReplicas(ctx)
	r.awaitFollower(ctx, reader)
	stopFollowing()
	follower.Wait()
	r.readReplicas(ctx, reader) // last, so that no other reading ends beyond these
	r.problem(r.spare(0), r.tryCredential(ctx, r.spare(0), false))
	for _, name := range revoked {
		r.problem(name, r.tryCredential(ctx, name, true))
	}
	r.log.Add(history.Event{End: &history.End{At: r.log.Now(), Problems: r.problems}})
	return errors.Join(r.log.Close(), ctx.Err())
}

// drive runs the load, and returns the credentials that it revoked.
func (r *run) drive(ctx context.Context, names []string, reader *raw.HTTPS) (revoked []string) {
	load, stop := context.WithCancel(ctx)
	defer stop()
	var clients sync.WaitGroup
	launch := func(who string, f func() error) { clients.Go(func() { r.problem(who, f()) }) }
	for i, name := range names {
		a := &author{run: r, name: name, short: fmt.Sprint("g", i), random: rand.New(rand.NewPCG(r.Seed, uint64(i)))}
		if i%5 == 0 {
			launch(name, func() error { return runRaw(load, a) })
		} else {
			launch(name, func() error { return runLibrary(ctx, load, a, i) })
		}
	}
	launch("the named position", func() error { return r.movePosition(ctx, load, reader) })
	clients.Go(func() { r.poll(load, reader) })
	clients.Go(func() { r.watchReplicas(load) })
	clients.Go(func() { revoked = r.revoke(load) })
	launch("the record", func() error {
		for rig.Sleep(load, 200*time.Millisecond) {
			if size, err := r.log.Size(); err != nil || size > maxFile {
				stop()
				return errors.Join(err, fmt.Errorf("it is full after %v: use fewer gateways", r.log.Now()))
			}
		}
		return nil
	})
	if r.Faults != nil {
		r.Faults(r.log, r.acked.Load)
	} else {
		rig.Sleep(load, r.Duration)
	}
	stop()
	clients.Wait()
	return revoked
}

func (r *run) problem(who string, err error) {
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.problems = append(r.problems, fmt.Sprint(who, ": ", err))
	}
}

func (r *run) pem(role, name string) string { return filepath.Join(r.Scratch, role, name+".pem") }

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// An author makes up one gateway's writes.
type author struct {
	*run
	name, short string
	random      *rand.Rand
	written     int
}

func (a *author) chance(percent int) bool { return a.random.IntN(100) < percent }

// rest pauses for a random time with the given mean.
func (a *author) rest(ctx context.Context, mean time.Duration) bool {
	return rig.Sleep(ctx, time.Duration(a.random.ExpFloat64()*a.slow*float64(mean)))
}

// outlast stays silent for about a lease: sometimes less, mostly more.
func (a *author) outlast(ctx context.Context) {
	rig.Sleep(ctx, time.Duration((0.7+a.random.Float64())*float64(a.header.Lease)))
}

// write returns a new write, padded to size bytes or, for 0, to a random few.
func (a *author) write(size int) history.Write {
	a.written++
	w := history.Write{ID: fmt.Sprint(a.short, ".", a.written), Topic: a.header.Prefix + "ok/" + a.short}
	switch {
	case a.chance(3):
		w.Topic, w.Forbidden = a.header.Prefix+"no", true
	case a.chance(50):
		w.Topic = fmt.Sprint(a.header.Prefix, "ok/é &", a.random.IntN(3))
	}
	if size == 0 {
		size = a.random.IntN(800)
	}
	w.Payload = []byte(w.ID + "\n")
	for len(w.Payload) < size {
		w.Payload = append(w.Payload, byte(a.random.Uint32()))
	}
	w.Sum = raw.Checksum(w.Topic, w.Payload)
	return w
}
