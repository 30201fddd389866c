package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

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
	addLimitFlags(cmd, &limits)
	cmd.Flags().Var((*growableLimit)(&limits.Receipts), "receipts", "credentials whose ended sessions are remembered")
	cmd.Flags().Var((*growableLimit)(&limits.Topics), "topics", "most topics")
	cmd.Flags().Lookup("lease").DefValue = "0"
	return onCluster(cmd, func(ctx context.Context, op *operator, _ []string) error {
		all, err := op.configure(ctx, admin.Configure{
			Sessions: ifGiven(cmd, "sessions", limits.Sessions),
			LeaseMS:  ifGiven(cmd, "lease", limits.Lease.Milliseconds()),
			Receipts: ifGiven(cmd, "receipts", limits.Receipts),
			Topics:   ifGiven(cmd, "topics", limits.Topics),
		})
		if err != nil {
			return err
		}
		s := all[0]
		for _, other := range all {
			s.Sessions, s.Receipts, s.Topics = max(s.Sessions, other.Sessions), max(s.Receipts, other.Receipts), max(s.Topics, other.Topics)
			s.Limits.Receipts, s.Limits.Topics = max(s.Limits.Receipts, other.Limits.Receipts), max(s.Limits.Topics, other.Limits.Topics)
		}
		return errors.Join(checkAlike(all), op.print(s.Limits, func(w io.Writer) {
			tableRow(w, "LIMIT", "VALUE", "IN USE", "GROWS")
			grows := map[bool]string{true: "yes", false: "no"}
			tableRow(w, "sessions", s.Limits.Sessions, s.Sessions, "no")
			tableRow(w, "receipts", s.Limits.Receipts, s.Receipts, grows[s.Capacity.Table(capacity.Receipts).Automatic])
			tableRow(w, "topics", s.Limits.Topics, s.Topics, grows[s.Capacity.Table(capacity.Topics).Automatic])
			for t := capacity.Tags; t < capacity.Tables && s.Capacity != nil; t++ {
				fullest := slices.MaxFunc(all, func(a, b admin.Status) int { return a.Capacity.Table(t).Used - b.Capacity.Table(t).Used })
				table := fullest.Capacity.Table(t)
				tableRow(w, t, table.Limit, table.Used, grows[table.Automatic])
			}
			tableRow(w, "lease", fromMillis(s.Limits.LeaseMS))
			if op.severalGroups() {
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
In a cluster of several groups, the size is that of each.

--keep-at-least keeps records for so long though they have been read. If those fill
the disk, new writes wait. The two limits count before it.`,
		Example: `  harrowgate retention --dir grid
  harrowgate retention --dir grid --max-age 7d --max-size 300GiB
  harrowgate retention --dir grid --max-age 0 --max-size 0    # never drop an unread record`,
		Args: cobra.NoArgs,
	}
	var age, least config.Duration
	var size sizeWithUnit
	cmd.Flags().Var(&age, "max-age", "drop records older than this, counting only time that the cluster ran; 0 for no limit")
	cmd.Flags().Var(&size, "max-size", "drop the oldest records beyond this size, with its unit; 0 for no limit")
	cmd.Flags().Var(&least, "keep-at-least", "keep records this long even after they have been read; 0 for no such time")
	cmd.Flags().Lookup("keep-at-least").DefValue = "0"
	cmd.Flags().Lookup("max-age").DefValue, cmd.Flags().Lookup("max-size").DefValue = "0", "0"
	return onCluster(cmd, func(ctx context.Context, op *operator, _ []string) error {
		if age.Duration > 0 && age.Duration < time.Millisecond {
			return fmt.Errorf("--max-age is %v; the least is 1ms, and 0 means no limit", age)
		}
		all, err := op.configure(ctx, admin.Configure{
			MinAgeMS: ifGiven(cmd, "keep-at-least", least.Milliseconds()),
			MaxAgeMS: ifGiven(cmd, "max-age", age.Milliseconds()),
			MaxBytes: ifGiven(cmd, "max-size", int64(size.Size)),
		})
		if err != nil {
			return err
		}
		return errors.Join(checkAlike(all), op.print(all[0].Retention, func(w io.Writer) {
			fmt.Fprintf(w, "Retention: %s.\n", describeRetention(all[0].Retention))
			for group, s := range all {
				if op.severalGroups() {
					fmt.Fprintf(w, "Group %d's log: %s.\n", group, describeLog(s.Log))
				} else {
					fmt.Fprintf(w, "Log: %s.\n", describeLog(s.Log))
				}
			}
		}))
	})
}

// A sizeWithUnit refuses a bare number, since "300" taken for bytes would drop the whole log.
type sizeWithUnit struct{ config.Size }

func (s *sizeWithUnit) Set(text string) error {
	if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && number > 0 {
		return fmt.Errorf("a size needs a unit, as in %[1]sGiB or %[1]sMiB", text)
	}
	return s.Size.Set(text)
}

func ifGiven[T any](cmd *cobra.Command, flag string, value T) *T {
	if cmd.Flags().Changed(flag) {
		return &value
	}
	return nil
}

func fromMillis(ms int64) config.Duration {
	return config.Duration{Duration: time.Duration(ms) * time.Millisecond}
}

// configure commits a change in every group, unless it is empty, and returns their primaries'
// statuses after it.
func (op *operator) configure(ctx context.Context, change admin.Configure) ([]admin.Status, error) {
	if change != (admin.Configure{}) {
		if err := op.groups.Configure(ctx, change); err != nil {
			return nil, err
		}
	}
	return op.groups.Primaries(ctx)
}

// checkAlike finds a limit that a salvage has raised in one group, or a change from before format 5 that reached only some.
func checkAlike(primaries []admin.Status) error {
	for _, s := range primaries {
		switch {
		case s.FixedLimits() != primaries[0].FixedLimits():
			return errors.New(`the groups' limits differ; set them again with "harrowgate limits"`)
		case s.Retention != primaries[0].Retention:
			return retentionDiffers(primaries)
		}
	}
	return nil
}

// retentionDiffers says what each group has. A salvage may have raised one's size limit, so it never advises a smaller one.
func retentionDiffers(primaries []admin.Status) error {
	var each []string
	var sizes []int64
	for group, s := range primaries {
		each, sizes = append(each, fmt.Sprintf("group %d keeps records %s", group, describeRetention(s.Retention))), append(sizes, s.Retention.MaxBytes)
	}
	advice := `set it again with "harrowgate retention"`
	if least, most := slices.Min(sizes), config.Size(slices.Max(sizes)); least > 0 && config.Size(least) < most {
		advice += fmt.Sprintf(". A salvage raises its group's size limit, and lowering that drops unread records, so give --max-size %dMiB until they have been read", (most+config.MiB-1)/config.MiB)
	}
	return fmt.Errorf("the groups' retention differs (%s); %s", strings.Join(each, "; "), advice)
}

func describeRetention(r admin.Retention) string {
	age, size := fromMillis(r.MaxAgeMS).String(), config.Size(r.MaxBytes).Rounded()
	until := "until read"
	if r.MinAgeMS > 0 {
		until = "for at least " + fromMillis(r.MinAgeMS).String() + " and until read"
	}
	switch {
	case r.MaxAgeMS > 0 && r.MaxBytes > 0:
		return until + ", but at most " + age + " and " + size
	case r.MaxAgeMS > 0:
		return until + ", but at most " + age
	case r.MaxBytes > 0:
		return until + ", but at most " + size
	default:
		return until + ", with no age or size limit"
	}
}

func describeKept(log admin.Log) string {
	text := fmt.Sprintf("%d unread records from below the floor, %s of %s",
		log.KeptRecords, config.Size(log.KeptBytes).Rounded(), config.Size(log.KeptLimit).Rounded())
	if log.KeptFull {
		text += "; the next do not fit, so the log grows until they are read"
	}
	return text
}

func describeLog(log admin.Log) string {
	text := config.Size(log.Bytes).Rounded() + " of " + config.Size(log.Budget).Rounded()
	if log.OfFileSystem && !log.Full {
		text += ", of which the file system has room for " + config.Size(log.Capacity).Rounded()
	}
	if log.Full {
		text += ", FULL: " + describeRefused(log)
	}
	switch log.FullBecause {
	case admin.FullOfCheckpoints:
		text += "; checkpoints of the sessions, receipts and topics take " + config.Size(log.CheckpointBytes).Rounded() +
			", so raise the disk budget to " + config.Size(2*log.CheckpointBytes).Rounded() + " or more"
	case admin.FullFileSystem:
		text += "; the file system has only " + config.Size(log.FreeBytes).Rounded() + " free"
	case admin.FullElsewhere:
		text += "; the disks of other replicas are full"
	}
	switch {
	case log.PinnedByConsumer != "":
		text += "; pinned by consumer " + quote(log.PinnedByConsumer)
	case log.PinnedByFollowed != "":
		text += "; pinned by prefix " + quote(log.PinnedByFollowed) + ", which a gateway was issued to follow and has no position on" +
			" (if it never will, revoke it or issue it with --no-follow)"
	case log.PinnedByTopic != "":
		text += "; pinned by topic " + quote(log.PinnedByTopic) + ", which no named consumer covers"
	}
	return text
}

// describeRefused says whose writes a full disk refuses, and who holds most of it.
func describeRefused(log admin.Log) string {
	const mostNamed = 3
	text := "new writes are told to retry later"
	switch log.Refused {
	case admin.RefusedHolders:
		text = "new writes of its largest holders are told to retry later"
	case admin.RefusedOrdinary:
		text += ", except priority ones"
	}
	for _, h := range log.Holders[:min(len(log.Holders), mostNamed)] {
		text += "; credential " + quote(h.Name) + " holds about " + config.Size(h.Bytes).Rounded()
	}
	if more := len(log.Holders) - mostNamed; more > 0 {
		text += fmt.Sprintf("; --json names %d more", more)
	}
	return text
}
