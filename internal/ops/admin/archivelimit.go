package admin

import (
	"cmp"
	"context"
	"fmt"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// The size limit counts archived records too, and drops the oldest first. So one that is chosen to fit the disks empties the archive.

// starvesArchive reports whether the size limit lets the archive keep nothing that a disk could not.
func (r Retention) starvesArchive(budget int64) bool {
	return r.Archive != "" && r.MaxBytes > 0 && r.MaxBytes <= budget
}

func describeStarving(limit, budget int64) string {
	return fmt.Sprintf("--max-size %s counts archived records too, so it leaves the archive no room beyond the disk budget of %s",
		config.Size(limit).Rounded(), config.Size(budget).Rounded())
}

// ArchiveLoss returns why a change of retention would lose this group's archived records, or "". The status is its primary's.
func (c *Client) ArchiveLoss(ctx context.Context, s Status, change Configure) (why string, _ error) {
	was, is := s.Retention, s.Retention
	is.Archive, is.MaxBytes = *cmp.Or(change.Archive, &was.Archive), *cmp.Or(change.MaxBytes, &was.MaxBytes)
	tighter := is.MaxBytes > 0 && (was.MaxBytes == 0 || is.MaxBytes < was.MaxBytes)
	if a := s.Archive; tighter && a != nil && a.Volumes > 0 {
		// A replica of 0.7.0 does not say how much it retains.
		if excess := cmp.Or(a.RetainedBytes, a.Bytes+s.Log.Bytes) - is.MaxBytes; excess > 0 {
			records, err := c.recordsIn(ctx, s, excess)
			return fmt.Sprintf("--max-size %s counts archived records too, and would at once drop the oldest %s: up to %d records that are unread or kept, of which the archive has the only copy",
				config.Size(is.MaxBytes).Rounded(), config.Size(excess).Rounded(), records), err
		}
	}
	if is.starvesArchive(s.Log.Budget) && (tighter || was.Archive == "") {
		return describeStarving(is.MaxBytes, s.Log.Budget), nil
	}
	return "", nil
}

// recordsIn returns an upper bound of the records in so many of the oldest bytes of a group's log. Each has a commit number of its own.
func (c *Client) recordsIn(ctx context.Context, s Status, bytes int64) (uint64, error) {
	volumes, _, err := c.Volumes(ctx)
	if err != nil {
		return 0, err
	}
	skips, err := askPrimary[wire.Skips](ctx, c, pathSkips, nil)
	through := cmp.Or(endOfOldest(volumes.Proved(), bytes), wire.Commit(s.Commit))
	return uint64(s.Log.KeptRecords) + skips.Between(min(wire.Commit(s.Log.Floor), through), through), err
}

// endOfOldest returns a commit number at or beyond so many bytes above the floor, or 0 if the volumes end before that.
// The floor may lie anywhere in the first volume, so that one's bytes do not count.
func endOfOldest(volumes []archived.Volume, bytes int64) wire.Commit {
	for i := 1; i < len(volumes); i++ {
		if bytes -= volumes[i].Bytes; bytes <= 0 {
			return volumes[i].Commit
		}
	}
	return 0
}
