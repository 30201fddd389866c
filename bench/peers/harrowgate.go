package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// harrowgatePeer is five replicas and their edges, with default settings but
// for the disk budget. The load goes through the public client: one client,
// credential and TLS connection for each of the workload's connections.
type harrowgatePeer struct {
	binary       string
	edges        int
	topics       int
	idleSessions int
	slots        int
	lease        time.Duration
	maxLogBytes  int64
	settle       time.Duration
	readBack     bool
	readRate     int64 // MB a second

	cluster *local.Cluster
	admin   *admin.Client
	clients []*client.Client
	view    uint64 // when the load began
	notes   map[string]float64
}

var harrowgate = &harrowgatePeer{notes: map[string]float64{}}

const stepTimeout = time.Minute

func (p *harrowgatePeer) flags(fs *flag.FlagSet) {
	fs.StringVar(&p.binary, "harrowgate", "harrowgate", "the harrowgate executable")
	fs.IntVar(&p.edges, "edges", 2, "harrowgate's edge processes")
	fs.IntVar(&p.topics, "topics", 1, "harrowgate's topics; each write takes the next")
	fs.DurationVar(&eventAt, "event-at", eventAt, "when harrowgate's event happens, from the start of the load")
	fs.IntVar(&p.idleSessions, "idle-sessions", 0, "sessions to put in harrowgate's table before the load")
	fs.IntVar(&p.slots, "slots", 0, "harrowgate's session slots (default 65,536, or the most with -idle-sessions)")
	fs.DurationVar(&p.lease, "lease", 0, "harrowgate's lease (default 30s)")
	fs.Int64Var(&p.maxLogBytes, "max-log-bytes", 0, "let harrowgate drop records beyond this, for long runs")
	fs.DurationVar(&p.settle, "settle", 0, "a pause before the load; one as long as the lease lets the idle sessions lapse")
	fs.Int64Var(&p.readRate, "read-rate", 0, "read the records back from disks of so many MB/s, before and after a restart")
	fs.BoolVar(&p.readBack, "read-back", true, "count harrowgate's records by reading them all; if false, by its status")
}

func (p *harrowgatePeer) start(c *cluster) error {
	binary, err := exec.LookPath(p.binary)
	if err != nil {
		return fmt.Errorf("build cmd/harrowgate and name it with -harrowgate: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	options := local.Options{
		Binary: binary, Dir: filepath.Join(c.dir, "cluster"), Edges: p.edges, DiskBudget: 12 * config.GiB, Env: c.env,
		Sessions: p.slots, Lease: p.lease, Faults: p.readRate > 0,
	}
	if p.slots == 0 && p.idleSessions > 0 {
		options.Sessions = config.MaxSessions
	}
	if p.cluster, err = local.Start(ctx, options); err != nil {
		return err
	}
	for _, n := range p.nodes() {
		c.pids = append(c.pids, n.PID())
	}
	c.stop = func() (err error) {
		for _, n := range p.nodes() {
			if c.logs {
				fmt.Fprintf(os.Stderr, "%s (%v of CPU):\n%s\n", n.Name, n.Usage().CPU, n.LogTail())
			}
			err = errors.Join(err, n.Kill())
		}
		return errors.Join(err, p.cluster.Close())
	}
	if p.admin, err = admin.Open(p.cluster.Config); err != nil {
		return err
	}
	if p.maxLogBytes > 0 {
		if _, err := p.admin.Commit(ctx, admin.Change{Configure: &admin.Configure{MaxBytes: &p.maxLogBytes}}); err != nil {
			return err
		}
	}
	defer time.Sleep(p.settle)
	return p.fillTable(ctx)
}

func (p *harrowgatePeer) nodes() (all []*local.Node) {
	for _, r := range p.cluster.Replicas {
		all = append(all, r.Node)
	}
	return append(all, p.cluster.Edges...)
}

func (p *harrowgatePeer) primary() (admin.Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	return p.admin.Primary(ctx)
}

func (p *harrowgatePeer) leader() (int, error) {
	status, err := p.primary()
	p.view = status.View
	return status.Index, err
}

func (p *harrowgatePeer) issue(name string, role pki.Role) (*client.Credential, error) {
	credential, err := p.cluster.Authority.Issue(pki.Identity{Name: name, Role: role})
	if err != nil {
		return nil, err
	}
	return client.ParseCredential(credential.PEM())
}

// prepare connects and registers every client. Clients reach only edges.
func (p *harrowgatePeer) prepare(w workload, _ []int) (func() (result, error), error) {
	topics, edges := make([]string, p.topics), p.cluster.Gateways()
	for i := range topics {
		topics[i] = "bench/" + strconv.Itoa(i)
	}
	p.clients = make([]*client.Client, w.Conns)
	w.ClientRetries = true
	return remoteLoad(w, func(conn int) (writer, error) {
		credential, err := p.issue("gateway-"+strconv.Itoa(conn), pki.RoleGateway)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
		defer cancel()
		c, err := client.Dial(ctx, client.Config{Edges: edges, Credential: credential, Window: w.Depth})
		if err != nil {
			return nil, err
		}
		p.clients[conn] = c
		_, err = c.Register(ctx)
		return func(ctx context.Context, id uint64, payload []byte) error {
			_, err := c.Publish(ctx, topics[id%uint64(len(topics))], payload)
			return err
		}, err
	})
}

// stored reads every record from one replica, so it shows a write stored twice.
func (p *harrowgatePeer) stored(server int) (int64, error) {
	if !p.readBack {
		status, err := p.primary()
		return int64(status.Counters.Writes), err
	}
	if p.readRate > 0 {
		return p.readBehind()
	}
	return p.readAll(&server, "records/s read afterwards")
}

// readAll counts records until it has caught up, and notes its speed.
func (p *harrowgatePeer) readAll(replica *int, note string) (count int64, err error) {
	credential, err := p.issue("reader", pki.RoleConsumer)
	if err != nil {
		return 0, err
	}
	consumer, err := client.NewConsumer(client.ConsumerConfig{Edges: p.cluster.Gateways(), Credential: credential, Replica: replica})
	if err != nil {
		return 0, err
	}
	defer func() { _ = consumer.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	began := time.Now()
	for batch := (client.Batch{}); !batch.CaughtUp; count += int64(len(batch.Records)) {
		if batch, err = consumer.Next(ctx); err != nil {
			return 0, err
		}
	}
	p.notes[note] = float64(count) / time.Since(began).Seconds()
	return count, nil
}

func (p *harrowgatePeer) operate(e event, follower int) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	defer eventRunning.Store(false)
	switch e {
	case handOver:
		_, _, err = p.admin.Handover(ctx, admin.AnyReplica)
	case rebuildFollower:
		err = p.rebuild(ctx, p.cluster.Replicas[follower])
	default:
		// The wait lets a backlog build up that takes a while to read.
		time.Sleep(eventAt)
		eventRunning.Store(true)
		_, err = p.readAll(nil, "records/s catching up")
	}
	return err
}

// rebuild notes how long an empty replica takes to hold the table as it was at
// the kill, and to serve.
func (p *harrowgatePeer) rebuild(ctx context.Context, r *local.Replica) error {
	primary, err := p.primary()
	eventRunning.Store(true)
	// Deleting the files would stall the disk of the other four, which a replaced machine does not.
	if err := errors.Join(err, r.Kill(), os.Rename(r.Data, r.Data+".old")); err != nil {
		return err
	}
	began := time.Now()
	if err := r.Start(); err != nil {
		return err
	}
	const table = "ms to rebuild the table"
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		status, _ := p.admin.ReplicaStatus(ctx, r.Index) // it fails until the process listens
		if status.Commit >= primary.Commit && p.notes[table] == 0 {
			p.notes[table] = float64(time.Since(began).Milliseconds())
		}
		if status.Status == admin.Normal {
			p.notes["checkpoints transferred"] = float64(status.Counters.Transfers)
			p.notes["ms to rebuild the records too"] = float64(time.Since(began).Milliseconds())
			return nil
		}
	}
	return fmt.Errorf("replica %d did not come back: %w", r.Index, ctx.Err())
}

func (p *harrowgatePeer) addNotes(notes map[string]float64) {
	maps.Copy(notes, p.notes)
	for _, c := range p.clients {
		stats := c.Stats()
		notes["reconnections"] += float64(max(stats.Connects, 1) - 1)
		notes["further registrations"] += float64(stats.Registrations - 1)
		notes["retry-later answers"] += float64(stats.Refusals)
	}
	if status, err := p.primary(); err == nil {
		notes["sessions at the end"] = float64(status.Sessions)
		notes["views passed"] = float64(status.View - p.view)
		notes["mean ms of a synced append"] = meanMs(p.cluster.Config.Replicas[status.Index].Metrics, "lane_job_seconds", `{lane="log"}`)
		notes["ns of the primary's apply lane for a write"] = 1e9 * ratio(p.cluster.Config.Replicas[status.Index].Metrics, `lane_job_seconds_sum{lane="apply"}`, "writes_total")
		notes["mean ms from an edge to the primary and back"] = meanMs(p.cluster.Config.Edges[0].Metrics, "edge_answer_seconds", "")
	}
}
