package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/lab/drill"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/drill/report"
	"corvale.example/harrowgate/internal/ops/config"
)

// warmGCPercent is low because most of a warm shard's heap is its sleeping gateways, which cost the collector nothing.
const warmGCPercent = 60

// drillPart runs a shard, a witness or the observer, given the text of the start time.
type drillPart func(p *drill.Plan, cluster config.Cluster, start string) (*record.Record, error)

// asDrillPart gives cmd the flags that all parts share, and has it save the part's record.
func asDrillPart(cmd *cobra.Command, part drillPart) *cobra.Command {
	plan := addPlanFlags(cmd)
	dir := cmd.Flags().String("dir", "", "the running cluster's `folder`, with its authority")
	start := cmd.Flags().String("start", "", "the run's start `time`, in Unix seconds or RFC 3339")
	out := cmd.Flags().String("out", "", "write the record to this `file`, named like NAME"+record.Extension)
	profile := cmd.Flags().String("cpu-profile", "", "write a Go profile of this part's processor time to this `file`")
	for _, name := range []string{"dir", "start", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		p, err := plan(args)
		if err != nil {
			return err
		}
		if err := checkOutputs(*out); err != nil {
			return err
		}
		cluster, err := config.LoadCluster(*dir)
		if err != nil {
			return err
		}
		if *profile != "" {
			file, err := os.Create(*profile)
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }() // a lost profile does not fail the drill
			if err := pprof.StartCPUProfile(file); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		r, err := part(p, cluster, *start)
		if err != nil {
			return err
		}
		return r.Save(*out)
	}
	return cmd
}

func newDrillShardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "shard SCENARIO",
		Short:   "Run one share of a drill's gateways against a running cluster",
		Example: "  harrowgate drill shard steady --dir prod --shard 3/20 --start 1900000000 --out shard-3" + record.Extension,
	}
	which := cmd.Flags().String("shard", "0/1", "run shard `I/M`: those gateways whose number is I modulo M")
	return asDrillPart(cmd, func(p *drill.Plan, cluster config.Cluster, start string) (*record.Record, error) {
		i, m, _ := strings.Cut(*which, "/")
		index, indexErr := strconv.Atoi(i)
		of, ofErr := strconv.Atoi(m)
		if indexErr != nil || ofErr != nil || index < 0 || index >= of {
			return nil, fmt.Errorf("--shard %q is not I/M with I from 0 to M-1", *which)
		}
		heap.PreferHugePages()
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		if p.Warm {
			debug.SetGCPercent(warmGCPercent)
		}
		warmBy := time.Now().Add(warmFor(cmd))
		if start == drill.FromParent {
			return drill.Shard(ctx, p, cluster, index, of, warmBy, func() (time.Time, error) {
				return drill.AskParent(cmd.InOrStdin(), cmd.OutOrStdout(), cancel)
			})
		}
		at, err := drill.ParseStart(start)
		if err != nil {
			return nil, err
		}
		if at.Before(warmBy) {
			warmBy = at
		}
		return drill.Shard(ctx, p, cluster, index, of, warmBy, func() (time.Time, error) { return at, nil })
	})
}

func newDrillObserveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "observe SCENARIO",
		Short:   "Read every replica and run the consumers, while shards run the gateways",
		Example: "  harrowgate drill observe steady --dir prod --start 1900000000 --out observer" + record.Extension,
	}
	witnesses := cmd.Flags().Bool("witnesses", false, `read the log once, and leave each replica to a "drill witness"`)
	group := cmd.Flags().Int("group", drill.AllGroups, "watch only this replication `group`, and leave each other to an observer of its own")
	cmd.Flags().Lookup("group").DefValue = "0"
	var outsideFaults bool
	addOutsideFaultsFlag(cmd, &outsideFaults)
	return asDrillPart(cmd, func(p *drill.Plan, cluster config.Cluster, start string) (*record.Record, error) {
		at, err := drill.ParseStart(start)
		if err != nil {
			return nil, err
		}
		return drill.Observe(cmd.Context(), p, cluster, *group, at, outsideFaults, *witnesses, cmd.ErrOrStderr())
	})
}

func newDrillWitnessCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "witness SCENARIO",
		Short:   `Read one replica, for an observer that was given --witnesses`,
		Example: "  harrowgate drill witness steady --dir prod --replica 2 --start 1900000000 --out witness-2" + record.Extension,
	}
	replica := cmd.Flags().String("replica", "", "the `index` of the replica to read, such as 2, or 1-2 in one of several groups")
	cobra.CheckErr(cmd.MarkFlagRequired("replica"))
	return asDrillPart(cmd, func(p *drill.Plan, cluster config.Cluster, start string) (*record.Record, error) {
		at, err := drill.ParseStart(start)
		if err != nil {
			return nil, err
		}
		place, err := (&cli.Operator{Cluster: cluster}).ReplicaPlace(*replica)
		if err != nil {
			return nil, err
		}
		return drill.Witness(cmd.Context(), p, cluster, place, at, cmd.ErrOrStderr())
	})
}

func newDrillMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge FILE|FOLDER...",
		Short:   "Audit a drill from the records of its shards, its observer and any witnesses",
		Long:    "Audits a drill from its records alone. Folders are searched for *" + record.Extension + ".",
		Example: `  harrowgate drill merge records --fault "70-100:power cut to the primary" --html run.html`,
		Args:    cobra.MinimumNArgs(1),
	}
	outputs := addReportFlags(cmd)
	faults := cmd.Flags().StringArray("fault", nil, "a fault applied from outside, as `AT[-UNTIL]:TEXT` in seconds from the start; may be repeated")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		records, err := record.LoadAll(args)
		if err != nil {
			return err
		}
		set, err := record.Gather(records)
		if err != nil {
			return err
		}
		for _, text := range *faults {
			fault, err := record.ParseFault(text)
			if err != nil {
				return err
			}
			set.AddFault(fault)
		}
		return outputs.write(cmd, report.New(set))
	}
	return cmd
}
