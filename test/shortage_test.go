package test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestSilentStrangersLeaveAReplicaItsFiles(t *testing.T) {
	const files, crowd = 300, 330
	c := start(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	c.command(argv("retention --max-size 4MiB"))
	_, backups := c.roles()
	r := backups[0]
	c.must(r.Stop())
	r.Command = slices.Concat([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, r.Command)
	c.must(r.Start())
	c.ready()

	at := c.Config.Replicas[r.Index]
	for _, address := range []string{at.Admin, at.Metrics, at.Peer, at.Link} {
		for range crowd {
			conn, err := net.Dial("tcp", address)
			c.must(err)
			defer conn.Close()
		}
	}
	// The replica must open new segments and checkpoints, and take part in the quorum.
	c.must(backups[1].Stop())
	gateway := c.client("meter", 1)
	for range 32 {
		_, err := gateway.Publish(c.ctx(), "meter", make([]byte, 128<<10))
		c.must(err)
	}
	c.Admin.Close() // an operator's new connection gets in
	if status := c.status(r); status.Checkpoint == 0 {
		t.Errorf("the crowded replica has taken no checkpoint: %+v", status)
	}
	if log := r.LogTail(); strings.Contains(log, "too many open files") {
		t.Errorf("the replica ran out of files:\n%s", log)
	}
}

func TestStatusBlamesCheckpointsThatFillTheBudget(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	consumer := c.consumer(client.ConsumerConfig{Name: "billing"})
	_, err := consumer.Next(c.ctx())
	c.must(err)
	ctx := c.ctx()
	for g := range 64 {
		gateway := c.client(fmt.Sprint("meter-", g), 16)
		go func() { // every topic adds its name to each checkpoint
			for n := 0; gateway.PublishAsync(ctx, client.Write{Topic: fmt.Sprintf("%d/%0240d", g, n)}, func(client.Result, error) {}) == nil; {
				n++
			}
		}()
	}
	c.eventually("status blames the checkpoints", func() error {
		primary, err := c.Admin.Primary(ctx)
		c.must(err, consumer.Commit(ctx, primary.Commit))
		out, _ := c.tryCommand("status")
		if !strings.Contains(out, "FULL") || !strings.Contains(out, "checkpoints") || strings.Contains(out, "billing") {
			return errors.New(out)
		}
		return nil
	})
}
