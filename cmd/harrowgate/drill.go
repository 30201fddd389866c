package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/lab/drill"
	"corvale.example/harrowgate/internal/lab/drill/report"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/scenarios"
)

func init() { register(newDrillCommand) }

func newDrillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drill [SCENARIO]",
		Short: "Run a fleet and its faults against a cluster, and audit the result",
		Long: `Starts a cluster of its own, runs a scenario's gateways, consumers and faults against it,
and checks every write against what the replicas and consumers hold. It fails on any violation,
and if any write was rejected, unknown or still pending at the end.

SCENARIO is a TOML file, or one that is built in: ` + strings.Join(scenarios.Names(), ", ") + `.
The scenario "drawn" is made up from --seed: fleets, surges and slow or absent replicas.`,
		Example: `  harrowgate drill
  harrowgate drill pipeline --scale 0.1 --html pipeline.html
  harrowgate drill my-fleet.toml --dir demo --report report.json
  harrowgate drill ten-million --warm --scale 0.02
  harrowgate drill drawn --seed 17 --scale 0.05`,
		Args: cobra.MaximumNArgs(1),
	}
	plan, outputs := addPlanFlags(cmd), addReportFlags(cmd)
	var options drill.Options
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "use the running cluster of this `folder` instead of a new one")
	addOutsideFaultsFlag(cmd, &options.OutsideFaults)
	flags.StringVar(&options.Records, "records", "", "keep the shards' and the observer's records in this `folder`")
	flags.IntVar(&options.Shards, "shards", 0, "processes that run gateways (default: as many as the fleet needs)")
	flags.IntVar(&options.Edges, "edges", 0, "edges of a new cluster (default: as many as the fleet needs)")
	flags.IntVar(&options.Replicas, "replicas", 0, "replicas in each group of a new cluster: 5 or 3 (default 5, unless the scenario says)")
	flags.IntVar(&options.ReplicationGroups, "groups", 1, "replication groups of a new cluster; an event on replicas happens in each")
	flags.DurationVar(&options.Lease, "lease", 0, "session lease of a new cluster (default 30s)")
	flags.IntVar(&options.Receipts, "receipts", 0, "receipts of a new cluster (default: those of init, times --scale)")
	flags.IntVar(&options.Topics, "topics", 0, "most topics of a new cluster (default: those of init, times --scale)")
	show := flags.Bool("show", false, "print the scenario's file, and do not run it")
	for _, name := range []string{"edges", "replicas", "groups", "lease", "receipts", "topics"} {
		cmd.MarkFlagsMutuallyExclusive("dir", name)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := plan(args)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("replicas") {
			options.Replicas = p.Replicas
		}
		switch {
		case *show:
			_, err := fmt.Fprint(cmd.OutOrStdout(), p.Text())
			return err
		case options.Shards < 0 || options.Edges < 0 || options.Receipts < 0 || options.Topics < 0:
			return errors.New("--shards, --edges, --receipts and --topics cannot be negative")
		case options.Replicas != 3 && options.Replicas != 5:
			return fmt.Errorf("--replicas is %d: a cluster has 5 or 3", options.Replicas)
		case options.OutsideFaults && options.Dir == "":
			return errors.New("--outside-faults needs --dir: the drill performs the faults on a cluster of its own")
		}
		if err := cmp.Or(placement.CheckGroupCount(options.ReplicationGroups), checkOutputs(outputs.json, outputs.html)); err != nil {
			return err
		}
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
		options.Progress, options.WarmFor = cmd.ErrOrStderr(), warmFor(cmd)
		result, err := drill.Run(cmd.Context(), p, options)
		if err != nil {
			return err
		}
		return outputs.write(cmd, result)
	}
	cmd.AddCommand(newDrillShardCommand(), newDrillObserveCommand(), newDrillWitnessCommand(), newDrillMergeCommand())
	return cmd
}

// addPlanFlags adds the overrides, and returns what reads the scenario that the arguments name.
func addPlanFlags(cmd *cobra.Command) func(args []string) (*drill.Plan, error) {
	var o scenario.Overrides
	flags := cmd.Flags()
	scale := flags.Float64("scale", 1, "multiply the number of gateways and slots by this, and a new cluster's receipts and topics")
	seed := flags.Uint64("seed", 0, "replace the scenario's seed")
	flags.IntVar(&o.TableCap, "table-cap", 0, "replace the scenario's number of slots, after scaling")
	flags.BoolVar(&o.IdealLinks, "ideal-links", false, "give every link no delay, loss or duplication")
	flags.BoolVar(&o.Warm, "warm", false, "start with gateways that hold tickets and have written before, and keep only those that are awake in memory")
	flags.Duration("warm-for", drill.DefaultWarmFor, "with --warm, the longest `time` that the writes before the run may take")
	return func(args []string) (*drill.Plan, error) {
		if warmFor(cmd) <= 0 {
			return nil, errors.New("--warm-for must be above 0")
		}
		if *scale <= 0 || flags.Changed("table-cap") && o.TableCap <= 0 {
			return nil, errors.New("--scale and --table-cap must be above 0")
		}
		if *scale != 1 {
			o.Scale = *scale
		}
		if flags.Changed("seed") {
			o.Seed = seed
		}
		return drill.NewPlan(append(args, scenarios.Default)[0], o)
	}
}

func warmFor(cmd *cobra.Command) time.Duration {
	limit, _ := cmd.Flags().GetDuration("warm-for") // addPlanFlags has defined it
	return limit
}

func addOutsideFaultsFlag(cmd *cobra.Command, value *bool) {
	cmd.Flags().BoolVar(value, "outside-faults", false, "you will perform the scenario's replica and edge actions yourself")
}

// checkOutputs finds a mistyped path before a long run rather than after it.
func checkOutputs(paths ...string) error {
	for _, path := range paths {
		if info, err := os.Stat(filepath.Dir(path)); err != nil || !info.IsDir() {
			return fmt.Errorf("cannot write %s: there is no folder %s", path, filepath.Dir(path))
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fmt.Errorf("cannot write %s: it is a folder", path)
		}
	}
	return nil
}

type reportFiles struct{ json, html string }

func addReportFlags(cmd *cobra.Command) *reportFiles {
	var files reportFiles
	cmd.Flags().StringVar(&files.json, "report", "", "write the report to this JSON `file`")
	cmd.Flags().StringVar(&files.html, "html", "", "write the report to this `file`, as one page with charts")
	return &files
}

// write prints the summary and saves the files. It fails unless the drill passed.
func (files *reportFiles) write(cmd *cobra.Command, r *report.Report) error {
	save := func(path string, encode func() ([]byte, error)) error {
		if path == "" {
			return nil
		}
		data, err := encode()
		if err != nil {
			return err
		}
		return os.WriteFile(path, data, 0o644)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), r.Summary())
	err = errors.Join(err, save(files.json, r.JSON), save(files.html, r.HTML))
	if len(r.Violations) > 0 {
		err = errors.Join(err, errors.New("the audit found violations"))
	} else if !r.Passed {
		err = errors.Join(err, errors.New("some writes were rejected, unknown or pending"))
	}
	return err
}
