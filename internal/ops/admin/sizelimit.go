package admin

import (
	"cmp"
	"fmt"

	"corvale.example/harrowgate/internal/ops/config"
)

// limitExceedsDisk reports whether a size limit is more than the disk budget holds, with no archive to take the rest.
// A replica of 0.7.0 does not say what it holds.
func (s Status) limitExceedsDisk(r Retention) bool {
	return s.Capacity != nil && s.Capacity.LargestLimit > 0 && r.MaxBytes > s.Capacity.LargestLimit && r.Archive == "" && (s.Archive == nil || s.Archive.Volumes == 0)
}

func (s Status) describeLargestLimit() string {
	return fmt.Sprintf("beside its checkpoints, a disk budget of %s has room for --max-size %dMiB", config.Size(s.Log.Budget).Rounded(), config.Size(s.Capacity.LargestLimit)/config.MiB)
}

// UnfitLimit says why the size limit of a change could not keep a primary's writes going, or returns "".
func (s Status) UnfitLimit(change Configure) string {
	if change.MaxBytes == nil || !s.limitExceedsDisk(Retention{MaxBytes: *change.MaxBytes, Archive: *cmp.Or(change.Archive, &s.Retention.Archive)}) {
		return ""
	}
	return fmt.Sprintf("the disks would be full before the log reached %s: %s", config.Size(*change.MaxBytes).Rounded(), s.describeLargestLimit())
}

func (s Status) sizeLimitWarnings() []string {
	if !s.limitExceedsDisk(s.Retention) {
		return nil
	}
	outcome := "so writes would stop before it dropped a record"
	if s.Capacity.LimitInForce < s.Retention.MaxBytes {
		outcome = "so records beyond that are dropped"
	}
	return []string{fmt.Sprintf(`the size limit is %s, but %s, %s. Raise disk_budget, or lower the limit with "harrowgate retention"`,
		config.Size(s.Retention.MaxBytes).Rounded(), s.describeLargestLimit(), outcome)}
}
