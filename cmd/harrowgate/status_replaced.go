package main

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// A restore of whole machines brings back those that "replace --host" has shut out since. They may have
// been stolen, so commands do not ask them, and revoke them again. Status says what that leaves to do.

// unjoined lists the replicas that were replaced onto hosts which do not answer, and which no replica has heard of.
func (op *operator) unjoined(o admin.Overview) (indexes []int) {
	for _, r := range o.Replicas {
		name := op.cluster.ReplicaName(op.place(r.Index))
		if r.Error != "" && op.cluster.Former[name].Peer == "" && op.cluster.MovedAt[name] > o.Arrived(r.Index).Since {
			indexes = append(indexes, r.Index)
		}
	}
	return indexes
}

func (op *operator) replacedWarnings(s clusterStatus) (warnings []string) {
	if !knowsOfMoves(s) && !s.unseen {
		return nil // the cluster is down, and the replacements may be long done
	}
	for _, index := range op.unjoined(s.Overview) {
		warnings = append(warnings, fmt.Sprintf("%s was replaced onto %s, which does not answer, and no replica that answers has heard of that. Start it there. "+
			"If the cluster was put back to snapshots from before then, its old machine does not count: it is shut out again once a command finds the primary. "+
			"In that case stop all the replicas, put the old machine's data/ in place of that on %[2]s, and start them without the old machine",
			s.name(index), config.Host(op.cluster.Replicas[op.place(index)].Peer)))
	}
	return warnings
}

// mayServeUnseen reports that a group in which the command finds no primary may have one with the help of such old machines.
func (op *operator) mayServeUnseen(s clusterStatus) bool {
	serves := func(r admin.Replica) bool { return r.Status.Status == admin.Normal }
	return s.Primary == nil && len(op.unjoined(s.Overview)) > 0 && (slices.ContainsFunc(s.Replicas, serves) || len(s.edgesDown()) < len(s.Edges))
}
