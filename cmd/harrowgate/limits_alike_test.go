package main

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
)

// A salvage raises one group's size limit, and setting the old one again would drop the records that it kept.
func TestGroupsWhoseSizeLimitsDifferAreAdvisedToTakeTheLargest(t *testing.T) {
	primaries := make([]admin.Status, 2)
	primaries[0].Retention.MaxBytes, primaries[1].Retention.MaxBytes = 24<<20, 43<<20+1
	err := clusterstatus.CheckAlike(primaries)
	for _, want := range []string{"group 0 keeps records until read, but at most 24 MiB", "--max-size 44MiB", "drops unread records"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v does not say %q", err, want)
		}
	}
}
