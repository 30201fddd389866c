package config

import "testing"

func TestAMovedReplicasMetricsPortFollowsItsOtherPorts(t *testing.T) {
	to := replicaAt("b", 7400, 1)
	for before, want := range map[string]string{
		replicaAt("a", 7400, 0).Metrics: to.Metrics,
		":7403":                         ":" + portOf(to.Metrics),
		"127.0.0.1:9100":                "127.0.0.1:9100", // the operator's own choice
		"":                              "",
	} {
		from := replicaAt("a", 7400, 0)
		from.Metrics = before
		if got := from.After(Residence{Since: 1, Peer: to.Peer, Link: to.Link, Admin: to.Admin}).Metrics; got != want {
			t.Errorf("metrics at %q moved to %q, want %q", before, got, want)
		}
	}
}
