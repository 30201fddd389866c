//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

// startArchive runs a following backup to o.archive, and makes that the cluster's archive.
func startArchive(ctx context.Context, c *local.Cluster, o *options) (stop func() error, err error) {
	follow := exec.CommandContext(ctx, o.binary, "backup", "--follow", "--dir", c.Dir, "--to", o.archive)
	follow.Stderr = os.Stderr
	if err := follow.Start(); err != nil {
		return nil, err
	}
	stop = func() error { return errors.Join(follow.Process.Signal(syscall.SIGTERM), follow.Wait()) }
	var said []byte
	for range 30 { // until the store has a catalog
		time.Sleep(time.Second)
		if said, err = exec.CommandContext(ctx, o.binary, "retention", "--dir", c.Dir, "--archive", o.archive).CombinedOutput(); err == nil {
			return stop, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%w: %s", err, said), stop())
}

// printArchive says what the audit's reading has cost.
func printArchive(ctx context.Context, c *local.Cluster, records uint64, took time.Duration) error {
	var stored int64
	var fetched, requests uint64
	for _, r := range c.Replicas {
		s, err := c.Admin.ReplicaStatus(ctx, r.Index)
		if err != nil {
			return err
		} else if a := s.Archive; a != nil {
			stored, fetched, requests = a.Bytes, fetched+a.FetchedBytes, requests+a.Requests
		}
	}
	fmt.Printf("archive: %s of log; the audit read %.0f records/s, for which replicas fetched %s in %d requests\n",
		config.Size(stored).Rounded(), float64(records)/took.Seconds(), config.Size(fetched).Rounded(), requests)
	return nil
}
