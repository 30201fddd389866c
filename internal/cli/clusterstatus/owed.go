package clusterstatus

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/folders"
)

// DescribeOwedHold is the warning of a hold that has yet to be stored.
func DescribeOwedHold(group int, store string) string {
	return fmt.Sprintf(`group %d has NO HOLD on its archived records in %q, so the backup that prunes that store may delete them; run "harrowgate restore finish" once the store can be written`, group, store)
}

// owedHoldWarnings are for the stores that a group still reads.
func owedHoldWarnings(op *cli.Operator, o Report) (warnings []string) {
	owed, err := folders.OwedHolds(op.Cluster)
	if err != nil {
		return []string{err.Error()}
	}
	for _, h := range owed {
		reads := func(r admin.Replica) bool { return r.Archive != nil && slices.Contains(r.Archive.Stores, h.Store) }
		if h.Group == op.Client.Group.Index && slices.ContainsFunc(o.Replicas, reads) {
			warnings = append(warnings, DescribeOwedHold(h.Group, h.Store))
		}
	}
	return warnings
}
