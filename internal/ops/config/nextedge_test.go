package config

import "testing"

// A local cluster's ports are drawn at random, so any of them may lie where the next edge's would.
func TestTheNextEdgeTakesNoAddressOfAnotherNode(t *testing.T) {
	first := edgeAt(loopback, DefaultBasePort, 0)
	for name, c := range map[string]Cluster{
		"a replica's":     {Replicas: []ReplicaAddresses{{Link: first.Binary}}},
		"an edge's HTTPS": {Edges: []EdgeAddresses{{Binary: "127.0.0.1:1", HTTPS: first.HTTPS}}},
	} {
		if got, want := c.NextEdge(loopback, DefaultBasePort), edgeAt(loopback, DefaultBasePort, 1); got.Binary != want.Binary {
			t.Errorf("beside %s, it got %s", name, got.Binary)
		}
	}
}
