package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/capacity"
)

func init() {
	register(newLimitsCommand)
	register(newRetentionCommand)
}

func newLimitsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limits",
		Short: "Show or change the session cap, the lease and the other limits",
		Long: `Show or change the limits. A change is committed, so it holds on every replica and across restarts.

All but the sessions and the lease grow with the fleet, as far as the smallest replica's
memory allows. A limit that you set stays as it is, until you set it to "auto".`,
		Example: "  harrowgate limits --dir grid\n  harrowgate limits --dir grid --sessions 400000 --lease 1m",
		Args:    cobra.NoArgs,
	}
	var limits config.Limits
	placement.AddLimitFlags(cmd, &limits)
	cmd.Flags().Var((*placement.GrowableLimit)(&limits.Receipts), "receipts", "credentials whose ended sessions are remembered")
	cmd.Flags().Var((*placement.GrowableLimit)(&limits.Topics), "topics", "most topics")
	cmd.Flags().Lookup("lease").DefValue = "0"
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		all, err := configure(ctx, op, admin.Configure{
			Sessions: cli.IfGiven(cmd, "sessions", limits.Sessions),
			LeaseMS:  cli.IfGiven(cmd, "lease", limits.Lease.Milliseconds()),
			Receipts: cli.IfGiven(cmd, "receipts", limits.Receipts),
			Topics:   cli.IfGiven(cmd, "topics", limits.Topics),
		})
		if err != nil {
			return err
		}
		s := all[0]
		for _, other := range all {
			s.Sessions, s.Receipts, s.Topics = max(s.Sessions, other.Sessions), max(s.Receipts, other.Receipts), max(s.Topics, other.Topics)
			s.Limits.Receipts, s.Limits.Topics = max(s.Limits.Receipts, other.Limits.Receipts), max(s.Limits.Topics, other.Limits.Topics)
		}
		return errors.Join(clusterstatus.CheckAlike(all), op.Print(s.Limits, func(w io.Writer) {
			cli.TableRow(w, "LIMIT", "VALUE", "IN USE", "GROWS")
			grows := map[bool]string{true: "yes", false: "no"}
			cli.TableRow(w, "sessions", s.Limits.Sessions, s.Sessions, "no")
			cli.TableRow(w, "receipts", s.Limits.Receipts, s.Receipts, grows[s.Capacity.Table(capacity.Receipts).Automatic])
			cli.TableRow(w, "topics", s.Limits.Topics, s.Topics, grows[s.Capacity.Table(capacity.Topics).Automatic])
			for t := capacity.Tags; t < capacity.Tables && s.Capacity != nil; t++ {
				fullest := slices.MaxFunc(all, func(a, b admin.Status) int { return a.Capacity.Table(t).Used - b.Capacity.Table(t).Used })
				table := fullest.Capacity.Table(t)
				cli.TableRow(w, t, table.Limit, table.Used, grows[table.Automatic])
			}
			cli.TableRow(w, "lease", cli.FromMillis(s.Limits.LeaseMS))
			if op.SeveralGroups() {
				fmt.Fprintln(w, "\nEach group has these limits, or less of one that grows. The use is that of the fullest.")
			}
		}))
	})
}

func newRetentionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retention",
		Short: "Show or set when unread records may be dropped",
		Long: `Show or set when unread records may be dropped.

With no limit, a record is kept until every named consumer that covers it has
read it, and for good if none covers it. Up to an eighth of the disk budget, such
records cost only their own bytes. More hold the log, and a full disk refuses new writes.
With a limit, older records are dropped even if nobody has read them.
In a cluster of several groups, the size is that of each. Without an archive, a size
that the disk budget has no room for is refused, with the largest that fits.

--keep-at-least keeps records for so long though they have been read. If those fill
the disk, new writes wait. The two limits count before it.

With --archive, old records that are unread or kept leave the replicas' disks, and
readers get them from the store that "backup --follow" fills. It then has their only
copy. Every replica must be able to read it: by the same path, or with S3 keys in its
environment. "--archive none" moves no more there.

--max-size counts archived records too, and drops them first. So a size that would drop
some at once is refused, and so is an archive beside a size that is within the disk
budget. --discard accepts that loss.`,
		Example: `  harrowgate retention --dir grid
  harrowgate retention --dir grid --max-age 7d --max-size 300GiB
  harrowgate retention --dir grid --archive 's3://backups/grid?endpoint=https://s3.example' --store-survives-a-site
  harrowgate retention --dir grid --max-age 0 --max-size 0    # never drop an unread record`,
		Args: cobra.NoArgs,
	}
	var age, least config.Duration
	var size sizeWithUnit
	cmd.Flags().Var(&age, "max-age", "drop records older than this, counting only time that the cluster ran; 0 for no limit")
	cmd.Flags().Var(&size, "max-size", "drop the oldest records beyond this size, with its unit; 0 for no limit")
	cmd.Flags().Var(&least, "keep-at-least", "keep records this long even after they have been read; 0 for no such time")
	archive := cmd.Flags().String("archive", "", "the `URL` of the following backup to which old records may move, or none")
	survives := cmd.Flags().Bool("store-survives-a-site", false, "with --archive, your word that its store outlives the loss of any one site")
	discard := cmd.Flags().Bool("discard", false, "accept a size that drops archived records at once, or leaves the archive no room")
	cmd.Flags().Lookup("keep-at-least").DefValue = "0"
	cmd.Flags().Lookup("max-age").DefValue, cmd.Flags().Lookup("max-size").DefValue = "0", "0"
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		if age.Duration > 0 && age.Duration < time.Millisecond {
			return fmt.Errorf("--max-age is %v; the least is 1ms, and 0 means no limit", age)
		}
		change := admin.Configure{
			MinAgeMS: cli.IfGiven(cmd, "keep-at-least", least.Milliseconds()),
			MaxAgeMS: cli.IfGiven(cmd, "max-age", age.Milliseconds()),
			MaxBytes: cli.IfGiven(cmd, "max-size", int64(size.Size)),
		}
		if cmd.Flags().Changed("archive") {
			if err := archiveChange(ctx, &change, op.Cluster, *archive, *survives); err != nil {
				return err
			}
		} else if *survives {
			return errors.New("--store-survives-a-site needs --archive")
		}
		if err := checkSizeLimit(ctx, op, change); err != nil {
			return err
		}
		if change.MaxBytes != nil || change.Archive != nil {
			switch losses, err := archiveLosses(ctx, op, change, *discard); {
			case err != nil:
				return err
			case losses != "" && !*discard:
				return fmt.Errorf("nothing was changed: %s. Give a size that the store should hold, or 0 for no limit, or accept the loss with --discard", losses)
			case losses != "":
				fmt.Fprintf(cmd.ErrOrStderr(), "harrowgate: %s.\n", losses)
			}
		}
		all, err := configure(ctx, op, change)
		if err != nil {
			return err
		}
		return errors.Join(clusterstatus.CheckAlike(all), op.Print(all[0].Retention, func(w io.Writer) {
			fmt.Fprintf(w, "Retention: %s.\n", clusterstatus.DescribeRetention(all[0].Retention))
			for group, s := range all {
				if op.SeveralGroups() {
					fmt.Fprintf(w, "Group %d's log: %s.\n", group, clusterstatus.DescribeLog(s.Log))
				} else {
					fmt.Fprintf(w, "Log: %s.\n", clusterstatus.DescribeLog(s.Log))
				}
			}
		}))
	})
}

// checkSizeLimit refuses a new size limit that could not keep writes going. It does not wait for a group without a primary.
// The limit that some group has already may be given again, as after a salvage has raised it.
func checkSizeLimit(ctx context.Context, op *cli.Operator, change admin.Configure) (refusal error) {
	if change.MaxBytes == nil {
		return nil
	}
	first, err := op.Groups[0].Primary(ctx)
	if err != nil {
		return err
	}
	least := int64(math.MaxInt64)
	for i, group := range op.Groups {
		primary := first
		if i > 0 {
			seen := group.Glance(ctx)
			if seen.Primary == nil {
				continue
			}
			primary = seen.Replicas[*seen.Primary].Status
		}
		if has := primary.Retention.MaxBytes; has > 0 && has <= *change.MaxBytes && *change.MaxBytes < has+int64(config.MiB) {
			return nil
		}
		if why := primary.UnfitLimit(change); why != "" && primary.Capacity.LargestLimit < least {
			least, refusal = primary.Capacity.LargestLimit, fmt.Errorf("nothing was changed: %s. Give that or less, raise disk_budget, or add --archive", why)
		}
	}
	return refusal
}

// archiveLosses says what a change of retention would cost each group's archive, or returns "". It waits for a
// group without a primary only if the cluster has an archive, and the operator has not accepted the loss.
func archiveLosses(ctx context.Context, op *cli.Operator, change admin.Configure, accepted bool) (string, error) {
	first, err := op.Groups[0].Primary(ctx)
	if err != nil {
		return "", err
	}
	losses, err := admin.AskGroups(op.Groups, func(group *admin.Client) (string, error) {
		if (accepted || first.Archive == nil) && group != op.Groups[0] && group.Glance(ctx).Primary == nil {
			return "", nil
		}
		primary, err := group.Primary(ctx)
		if err != nil {
			return "", err
		}
		why, err := group.ArchiveLoss(ctx, primary, change)
		if why != "" && op.SeveralGroups() {
			why = fmt.Sprintf("in group %d, %s", group.Group.Index, why)
		}
		return why, err
	})
	return strings.Join(slices.DeleteFunc(losses, func(why string) bool { return why == "" }), "; "), err
}

// A sizeWithUnit refuses a bare number, since "300" taken for bytes would drop the whole log.
type sizeWithUnit struct{ config.Size }

func (s *sizeWithUnit) Set(text string) error {
	if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && number > 0 {
		return fmt.Errorf("a size needs a unit, as in %[1]sGiB or %[1]sMiB", text)
	}
	return s.Size.Set(text)
}

// configure commits a change in every group, unless it is empty, and returns their primaries'
// statuses after it.
func configure(ctx context.Context, op *cli.Operator, change admin.Configure) ([]admin.Status, error) {
	if change != (admin.Configure{}) {
		if err := op.Groups.Configure(ctx, change); err != nil {
			return nil, err
		}
	}
	return op.Groups.Primaries(ctx)
}
