package clusterstatus

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// The old machine of a replica that "replace --host" has replaced may come back before the cluster has heard of that.
// It may have been stolen, so commands do not ask it, and may then find no primary though there is one.

// unjoined lists the replicas that were replaced onto hosts which do not answer, and which no replica has heard of.
func unjoined(op *cli.Operator, o admin.Overview) (indexes []int) {
	for _, r := range o.Replicas {
		name := op.Cluster.ReplicaName(op.Place(r.Index))
		if r.Error != "" && op.Cluster.Former[name].Peer == "" && op.Cluster.MovedAt[name] > o.Arrived(r.Index).Since {
			indexes = append(indexes, r.Index)
		}
	}
	return indexes
}

func replacedWarnings(op *cli.Operator, s Report) (warnings []string) {
	if !s.unseen {
		return nil
	}
	for _, index := range unjoined(op, s.Overview) {
		warnings = append(warnings, fmt.Sprintf("%s was replaced onto %s, which does not answer, and no replica that answers has heard of that. Start it there. "+
			"Its old machine may be serving. Stop that, and then run \"harrowgate credential revoke --again\". "+
			"If the cluster was put back to snapshots from before then, go back in time with \"harrowgate salvage\" instead",
			s.ReplicaName(index), config.Host(op.Cluster.Replicas[op.Place(index)].Peer)))
	}
	return warnings
}

// mayServeUnseen reports that a group in which the command finds no primary may have one with the help of such old machines.
func mayServeUnseen(op *cli.Operator, s Report) bool {
	serves := func(r admin.Replica) bool { return r.Status.Status == admin.Normal }
	return s.Primary == nil && len(unjoined(op, s.Overview)) > 0 && (slices.ContainsFunc(s.Replicas, serves) || len(s.edgesDown()) < len(s.Edges))
}
