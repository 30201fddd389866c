//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const stepTimeout = 2 * time.Minute

func startCluster(ctx context.Context, o *options) (*local.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	binary, err := exec.LookPath(o.binary)
	if err != nil {
		return nil, err
	}
	c, err := local.Start(ctx, local.Options{
		Binary: binary, Replicas: o.replicas, Edges: o.edges, DiskBudget: o.budget,
		Limits: func(l *config.Limits) {
			l.Receipts = max(l.Receipts, o.gateways+o.gateways/4)
			if o.meters {
				l.Topics = max(l.Topics, 2*o.gateways)
			}
		},
	})
	if err != nil || o.edgeCores == "" {
		return c, err
	}
	edge := c.Edges[0]
	if err = edge.Stop(); err == nil {
		edge.Command = append([]string{"env", "-u", "GOMAXPROCS", "taskset", "-c", o.edgeCores}, edge.Command...)
		err = errors.Join(edge.Start(), c.WaitReady(ctx))
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// ticketKeys gets the keys from a replica, with the edge's own folder.
func ticketKeys(ctx context.Context, c *local.Cluster) (*seal.Ring, error) {
	edge, err := config.LoadEdge(c.Edges[0].Dir)
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{Config: edge.Credential.ClientTLS(pki.RoleReplica)}
	dialer.Config.NextProtos = wire.Protocols()
	conn, err := dialer.DialContext(ctx, "tcp", c.Config.Replicas[0].Link)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	ring := seal.NewRing(edge.Cluster, edge.TicketKey)
	for err = conn.SetDeadline(time.Now().Add(stepTimeout)); err == nil && ring.Len() == 0; {
		if _, err = conn.Write(new(seal.Ring).Append(nil)); err != nil {
			break
		}
		var frame wire.Frame
		if frame, err = wire.ReadFrame(conn, nil, wire.MaxFrame); err == nil && frame.Type() == wire.TypeTicketKeys {
			var theirs *seal.Ring
			if theirs, err = seal.DecodeRing(frame.Body()); err == nil {
				ring = ring.InEpoch(theirs.Epoch).Merge(uint32(time.Now().Unix()), theirs)
			}
		}
	}
	return ring, err
}

// page gets one from a node's metrics address.
func page(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(response.Body)
	return data, errors.Join(err, response.Body.Close())
}

// saveProfiles begins to profile the first node of each role, if that is asked for.
func saveProfiles(ctx context.Context, o *options, roles []role) (wait func() error) {
	var group errgroup.Group
	if o.profile == "" {
		return group.Wait
	}
	for _, r := range roles {
		group.Go(func() error {
			data, err := page(ctx, r.metrics, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", o.length.Seconds()))
			return errors.Join(err, os.MkdirAll(o.profile, 0o700), os.WriteFile(filepath.Join(o.profile, r.name+".pprof"), data, 0o600))
		})
	}
	return group.Wait
}

// printWaits says how often the edge had to wait for the replicas.
func printWaits(ctx context.Context, c *local.Cluster) error {
	metrics, err := page(ctx, c.Config.Edges[0].Metrics, "/metrics")
	total := func(name string) (n float64) {
		_, rest, _ := strings.Cut(string(metrics), "\nharrowgate_edge_"+name+"_total ")
		_, missing := fmt.Sscan(rest, &n)
		err = errors.Join(err, missing)
		return n
	}
	fmt.Printf("edge: %.0f datagrams, of which %.0f were held; %.0f batches, of which %.0f were copied to backups\n",
		total("datagrams"), total("datagrams_held"), total("batches"), total("batches_copied"))
	return err
}

// A digest stands for a set of records, in any order.
type digest struct{ count, sum uint64 }

func (d *digest) add(commit, checksum uint64) {
	d.count++
	d.sum += (2*commit + 1) * checksum
}

func issue(c *local.Cluster, id pki.Identity) (*client.Credential, error) {
	issued, err := c.Authority.Issue(id)
	if err != nil {
		return nil, err
	}
	return client.ParseCredential(issued.PEM())
}

// An auditor reads the meters' records. It connects when it first does.
type auditor struct {
	cluster  *local.Cluster
	named    bool // it commits its position, so that the cluster releases them
	consumer *client.Consumer
	stored   digest
}

// readWhile takes batches while more says so of the last.
func (a *auditor) readWhile(ctx context.Context, more func(*client.Batch) bool) (err error) {
	if a.consumer == nil {
		config := client.ConsumerConfig{Edges: a.cluster.Gateways(), Prefix: "meters/"}
		if a.named {
			config.Name = "audit"
		}
		if config.Credential, err = issue(a.cluster, pki.Identity{Name: "audit", Role: pki.RoleConsumer}); err == nil {
			a.consumer, err = client.NewConsumer(config)
		}
	}
	for committed := time.Now(); err == nil; {
		var batch client.Batch
		batch, err = a.consumer.Next(ctx)
		for i := range batch.Records {
			r := &batch.Records[i]
			a.stored.add(r.Commit, wire.Checksum([]byte(r.Topic), r.Payload))
		}
		if err == nil && a.named && time.Since(committed) > time.Second {
			committed, err = time.Now(), a.consumer.Commit(ctx, batch.Through)
		}
		if !more(&batch) {
			break
		}
	}
	return err
}

// finish requires the log to hold just the acknowledged writes, each under the commit number of its answer.
func (a *auditor) finish(ctx context.Context, acknowledged digest) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	fresh := a.consumer == nil // otherwise a batch may have caught up before the last write
	err := a.readWhile(ctx, func(b *client.Batch) bool { return !b.CaughtUp || !fresh && a.stored.count < acknowledged.count })
	if a.consumer != nil {
		_ = a.consumer.Close()
	}
	if a.stored != acknowledged {
		return errors.Join(err, fmt.Errorf("the log holds %+v, and the answers were for %+v", a.stored, acknowledged))
	}
	return err
}
