// Promisecheck checks Harrowgate's promises from outside. It records what clients
// send and get back while nodes fail, and then checks the record. See docs/internals/promises.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/load"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
	"corvale.example/harrowgate/internal/lab/promisecheck/verify"
	"corvale.example/harrowgate/internal/ops/config"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// options are the flags of a recording.
type options struct {
	load.Options
	split  bool
	binary string
	dir    string // of a running cluster; otherwise one is started, with the following
	faults []string
	groups int
	slots  int
	lease  time.Duration
}

func command() *cobra.Command {
	var o options
	var skew time.Duration
	root := &cobra.Command{
		Use:          "promisecheck",
		Short:        "Start a cluster, break it under load, and check every promise",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.inScratch(cmd, func() error {
				if err := o.recordLocal(cmd.Context()); err != nil {
					return err
				}
				return checkFile(cmd.OutOrStdout(), o.Out)
			})
		},
	}
	record := &cobra.Command{
		Use:   "record --dir DIR --out FILE",
		Short: "Record load on a running cluster, whose faults are up to you",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.inScratch(cmd, func() error {
				cluster, err := rig.Open(o.binary, o.dir)
				if err != nil {
					return err
				}
				o.Skew = skew
				return load.Record(cmd.Context(), cluster, o.Options)
			})
		},
	}
	for _, cmd := range []*cobra.Command{root, record} {
		flags := cmd.Flags()
		flags.StringVar(&o.binary, "harrowgate", "", "the harrowgate command (default: built from this module)")
		flags.StringVar(&o.Out, "out", "", "the file for the record")
		flags.Uint64Var(&o.Seed, "seed", 1, "the seed of the clients' and the faults' choices")
		flags.IntVar(&o.Gateways, "gateways", 60, "how many gateways")
		flags.DurationVar(&o.Duration, "duration", time.Minute, "how long the load lasts, at least")
		flags.DurationVar(&o.Settle, "settle", 2*time.Minute, "how long to wait afterwards for writes, and for each replica")
	}
	root.Flags().StringSliceVar(&o.faults, "faults", rig.FaultNames(), "the faults, each applied at least once")
	root.Flags().IntVar(&o.groups, "groups", 1, "replication groups, of which the last has the load and the faults")
	root.Flags().BoolVar(&o.split, "split", false, "first have a split give every gateway to a new group, which then has the faults")
	root.MarkFlagsMutuallyExclusive("groups", "split")
	root.Flags().IntVar(&o.slots, "sessions", 16, "slots in the session table")
	root.Flags().DurationVar(&o.lease, "lease", time.Second, "the lease")
	record.Flags().StringVar(&o.dir, "dir", "", "the cluster's folder, with its authority")
	record.Flags().DurationVar(&skew, "skew", time.Second, "how far the cluster's clock may be from this machine's")
	cobra.CheckErr(errors.Join(record.MarkFlagRequired("dir"), record.MarkFlagRequired("out")))
	root.AddCommand(record, &cobra.Command{
		Use:   "check FILE",
		Short: "Check a record, and fail if a promise was broken",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return checkFile(cmd.OutOrStdout(), args[0]) },
	})
	return root
}

// inScratch runs f with a binary and a scratch folder, which is kept if f fails.
func (o *options) inScratch(cmd *cobra.Command, f func() error) (err error) {
	if o.Gateways < 5 {
		return errors.New("--gateways must be at least 5, one of each kind")
	}
	if o.split && !cmd.Flags().Changed("faults") {
		o.faults = slices.DeleteFunc(o.faults, rig.NeedsRelays)
	} else if o.split && slices.ContainsFunc(o.faults, rig.NeedsRelays) {
		return errors.New("no edge can be cut off from the group that --split makes")
	}
	known := append(rig.FaultNames(), rig.TooMuch)
	if len(o.faults) == 0 || slices.ContainsFunc(o.faults, func(name string) bool { return !slices.Contains(known, name) }) {
		return fmt.Errorf("--faults must be some of %v", known)
	}
	if o.Scratch, err = os.MkdirTemp("", "promisecheck"); err != nil {
		return err
	}
	if o.Out == "" {
		o.Out = filepath.Join(o.Scratch, "record.jsonl.gz")
	}
	if o.binary == "" {
		o.binary, err = rig.Build(cmd.Context(), o.Scratch)
	}
	if err == nil {
		err = f()
	}
	if err != nil {
		return fmt.Errorf("%w\nThe run's files are in %s", err, o.Scratch)
	}
	return os.RemoveAll(o.Scratch)
}

func (o *options) recordLocal(ctx context.Context) error {
	// The budget is small so that replicas take checkpoints, and yet the log never fills it.
	budget := config.Size(128+o.Gateways*max(120, int(o.Duration.Seconds()))/40) << 20
	cluster, err := rig.Up(ctx, local.Options{
		Binary: o.binary, Dir: filepath.Join(o.Scratch, "cluster"), Groups: o.groups, Sessions: o.slots, Lease: o.lease, DiskBudget: budget, Seed: o.Seed,
	})
	if err != nil {
		return err
	}
	o.Rebuild = cluster.Rebuild
	if o.split {
		powerCutAfter := time.Duration(rand.New(rand.NewPCG(o.Seed, 2<<32)).Int64N(int64(time.Second)))
		o.Split = func(ctx context.Context, clients rig.Load) error { return cluster.Split(ctx, clients, powerCutAfter) }
	}
	o.Faults = func(log *history.Writer, clients rig.Load) {
		breaker := rig.Breaker{Local: cluster, Log: log, Load: clients, Random: rand.New(rand.NewPCG(o.Seed, 1<<32))}
		breaker.Run(ctx, o.faults, o.Duration)
	}
	return errors.Join(load.Record(ctx, cluster.Cluster, o.Options), cluster.Stop())
}

func readFile(path string) (*history.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	h, err := history.Read(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}

func checkFile(out io.Writer, path string) error {
	h, err := readFile(path)
	if err != nil {
		return err
	}
	report := verify.Check(h)
	report.Print(out)
	if len(report.Violations) > 0 {
		return fmt.Errorf("%d rules were broken, with seed %d", len(report.Violations), h.Header.Seed)
	}
	return nil
}
