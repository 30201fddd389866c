package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/auditing"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
)

const dirVariable = "HARROWGATE_DIR"

// An operator is what a command has to work with on the operator's machine.
type operator struct {
	*output
	cluster config.Cluster
	groups  admin.Groups  // nil for a command that asks no node
	client  *admin.Client // of the group that is being worked on; at first, the first
	timeout time.Duration

	filed  config.Cluster // as cluster.toml had it, without what the nodes have told since
	locked bool           // this command has the folder's lock

	contact issuing.Contact // with the cluster, as the command began
	record  auditing.Entry  // of this command
}

type operation func(ctx context.Context, op *operator, args []string) error

func addDirFlag(cmd *cobra.Command, dir *string, usage string) {
	cmd.Flags().StringVar(dir, "dir", os.Getenv(dirVariable), usage+" (default $"+dirVariable+")")
	cmd.Flags().Lookup("dir").DefValue = ""
}

const changesFolder = "changes-folder"

// alone marks a command that changes the cluster's folder. Such commands run one at a time.
func alone(cmd *cobra.Command) *cobra.Command {
	cmd.Annotations = map[string]string{changesFolder: ""}
	return cmd
}

// onFolder completes a command that works on the cluster's folder.
func onFolder(cmd *cobra.Command, run operation) *cobra.Command {
	op := &operator{output: newOutput(cmd)}
	dir := new(string)
	addDirFlag(cmd, dir, "the cluster's `folder`")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *dir == "" {
			return errors.New("give the cluster's folder with --dir, or set " + dirVariable)
		}
		if op.cluster, err = config.LoadCluster(*dir); err != nil {
			return err
		}
		if _, changes := cmd.Annotations[changesFolder]; changes {
			lock, err := op.cluster.Lock(cmd.Context(), func() {
				fmt.Fprintf(cmd.ErrOrStderr(), "harrowgate: waiting for another command that is changing %s\n", *dir)
			})
			if err != nil {
				return err
			}
			defer lock.Close()
			op.locked = true
		}
		op.filed = op.cluster
		if op.cluster.HasForks() {
			op.findReplicas(cmd.Context())
		}
		return audited(cmd, run)(cmd.Context(), op, args)
	}
	return cmd
}

// findReplicas learns what other operators have moved, resized or split. A command that
// changes the folder waits longer for that, since it would otherwise write old addresses there.
func (op *operator) findReplicas(ctx context.Context) {
	admin.AwaitNames(ctx, op.cluster)
	if op.locked {
		op.cluster = admin.ServingWithin(ctx, op.cluster, admin.DefaultTimeout)
	} else {
		op.cluster = admin.Serving(ctx, op.cluster)
	}
}

// onCluster completes a command that talks to the running cluster.
func onCluster(cmd *cobra.Command, run operation) *cobra.Command {
	return onClusterInSteps(cmd, func(ctx context.Context, op *operator, args []string) error {
		ctx, cancel := context.WithTimeout(ctx, op.timeout)
		defer cancel()
		return run(ctx, op, args)
	})
}

// onClusterInSteps is onCluster for work of any length, which bounds each of its
// steps by the operator's timeout.
func onClusterInSteps(cmd *cobra.Command, run operation) *cobra.Command {
	timeout := config.Duration{Duration: 10 * time.Second}
	cmd.Flags().Var(&timeout, "timeout", "how long to wait for the cluster")
	return onFolder(cmd, func(ctx context.Context, op *operator, args []string) error {
		if !op.cluster.HasForks() { // another operator may have resized or split it
			op.findReplicas(ctx)
		}
		if op.locked {
			if err := op.checkAuthority(ctx); err != nil {
				return err
			}
		}
		if err := op.connect(timeout.Duration); err != nil {
			return err
		}
		defer op.groups.Close()
		err := run(ctx, op, args)
		op.warnOfHolds(cmd.ErrOrStderr())
		return err
	})
}

// connect gives the operator its clients, which the caller closes.
func (op *operator) connect(timeout time.Duration) (err error) {
	op.timeout = timeout
	op.groups, err = admin.OpenGroups(op.cluster)
	if err == nil {
		op.client = op.groups[0]
	}
	return err
}

// commandGroup makes a command that only holds others, and fails if none is named.
func commandGroup(use, short string, members ...*cobra.Command) *cobra.Command {
	var names, examples []string
	for _, member := range members {
		first, _, _ := strings.Cut(member.Example, "\n")
		names, examples = append(names, member.Name()), append(examples, first)
	}
	cmd := &cobra.Command{
		Use:                use,
		Short:              short,
		Example:            strings.Join(examples, "\n"),
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		Args:               cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("%q needs one of: %s", cmd.CommandPath(), strings.Join(names, ", "))
		},
	}
	cmd.AddCommand(members...)
	return cmd
}

// oneArgument is cobra.ExactArgs(1) with an error that says what is missing.
func oneArgument(what string) cobra.PositionalArgs { return arguments(1, 1, what) }

// arguments is cobra.RangeArgs with an error that says what they are.
func arguments(least, most int, what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("%q takes %s, and was given %d arguments", cmd.CommandPath(), what, len(args))
		}
		return nil
	}
}
