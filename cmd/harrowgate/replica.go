package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/standby"
	"corvale.example/harrowgate/internal/replica/replicaserver"
	"corvale.example/harrowgate/internal/replica/spareserver"
)

// replicaSteps are the processors that a replica uses while those keep up. On a single one, writes wait behind its applying
// and its index, so that is only for a backup with time to spare, or a primary that is nearly idle: see journal/replicas-time.md.
var replicaSteps = []procs.Step{{Count: 1, Weight: 2, HurriedWeight: 16}, {Count: 3, Weight: 1, HurriedWeight: 1}}

func init() {
	register(func() *cobra.Command {
		return newReplicaCommandWith(func(config.Replica, *replicaserver.Options) error { return nil })
	})
}

// newReplicaCommandWith lets adjust change the server's options before it starts.
func newReplicaCommandWith(adjust func(config.Replica, *replicaserver.Options) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replica --dir D",
		Short: "Run a replica",
		Long: `Run a replica until SIGINT or SIGTERM. A primary hands over before it stops.

A replica that starts does not trust its disk to be current: it rejoins through
the others, or with all of them if no majority kept running.

Given a spare's folder, it waits until a group rebuilds a replica there: see "heal".`,
		Example: "  harrowgate replica --dir /var/lib/harrowgate/replica-0",
	}
	return cli.AsNode(cmd, func(dir string, log *slog.Logger) error {
		follow := sync.OnceFunc(func() { go procs.Follow(cmd.Context(), replicaSteps...) })
		run := func(ctx context.Context, replica config.Replica, options replicaserver.Options) error {
			options.Logger = cli.NodeLogger(log, replica.Credential)
			if err := adjust(replica, &options); err != nil {
				return err
			}
			follow()
			return adviseOnDisk(replicaserver.Run(ctx, replica, options))
		}
		if config.IsSpare(dir) {
			return spareserver.Run(cmd.Context(), dir, log, run)
		}
		replica, err := config.LoadReplica(dir)
		if err == nil {
			err = replica.Made.SetStandbyAside(dir)
		}
		if err == nil && standby.Waits(dir) {
			if err = standby.WaitAsReplica(cmd.Context(), replica, cli.NodeLogger(log, replica.Credential)); err != nil || standby.Waits(dir) {
				return err
			}
			replica, err = config.LoadReplica(dir)
		}
		if err != nil {
			return err
		}
		return run(cmd.Context(), replica, replicaserver.Options{})
	})
}

func adviseOnDisk(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w. If this goes on and the file is not in data/, treat the machine as gone. "+
			"If it is in data/, move data/ aside and start with an empty one, which the other replicas fill; see \"Dead disk or machine\" in the manual", err)
	}
	return err
}
