// Harrowgate is a replicated, exactly-once message broker for large fleets of
// gateways. This one program runs its nodes, operates a cluster and drills it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/cli/consume"
	"corvale.example/harrowgate/internal/cli/credentials"
	"corvale.example/harrowgate/internal/cli/fleet"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/cli/recovery"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/replicaserver"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// exitDiverged tells a supervisor not to start the replica again on the same data.
const exitDiverged = 3

var commands []func() *cobra.Command

// register adds a top-level command of this package. Each one's file calls it from init.
func register(newCommand func() *cobra.Command) { commands = append(commands, newCommand) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "harrowgate",
		Short: "A replicated, exactly-once message broker for large fleets of gateways",
		Example: `  harrowgate drill                  # start a cluster, break it, and audit it
  harrowgate up --dir demo          # run a cluster on this machine
  harrowgate status --dir demo`,
		Version:       telemetry.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: refuseEmptyFlags,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nSee: %s --help", err, cmd.CommandPath())
	})
	for _, newCommand := range commands {
		root.AddCommand(newCommand())
	}
	root.AddCommand(slices.Concat(
		clusterstatus.Commands(), consume.Commands(), credentials.Commands(), fleet.Commands(), placement.Commands(), recovery.Commands(),
	)...)
	guardListFlags(root)
	return root
}

// refuseEmptyFlags keeps a script's unset variable from choosing a flag's default.
// An empty --keep would revoke every certificate, and an empty --credential would
// have the authority issue one for every topic.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		empty := flag.Value.String() == ""
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			empty = len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
		}
		if empty {
			err = errors.Join(err, fmt.Errorf("--%s is empty, or has an empty item; give it a value, or leave it out", flag.Name))
		}
	})
	return err
}

func main() {
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	root.SetErr(standardError())
	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "harrowgate:", err)
	}
	if queue, ok := root.ErrOrStderr().(*telemetry.LogQueue); ok {
		queue.Flush()
	}
	switch {
	case errors.Is(err, vsr.ErrDiverged), errors.Is(err, replicaserver.ErrClusterReplaced), errors.Is(err, moving.ErrCalledOff):
		os.Exit(exitDiverged)
	case err != nil:
		os.Exit(1)
	}
}

// standardError returns standard error under another descriptor. Go ends a program that writes to
// descriptor 2 after its reader has gone, and no command's work should depend on that reader.
func standardError() io.Writer {
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return os.Stderr
	}
	return os.NewFile(uintptr(fd), os.Stderr.Name())
}
