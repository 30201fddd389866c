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
	Gateways int           // a fifth speak the first release's protocols directly, and the rest use the library
	Duration time.Duration // of the load
	Settle   time.Duration // most to wait afterwards for writes to finish, and then for each replica
	Skew     time.Duration // how far the cluster's clock may be from this machine's
	// Faults, if set, runs beside the load, which lasts until it returns.
	Faults func(log *history.Writer, load rig.Load)
	// Split, if set, gives all the run's gateways to a new group while they write. The readers, the operator and the faults begin after it.
	Split func(ctx context.Context, load rig.Load) error
	// Rebuild replaces every replica's disk. If it is set, the cluster is the run's
	// own: the run changes its limits, and in the end has it drop the log.
	Rebuild func(ctx context.Context) error
}

// A run is what the clients of one recording share.
type run struct {
	Options
	cluster *rig.Cluster
	log     *history.Writer
	header  history.Header
	name    string  // sets the run's credentials and topics apart from any other's
	slow    float64 // stretches every pause

	acked     atomic.Uint64
	newest    atomic.Uint64 // some recently acknowledged commit number
	foreign   atomic.Uint64 // some raw gateway's session
	followed  atomic.Int64  // how many records the following consumer has
	datagrams atomic.Uint64 // that the library has sent
	yielding  []*device     // the library's gateways that are willing to
	hogs      []*author
	sleeper   *sleeper // if the cluster is the run's own
	discards  []history.Discard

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
	r.header = history.Header{Seed: o.Seed, Prefix: r.name + "/", Replicas: cluster.Replicas, Slots: limits.Sessions, Lease: time.Duration(limits.LeaseMS) * time.Millisecond, Skew: o.Skew}
	gateways := r.cast()
	if err := r.issue(ctx, gateways); err != nil {
		return err
	}
	config, err := raw.LoadTLS(r.pem("consumer", r.name))
	if err != nil {
		return err
	}
	if r.log, err = history.Create(o.Out, r.header); err != nil {
		return err
	}
	load := r.startLoad(ctx)
	defer load.end()
	startGateways := func() {
		for _, g := range gateways {
			load.launch(g.name, func() error { return g.run(ctx, load) })
		}
	}
	if o.Split != nil {
		startGateways()
		if err := o.Split(ctx, r); err != nil {
			load.end()
			return errors.Join(err, r.log.Close())
		}
	}
	reader := raw.NewHTTPS(config, r.log)
	reader.Groups = cluster.Groups
	defer reader.Close()
	if o.Rebuild != nil {
		r.sleeper = &sleeper{run: r, https: reader}
		if err := r.sleeper.open(ctx); err != nil {
			return errors.Join(err, r.log.Close())
		}
		defer func() { _ = r.sleeper.consumer.Close() }()
	}

	following, stopFollowing := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() { r.problem("the following consumer", r.follow(following)) })
	followers := r.startFollowers(following, &follower)
	tryTicket := r.keepTicket(ctx)
	if o.Split == nil {
		startGateways()
	}
	revoked := r.drive(ctx, load, reader)
	r.awaitReplicas(ctx)
	r.awaitFollowers(ctx, reader, followers)
	stopFollowing()
	follower.Wait()
	r.readReplicas(ctx, reader) // last, so that no other reading ends beyond these
	r.problem(r.spare(0), r.tryCredential(ctx, r.spare(0), false))
	for _, name := range revoked {
		r.problem(name, r.tryCredential(ctx, name, true))
	}
	tryTicket()
	r.misspell(ctx)
	r.readDiscards(ctx, reader)
	if o.Rebuild != nil {
		r.problem("releasing the log", r.release(ctx, reader))
	}
	r.log.Add(history.Event{End: &history.End{At: r.log.Now(), Datagrams: r.datagrams.Load(), Problems: r.problems}})
	return errors.Join(r.log.Close(), ctx.Err())
}

// A gateway is a credential, and what it does until the load ends.
type gateway struct {
	*author
	run func(ctx, load context.Context) error
}

// cast returns Options.Gateways gateways, and about a third as many that use what the first release lacked.
func (r *run) cast() (gateways []gateway) {
	next := func() *author {
		return r.author(r.gatewayName("", len(gateways)), fmt.Sprint("g", len(gateways)))
	}
	add := func(a *author, run func(context.Context, *author) error) {
		gateways = append(gateways, gateway{a, func(_, load context.Context) error { return run(load, a) }})
	}
	for i := range r.Gateways {
		a := next()
		a.released = i%5 == 0
		if a.released {
			add(a, runRaw)
			continue
		}
		d := newDevice(a, i)
		gateways = append(gateways, gateway{a, d.run})
		if !d.config.Lease {
			r.yielding = append(r.yielding, d)
		}
	}
	for i := range r.Gateways / 5 {
		add(next(), runRaw)
		if i%3 == 0 {
			add(next(), runOneCall)
		}
	}
	add(next(), runPublisher)
	for i := 0; len(r.cluster.MQTT) > 0 && i < max(4, r.Gateways/8); i++ {
		p := &mqttPublisher{author: next(), five: i%2 == 0, qos: 2 - i%4/3, leaf: mqttLeaves[i%3%2]}
		gateways = append(gateways, gateway{p.author, p.run})
	}
	if len(r.cluster.MQTT) > 0 {
		v := &vanisher{author: next()}
		gateways = append(gateways, gateway{v.author, v.run})
	}
	return gateways
}

// issue makes the run's credentials. A third of the gateways get theirs twice, as in a rotation.
func (r *run) issue(ctx context.Context, gateways []gateway) error {
	var names []string
	for i, g := range gateways {
		names = append(names, g.name)
		if i%3 == 0 {
			r.header.Reissued = append(r.header.Reissued, g.name)
		}
	}
	for i := range spares {
		names = append(names, r.spare(i))
	}
	for i := 0; r.Faults != nil && i < r.header.Slots-r.header.Slots/64; i++ { // a 64th is for priority credentials
		hog := r.author(r.gatewayName("hog-", i), fmt.Sprint("h", i))
		hog.released, r.hogs, names = true, append(r.hogs, hog), append(names, hog.name)
	}
	return errors.Join(
		r.issueListener(ctx),
		r.cluster.Issue(ctx, filepath.Join(r.Scratch, "discarded"), []string{r.gatewayName("discarded-", 0)}, "--role", "gateway", "--topics", r.discarded()),
		r.cluster.Issue(ctx, filepath.Join(r.Scratch, "gateway"), names, "--role", "gateway", "--topics", r.header.Prefix+allowedTopics),
		r.cluster.Issue(ctx, filepath.Join(r.Scratch, "reissued"), r.header.Reissued, "--role", "gateway"),
		r.cluster.Issue(ctx, filepath.Join(r.Scratch, "consumer"), []string{r.name}, "--role", "consumer", "--topics", r.name))
}

// Acked implements rig.Load.
func (r *run) Acked() uint64 { return r.acked.Load() }

// A workload is the run's clients, and the context that ends their work.
type workload struct {
	context.Context
	run     *run
	stop    context.CancelFunc
	clients sync.WaitGroup
}

func (r *run) startLoad(ctx context.Context) *workload {
	ctx, stop := context.WithCancel(ctx)
	return &workload{Context: ctx, run: r, stop: stop}
}

func (w *workload) launch(who string, f func() error) {
	w.clients.Go(func() { w.run.problem(who, f()) })
}

func (w *workload) end() {
	w.stop()
	w.clients.Wait()
}

// drive runs the rest of the load, ends it, and returns the credentials that it revoked.
func (r *run) drive(ctx context.Context, load *workload, reader *raw.HTTPS) (revoked []string) {
	clients, launch := &load.clients, load.launch
	launch("the commands that expire", func() error { return r.sendOrders(ctx, load) })
	launch("the named position", func() error { return r.movePosition(ctx, load, reader) })
	for i := range 6 { // so that some call is on its way when an edge is cut off
		launch("the reopened positions", func() error { return r.reopenPositions(ctx, load, reader, fmt.Sprint(r.name, "-", i, "-")) })
	}
	clients.Go(func() { r.poll(load, reader) })
	clients.Go(func() { r.catchUp(load) })
	clients.Go(func() { r.watchReplicas(load) })
	clients.Go(func() { revoked = r.barSpares(ctx, load) })
	if r.Rebuild != nil {
		clients.Go(func() { r.raiseLimit(load) })
		launch("the discards", func() error { return r.discard(ctx, load, reader) })
		clients.Go(func() { r.sleeper.fallAsleep(load) })
	}
	launch("the record", func() error {
		for rig.Sleep(load, 200*time.Millisecond) {
			if size, err := r.log.Size(); err != nil || size > maxFile {
				load.stop()
				return errors.Join(err, fmt.Errorf("it is full after %v: use fewer gateways", r.log.Now()))
			}
		}
		return nil
	})
	if r.Faults != nil {
		r.Faults(r.log, r)
	} else {
		rig.Sleep(load, r.Duration)
	}
	load.end()
	return revoked
}

func (r *run) problem(who string, err error) {
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.problems = append(r.problems, fmt.Sprint(who, ": ", err))
	}
}

func (r *run) gatewayName(kind string, i int) string {
	if r.Split != nil {
		return rig.MovingName(fmt.Sprint(r.name, "-", kind, i))
	}
	return r.cluster.Groups.Name(fmt.Sprint(r.name, "-", kind, i))
}

func (r *run) pem(role, name string) string {
	if slices.Contains(r.header.Reissued, name) {
		role = "reissued"
	}
	return filepath.Join(r.Scratch, role, name+".pem")
}
