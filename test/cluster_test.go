package test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// cluster is a local cluster whose helpers fail the test.
type cluster struct {
	*local.Cluster
	t testing.TB
}

// start runs the test in parallel with the others, on a cluster of its own.
func start(t *testing.T, options local.Options) *cluster {
	t.Helper()
	t.Parallel()
	return &cluster{localtest.Start(t, options), t}
}

// startCalm is start for a test that stops no node, and neither causes nor examines a change of primary.
func startCalm(t *testing.T, options local.Options) *cluster {
	t.Helper()
	options.FailureTimeout = localtest.Calm
	return start(t, options)
}

func (c *cluster) ctx() context.Context { return localtest.Context(c.t) }

func (c *cluster) must(errs ...error) {
	c.t.Helper()
	if err := errors.Join(errs...); err != nil {
		c.t.Fatalf("%v\n%s", err, c.describe())
	}
}

// describe is every replica's status, for a failure's message.
func (c *cluster) describe() string {
	var text strings.Builder
	for _, r := range c.Admin.Status(context.Background()).Replicas {
		fmt.Fprintf(&text, "replica %d: %s view=%d primary=%t op=%d commit=%d checkpoint=%d sessions=%d log=%+v %s%s\n",
			r.Index, r.Status.Status, r.View, r.IsPrimary, r.Op, r.Commit, r.Checkpoint, r.Sessions, r.Log, r.Waiting, r.Error)
	}
	return text.String()
}

// eventually waits for check to pass.
func (c *cluster) eventually(what string, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(localtest.Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.must(fmt.Errorf("gave up waiting until %s: %w", what, err))
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// throughout requires check to keep passing for a while.
func (c *cluster) throughout(d time.Duration, check func() error) {
	c.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		c.must(check())
	}
}

func (c *cluster) ready() {
	c.t.Helper()
	c.must(c.WaitReady(c.ctx()))
}

func (c *cluster) status(r *local.Replica) admin.Status {
	c.t.Helper()
	var status admin.Status
	c.eventually(r.Name+" reports its status", func() (err error) {
		status, err = c.Admin.ReplicaStatus(c.t.Context(), r.Index)
		return err
	})
	return status
}

// roles returns the primary and the other replicas.
func (c *cluster) roles() (primary *local.Replica, backups []*local.Replica) {
	c.t.Helper()
	index, err := c.Primary(c.ctx())
	c.must(err)
	for _, r := range c.Replicas {
		if r.Index != index {
			backups = append(backups, r)
		}
	}
	return c.Replicas[index], backups
}

// awaitSuccessor waits for a primary other than old.
func (c *cluster) awaitSuccessor(old *local.Replica) {
	c.t.Helper()
	c.eventually("another replica is the primary", func() error {
		if primary, _ := c.roles(); primary == old {
			return fmt.Errorf("it is still %s", old.Name)
		}
		return nil
	})
}

// agree waits until all replicas report the same commit number, at or above the
// primary's present one, and requires the same state of them.
func (c *cluster) agree() admin.Status {
	c.t.Helper()
	primary, err := c.Admin.Primary(c.ctx())
	c.must(err)
	var all []admin.Replica
	c.eventually("all replicas are at one commit", func() error {
		all = c.Admin.Status(c.t.Context()).Replicas
		for _, r := range all {
			if r.Status.Status != admin.Normal || r.Digest == "" || r.Commit < primary.Commit || r.Commit != all[0].Commit || r.Op != all[0].Op {
				return fmt.Errorf("replica %d is not", r.Index)
			}
		}
		return nil
	})
	for _, r := range all {
		if r.Digest != all[0].Digest || r.Sessions != all[0].Sessions {
			c.t.Fatalf("replicas disagree:\n%+v\n%+v", all[0], r)
		}
	}
	return all[0].Status
}

// cut returns the way to heal a partition.
func (c *cluster) cut(how func(...int) (func() error, error), targets ...*local.Replica) (heal func()) {
	c.t.Helper()
	var indexes []int
	for _, r := range targets {
		indexes = append(indexes, r.Index)
	}
	undo, err := how(indexes...)
	c.must(err)
	return func() { c.must(undo()) }
}

func (c *cluster) copyDisk(r *local.Replica) local.DiskCopy {
	c.t.Helper()
	disk, err := r.CopyDisk()
	c.must(err)
	return disk
}

func (c *cluster) issue(name string, role pki.Role, topics ...string) *pki.Credential {
	c.t.Helper()
	credential, err := c.Authority.Issue(pki.Identity{Name: name, Role: role, Topics: topics})
	c.must(err)
	return credential
}

func (c *cluster) clientCredential(name string, role pki.Role) *client.Credential {
	c.t.Helper()
	credential, err := client.ParseCredential(c.issue(name, role).PEM())
	c.must(err)
	return credential
}

func (c *cluster) client(name string, window int) *client.Client {
	c.t.Helper()
	gateway, err := client.New(client.Config{Edges: c.Gateways(), Credential: c.clientCredential(name, pki.RoleGateway), Window: window, MaxQueued: 256})
	c.must(err)
	c.t.Cleanup(gateway.Kill)
	return gateway
}

func (c *cluster) consumer(config client.ConsumerConfig) *client.Consumer {
	c.t.Helper()
	config.Edges, config.Credential = c.Gateways(), c.clientCredential("reader", pki.RoleConsumer)
	consumer, err := client.NewConsumer(config)
	c.must(err)
	c.t.Cleanup(func() { c.must(consumer.Close()) })
	return consumer
}

// scan reads from the oldest record through the commit number end.
func (c *cluster) scan(config client.ConsumerConfig, end wire.Commit, visit func(client.Batch)) {
	c.t.Helper()
	consumer, ctx := c.consumer(config), c.ctx()
	for through := wire.Commit(0); through < end; {
		batch, err := consumer.Next(ctx)
		if err != nil && config.Replica != nil {
			err = fmt.Errorf("read from replica %d after commit %d: %w", *config.Replica, through, err)
		}
		c.must(err)
		visit(batch)
		through = wire.Commit(batch.Through)
	}
}

// expectRecords requires every replica to hold exactly these payloads under prefix.
func (c *cluster) expectRecords(prefix string, want ...string) {
	c.t.Helper()
	c.ready()
	end := c.agree().Commit
	for i := range c.Replicas {
		var got []string
		c.scan(client.ConsumerConfig{Prefix: prefix, Replica: &i}, wire.Commit(end), func(b client.Batch) {
			for _, r := range b.Records {
				got = append(got, string(r.Payload))
			}
		})
		if fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			c.t.Fatalf("replica %d holds %q under %q, want %q", i, got, prefix, want)
		}
	}
}

// expectRefusal requires a command to fail with a message that has all the words.
func expectRefusal(t testing.TB, command []string, words ...string) {
	t.Helper()
	ctx := localtest.Context(t)
	out, err := localtest.Output(t, exec.CommandContext(ctx, command[0], command[1:]...))
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		out = append(out, failed.Stderr...)
	}
	if err == nil || ctx.Err() != nil || strings.Contains(string(out), "panic") {
		t.Fatalf("%q was not refused (%v):\n%s", command[1:], err, out)
	}
	for _, word := range words {
		if !strings.Contains(string(out), word) {
			t.Errorf("the refusal of %q does not mention %q:\n%s", command[1:], word, out)
		}
	}
}
