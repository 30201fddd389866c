package clusterstatus

import (
	"testing"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// The folder is as an older salvage left it: with the date of a replacement in the cluster that it came from.
func TestStatusOverlooksAReplacementFromBeforeAnOlderSalvage(t *testing.T) {
	op := &cli.Operator{Client: &admin.Client{}, Cluster: config.Cluster{
		Origin:   &config.ID{1},
		Replicas: []config.ReplicaAddresses{{Peer: "r6:7000"}, {Peer: "r1:7000"}, {Peer: "r2:7000"}},
		MovedAt:  map[string]uint64{"replica-0": 1},
	}}
	s := Report{Overview: admin.Overview{Primary: new(1), Replicas: make([]admin.Replica, 3)}}
	for i := range s.Replicas {
		s.Replicas[i].Index = i
	}
	s.Replicas[0].Error = "connection refused"
	if warnings := replacedWarnings(op, s); len(warnings) > 0 {
		t.Error(warnings)
	}
}
