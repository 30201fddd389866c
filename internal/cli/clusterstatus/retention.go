package clusterstatus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// CheckAlike finds a limit that a salvage has raised in one group, or a change from before format 5 that reached only some.
func CheckAlike(primaries []admin.Status) error {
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
		each, sizes = append(each, fmt.Sprintf("group %d keeps records %s", group, DescribeRetention(s.Retention))), append(sizes, s.Retention.MaxBytes)
	}
	advice := `set it again with "harrowgate retention"`
	if least, most := slices.Min(sizes), config.Size(slices.Max(sizes)); least > 0 && config.Size(least) < most {
		advice += fmt.Sprintf(". A salvage raises its group's size limit, and lowering that drops unread records, so give --max-size %dMiB until they have been read", (most+config.MiB-1)/config.MiB)
	}
	return fmt.Errorf("the groups' retention differs (%s); %s", strings.Join(each, "; "), advice)
}

// DescribeRetention says in words when records are released.
func DescribeRetention(r admin.Retention) string {
	age, size := cli.FromMillis(r.MaxAgeMS).String(), config.Size(r.MaxBytes).Rounded()
	until := "until read"
	if r.MinAgeMS > 0 {
		until = "for at least " + cli.FromMillis(r.MinAgeMS).String() + " and until read"
	}
	if r.Archive != "" {
		until += ", the older ones in " + cli.Quote(r.Archive)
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

// DescribeLog says in words how large the log is, and what holds it.
func DescribeLog(log admin.Log) string {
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
		text += "; pinned by consumer " + cli.Quote(log.PinnedByConsumer)
	case log.PinnedByFollowed != "":
		text += "; pinned by prefix " + cli.Quote(log.PinnedByFollowed) + ", which a gateway was issued to follow and has no position on" +
			" (if it never will, revoke it or issue it with --no-follow)"
	case log.PinnedByTopic != "":
		text += "; pinned by topic " + cli.Quote(log.PinnedByTopic) + ", which no named consumer covers"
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
		text += "; credential " + cli.Quote(h.Name) + " holds about " + config.Size(h.Bytes).Rounded()
	}
	if more := len(log.Holders) - mostNamed; more > 0 {
		text += fmt.Sprintf("; --json names %d more", more)
	}
	return text
}
