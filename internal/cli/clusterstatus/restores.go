package clusterstatus

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const bothRemedies = `If these disks are current, as after a move to new disks, run "harrowgate start --disks-are-current". ` +
	`If they were put back to a backup or a snapshot, stop every node, and go back in time with "harrowgate salvage"`

// restoreWarnings tells of a group that doubts its disks, or whose restore is unfinished.
func restoreWarnings(s Report) (warnings []string) {
	if doubt := s.DoubtsDisks(); doubt != "" {
		stopped := "the group has STOPPED"
		if s.Primary != nil {
			stopped = "a replica has stopped"
		}
		warnings = append(warnings, fmt.Sprintf("%s, because %s. %s", stopped, doubt, bothRemedies))
	} else if i := slices.IndexFunc(s.Replicas, func(r admin.Replica) bool { return r.LostHistory != nil }); i >= 0 {
		warnings = append(warnings, describeLost(*s.Replicas[i].LostHistory))
	}
	if s.mostAdvanced().RestoreUnfinished {
		warnings = append(warnings, `the group has gone back in time, and waits for "harrowgate restore finish". `+
			"Until then it releases no record, and gives gateways no command that was waiting")
	}
	return warnings
}

// describeLost warns that a client has brought a commit number which the log has
// skipped. A client can make such a number up, so it does not stop the group.
func describeLost(lost admin.LostHistory) string {
	const remedy = `stop every node, and go back in time with "harrowgate salvage"`
	if lost.SharedThrough == 0 {
		return fmt.Sprintf("a client has brought commit %d, which is from before this cluster's first. That is harmless if the number was made up. "+
			"If these replicas have run before and were installed again, that run's writes and revocations are lost; %s", lost.Seen, remedy)
	}
	return fmt.Sprintf("the cluster may have started from old copies of its disks, which end at commit %d: a client has brought commit %d, which it lacks. "+
		"That is harmless if the number was made up. If the disks were put back, %s", lost.SharedThrough, lost.Seen, remedy)
}

// HighestNumber returns the highest commit number of the group that any node has reported.
func (s Report) HighestNumber() wire.Commit {
	seen, _ := s.SeenByEdges()
	for _, r := range s.Replicas {
		seen = max(seen, r.LastNumber)
	}
	return wire.Commit(seen)
}

// SeenByEdges returns the highest commit number that an edge has seen, and that edge.
func (s Report) SeenByEdges() (seen uint64, by string) {
	for _, e := range s.Edges {
		if e.Status != nil && uint64(e.Commit) > seen {
			seen, by = uint64(e.Commit), pki.EdgeName(e.Index)
		}
	}
	return seen, by
}

// copyWarnings names each second process that a replica has shut out.
func copyWarnings(s Report) (warnings []string) {
	var named []int
	for _, r := range s.Replicas {
		for _, c := range r.Copies {
			if !slices.Contains(named, c.Replica) {
				named = append(named, c.Replica)
				warnings = append(warnings, fmt.Sprintf("a second copy of %s is running, and connects from %s; it is shut out, so stop it",
					s.ReplicaName(c.Replica), c.From))
			}
		}
	}
	return warnings
}
