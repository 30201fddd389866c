package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

func TestAWriteAfterAPauseDidNotRunIfTheClusterDroppedIt(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"a full disk": (*cluster).fillDisk,
		"a revoked credential": func(c *cluster) {
			twin := c.sealer(c.issue("meter", pki.RoleGateway))
			c.command(argv("credential revoke meter --allow-unknown"))
			twin.awaitReply(0, seal.Answered, wire.TypeError)
		},
		"no replicas": func(c *cluster) { c.must(local.Each(c.Replicas, (*local.Replica).Kill)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
			meter := c.client("meter", 1)
			c.publish(meter, "meters/7", "first")
			c.publish(meter, "meters/7", "by now it has a ticket")
			meter.LinkUp() // which closes its connection, as a longer pause would
			trouble(c)
			time.Sleep(session.TakeoverIdle) // the pause, after which only its voucher lets a write go at once
			ctx, cancel := context.WithTimeout(c.ctx(), 3*time.Second)
			defer cancel()
			_, err := meter.Publish(ctx, "meters/7", []byte("second"))
			if client.OutcomeOf(err) != client.DidNotRun || name == "a revoked credential" && !errors.Is(err, client.ErrRejected) {
				t.Errorf("it ended with %v, after %+v", err, meter.Stats())
			}
		})
	}
}
