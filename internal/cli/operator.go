package cli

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
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/revoking"
)

// AskTimeout is how long a command that can do without the cluster waits for it.
const AskTimeout = 3 * time.Second

// Revoker returns one that uses the operator's folder and connections.
func (op *Operator) Revoker() revoking.Revoker {
	return revoking.Revoker{Cluster: op.Cluster, Groups: op.Groups, Timeout: op.Timeout, Warn: op.Warn}
}

// LearnEdges has a command that only reads ask the edges that the cluster has now, which its folder may not list.
func (op *Operator) LearnEdges(ctx context.Context) {
	op.Cluster = edges.Known(op.Cluster, op.Groups.PeekDirectory(ctx))
	op.Groups.UseEdges(op.Cluster)
}

// DirVariable is the environment variable that gives --dir its default.
const DirVariable = "HARROWGATE_DIR"

// An Operator is what a command has to work with on the operator's machine.
type Operator struct {
	*Output
	Cluster config.Cluster
	Groups  admin.Groups  // nil for a command that asks no node
	Client  *admin.Client // of the group that is being worked on; at first, the first
	Timeout time.Duration

	Filed  config.Cluster // as cluster.toml had it, without what the nodes have told since
	Locked bool           // this command has the folder's lock

	Contact issuing.Contact // with the cluster, as the command began
	Record  auditing.Entry  // of this command
}

// Operation is the work of a command, once its operator is ready.
type Operation func(ctx context.Context, op *Operator, args []string) error

// AddDirFlag adds --dir.
func AddDirFlag(cmd *cobra.Command, dir *string, usage string) {
	cmd.Flags().StringVar(dir, "dir", os.Getenv(DirVariable), usage+" (default $"+DirVariable+")")
	cmd.Flags().Lookup("dir").DefValue = ""
}

// These annotate commands.
const (
	changesFolder  = "changes-folder"
	needsNoCluster = "needs-no-cluster"
)

// Alone marks a command that changes the cluster's folder. Such commands run one at a time.
func Alone(cmd *cobra.Command) *cobra.Command {
	cmd.Annotations = map[string]string{changesFolder: ""}
	return cmd
}

// OnFolder completes a command that works on the cluster's folder.
func OnFolder(cmd *cobra.Command, run Operation) *cobra.Command {
	op := &Operator{Output: NewOutput(cmd)}
	dir := new(string)
	AddDirFlag(cmd, dir, "the cluster's `folder`")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *dir == "" {
			return errors.New("give the cluster's folder with --dir, or set " + DirVariable)
		}
		if op.Cluster, err = config.LoadCluster(*dir); err != nil {
			return err
		}
		_, canBeOffline := cmd.Annotations[needsNoCluster]
		silent := canBeOffline && op.isClusterSilent(cmd.Context())
		asked := time.Now()
		if _, changes := cmd.Annotations[changesFolder]; changes {
			lock, err := folders.Lock(cmd.Context(), &op.Cluster, func() {
				fmt.Fprintf(cmd.ErrOrStderr(), "harrowgate: waiting for another command that is changing %s\n", *dir)
			})
			if err != nil {
				return err
			}
			defer lock.Close()
			op.Locked = true
		}
		op.Filed = op.Cluster
		if op.Contact.Offline = silent && time.Since(asked) < silenceLasts; (canBeOffline || op.Cluster.HasForks()) && !op.Contact.Offline {
			op.findReplicas(cmd.Context())
		}
		return audited(cmd, run)(cmd.Context(), op, args)
	}
	return cmd
}

// findReplicas learns what other operators have moved, resized or split. A command that
// changes the folder waits longer for that, since it would otherwise write old addresses there.
func (op *Operator) findReplicas(ctx context.Context) {
	admin.AwaitNames(ctx, op.Cluster)
	if op.Locked {
		op.Cluster = admin.ServingWithin(ctx, op.Cluster, admin.DefaultTimeout)
	} else {
		op.Cluster = admin.Serving(ctx, op.Cluster)
	}
}

// OnCluster completes a command that talks to the running cluster.
func OnCluster(cmd *cobra.Command, run Operation) *cobra.Command {
	return OnClusterInSteps(cmd, func(ctx context.Context, op *Operator, args []string) error {
		ctx, cancel := context.WithTimeout(ctx, op.Timeout)
		defer cancel()
		return run(ctx, op, args)
	})
}

// OnClusterInSteps is OnCluster for work of any length, which bounds each of its
// steps by the operator's timeout.
func OnClusterInSteps(cmd *cobra.Command, run Operation) *cobra.Command {
	timeout := config.Duration{Duration: 10 * time.Second}
	cmd.Flags().Var(&timeout, "timeout", "how long to wait for the cluster")
	return OnFolder(cmd, func(ctx context.Context, op *Operator, args []string) error {
		if !op.Cluster.HasForks() { // another operator may have resized or split it
			op.findReplicas(ctx)
		}
		if op.Locked {
			if err := op.CheckAuthority(ctx); err != nil {
				return err
			}
		}
		if err := op.Connect(timeout.Duration); err != nil {
			return err
		}
		defer op.Groups.Close()
		err := run(ctx, op, args)
		op.warnOfHolds(cmd.ErrOrStderr())
		return err
	})
}

// Connect gives the operator its clients, which the caller closes.
func (op *Operator) Connect(timeout time.Duration) (err error) {
	op.Timeout = timeout
	op.Groups, err = admin.OpenGroups(op.Cluster)
	if err == nil {
		op.Client = op.Groups[0]
	}
	return err
}

// CommandGroup makes a command that only holds others, and fails if none is named.
func CommandGroup(use, short string, members ...*cobra.Command) *cobra.Command {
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

// OneArgument is cobra.ExactArgs(1) with an error that says what is missing.
func OneArgument(what string) cobra.PositionalArgs { return Arguments(1, 1, what) }

// Arguments is cobra.RangeArgs with an error that says what they are.
func Arguments(least, most int, what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("%q takes %s, and was given %d arguments", cmd.CommandPath(), what, len(args))
		}
		return nil
	}
}
