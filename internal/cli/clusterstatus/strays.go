package clusterstatus

import (
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A stray is an edge that runs at one of the cluster's addresses, but for a history that is not the group's.
// Clients that list the address would have their writes acknowledged there, and lose them.

// describeStray returns what is wrong with an edge and how to mend it, or "" if it is no stray.
func describeStray(op *cli.Operator, edge int, answer admin.Answer[edgeserver.Status]) string {
	name, group := pki.EdgeName(edge), op.Client.Group.Index
	if other, found := errors.AsType[pki.OtherClusterError](answer.Err); found {
		return fmt.Sprintf("an edge of ANOTHER cluster, %x, runs at the address of %s, and this cluster gets no write that it acknowledges. "+
			"Stop it, and install this cluster's %s there", other.Theirs, name, name)
	}
	if histories := answer.Value.Histories; group < len(histories) && op.Cluster.History(group).Follows(histories[group]) {
		return fmt.Sprintf("%s is set up for group %d as it was before a salvage REPLACED it. Give that edge the node.toml that the salvage wrote, and restart it", name, group)
	}
	return ""
}

// strayWarnings describes the strays that are not excepted.
func (s Report) strayWarnings(except []string) (warnings []string) {
	for _, e := range s.Edges {
		if e.stray != "" && !slices.Contains(except, pki.EdgeName(e.Index)) {
			warnings = append(warnings, e.stray)
		}
	}
	return warnings
}

// checkStrays fails if an edge that is not excepted is a stray.
func (s Report) checkStrays(except []string) (err error) {
	for _, warning := range s.strayWarnings(except) {
		err = errors.Join(err, errors.New(warning))
	}
	return err
}
