package main

import (
	"context"
	"fmt"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// catchUp reads from the oldest record until it has caught up or ctx ends.
func catchUp(ctx context.Context, cluster *local.Cluster) error {
	issued, err := cluster.Authority.Issue(pki.Identity{Name: "reader", Role: pki.RoleConsumer})
	if err != nil {
		return err
	}
	credential, err := client.ParseCredential(issued.PEM())
	if err != nil {
		return err
	}
	var edges []string
	for _, address := range cluster.Gateways() {
		if address, err = farAway(ctx, address); err != nil {
			return err
		}
		edges = append(edges, address)
	}
	consumer, err := client.NewConsumer(client.ConsumerConfig{Edges: edges, Credential: credential})
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()

	var batch client.Batch
	began, records := time.Now(), 0
	for !batch.CaughtUp && ctx.Err() == nil {
		if batch, err = consumer.Next(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		records += len(batch.Records)
	}
	took := time.Since(began).Seconds()
	fmt.Printf("consumer: %.0f records/s for %.1f s, caught up: %v\n", float64(records)/took, took, batch.CaughtUp)
	return nil
}
