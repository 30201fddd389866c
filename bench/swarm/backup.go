//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/folders"
)

// followWithBackup runs "harrowgate backup --follow" until the load ends, and prints how old the newest time was
// that could be restored. It leaves the backup in o.backup/store, and what a restore needs in o.backup/cluster.
func followWithBackup(ctx context.Context, c *local.Cluster, o *options, began time.Time) error {
	store, err := bucket.Open(filepath.Join(o.backup, "store"))
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, o.binary, "backup", "--follow", "--dir", c.Dir, "--to", store.String())
	cmd.Stderr = os.Stderr
	if err := errors.Join(folders.CopyTo(c.Config, filepath.Join(o.backup, "cluster")), cmd.Start()); err != nil {
		return err
	}
	var lags []time.Duration
	for time.Sleep(o.warmup - time.Since(began)); time.Since(began) < o.warmup+o.length && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		newest := began
		if all, err := (&backup.Archive{Store: store}).Catalog(ctx); err == nil {
			if plan, ok := all.Plan(0, time.Time{}); ok {
				newest = plan.Chain.Through
			}
		}
		lags = append(lags, time.Since(newest))
	}
	if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait(), ctx.Err()); err != nil {
		return err
	}
	slices.Sort(lags)
	busy := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	fmt.Printf("backup: %.2f s behind at the median, and %.2f s at most; it took %.2f cores\n", lags[len(lags)/2].Seconds(), lags[len(lags)-1].Seconds(), busy.Seconds()/time.Since(began).Seconds())
	return nil
}
