package drill

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/scenario"
)

func TestADrillAuditsEachGatewayThroughASplit(t *testing.T) {
	t.Parallel()
	p, err := NewPlan(fleetFile(t, smallFleet, 6, "1 split primary"), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r := run(t, p, Options{Replicas: 3})
	expectAllAcknowledged(t, r)
	if r.ReplicationGroups != 2 || r.Replicas != 6 || len(r.Faults) != 1 || r.Consumers["c"].Records != r.Records {
		t.Errorf("%d groups, %d replicas, faults %+v, consumers %+v", r.ReplicationGroups, r.Replicas, r.Faults, r.Consumers)
	}
}
