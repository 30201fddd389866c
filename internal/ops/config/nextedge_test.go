package config

import "testing"

// A local cluster's ports are drawn at random, so any of them may lie where the next edge's would.
func TestTheNextEdgeTakesNoAddressOfAnotherNode(t *testing.T) {
	first := edgeAt(loopback, DefaultBasePort, 0)
	for name, c := range map[string]Cluster{
		"a replica's":         {Replicas: []ReplicaAddresses{{Link: first.Binary}}},
		"an edge's HTTPS":     {Edges: []EdgeAddresses{{Binary: "127.0.0.1:1", HTTPS: first.HTTPS}}},
		"an edge's MQTT":      {Edges: []EdgeAddresses{edgeAt(loopback, DefaultBasePort-2, 0)}},
		"an edge's Kafka":     {Edges: []EdgeAddresses{edgeAt(loopback, DefaultBasePort+4, 0)}},
		"a replica's metrics": {Replicas: []ReplicaAddresses{{Peer: "127.0.0.1:1", Metrics: ":" + portOf(first.Metrics)}}},
		"a spare's":           {Spares: []ReplicaAddresses{{Peer: first.Binary}}},
		"a planned replica's": {Resized: Resizes{{Other: &Lineup{Replicas: []ReplicaAddresses{{Peer: first.KafkaAddress()}}}}}},
	} {
		if got, want := c.NextEdge(loopback, DefaultBasePort), edgeAt(loopback, DefaultBasePort, 1); got.Binary != want.Binary {
			t.Errorf("beside %s, it got %s", name, got.Binary)
		}
	}
}

func TestTheNextEdgesMetricsAreAsOpenAsTheOthers(t *testing.T) {
	s := Spec{Edges: []EdgeAddresses{edgeAt("e0", DefaultBasePort, 0)}}
	if got := (Cluster{Edges: s.Edges}).NextEdge("e1", DefaultBasePort).Metrics; got != "127.0.0.1:7503" {
		t.Errorf("beside closed metrics it got %s", got)
	}
	s.OpenMetrics()
	if got := (Cluster{Edges: s.Edges}).NextEdge("e1", DefaultBasePort).Metrics; got != ":7503" {
		t.Errorf("beside open metrics it got %s", got)
	}
}
