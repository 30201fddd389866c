// Harrowgate is a replicated, exactly-once message broker for large fleets of
// gateways. This one program runs its nodes, operates a cluster and drills it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// exitDiverged tells a supervisor not to start the replica again on the same data.
const exitDiverged = 3

var commands []func() *cobra.Command

// register adds a top-level command. Each command's file calls it from init.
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
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nSee: %s --help", err, cmd.CommandPath())
	})
	for _, newCommand := range commands {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "harrowgate:", err)
		if errors.Is(err, vsr.ErrDiverged) {
			os.Exit(exitDiverged)
		}
		os.Exit(1)
	}
}
