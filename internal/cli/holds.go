package cli

import (
	"fmt"
	"io"

	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/issuing"
)

// warnOfHolds ends a command that talks to the cluster.
func (op *Operator) warnOfHolds(stderr io.Writer) {
	if names := op.abandonedHolds(); len(names) > 0 {
		fmt.Fprintf(stderr, "harrowgate: \"credential issue\" has not finished for %d gateways, such as %q. %s.\n", len(names), names[:min(len(names), ShownNames)], issuing.EndAHold)
	}
}

// abandonedHolds is issuing.UnfinishedHolds, but names none while the command that is to finish them may be running.
func (op *Operator) abandonedHolds() (abandoned []string) {
	names, _ := issuing.UnfinishedHolds(op.Cluster) // status reports a register that cannot be read
	if len(names) == 0 || op.Locked {
		return names
	}
	folders.UnlessChanging(op.Cluster, func() { abandoned, _ = issuing.UnfinishedHolds(op.Cluster) }) // it may have finished since
	return abandoned
}
