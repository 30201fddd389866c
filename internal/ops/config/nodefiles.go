package config

import (
	"os"
	"path/filepath"
	"strings"
)

// ReplicaFile returns the node.toml of a new replica at a place.
func (c Cluster) ReplicaFile(place int) Replica {
	own := c.Replicas[place]
	group, index := c.Seat(place)
	return Replica{
		Format:     Format,
		Cluster:    c.ID,
		Index:      index,
		Peers:      c.PeerAddresses(group.Index),
		Former:     c.former(c.Place(group.Index, 0), c.Place(group.Index+1, 0), func(r ReplicaAddresses) string { return r.Peer }),
		DiskBudget: c.DiskBudget,
		Listen:     own.listening(c.ListenHost),
		Limits:     c.Limits,
		Dir:        c.ReplicaDir(place),
	}
}

// EdgeFile returns the node.toml of a new edge at a place.
func (c Cluster) EdgeFile(place int, key TicketKey) Edge {
	own := c.Edges[place]
	return Edge{
		Format:    Format,
		Cluster:   c.ID,
		Index:     c.EdgeID(place),
		Groups:    c.Groups,
		Replicas:  c.linkAddresses(),
		Resized:   c.Resized,
		Splits:    c.Splits,
		Commands:  c.Commands,
		Former:    c.formerLinks(),
		TicketKey: key,
		Listen: EdgeAddresses{
			Binary:  listenAddress(own.Binary, c.ListenHost),
			HTTPS:   listenAddress(own.HTTPS, c.ListenHost),
			Metrics: own.Metrics,
			MQTT:    listenOptional(own.MQTT, c.ListenHost),
			Kafka:   listenOptional(own.Kafka, c.ListenHost),

			KafkaAdvertised: own.KafkaAdvertised,
		},
		Dir: c.EdgeDir(place),
	}
}

// PeerAddresses lists where a group's replicas reach each other, by index.
func (c Cluster) PeerAddresses(group int) []string {
	return collect(c.replicasOf(group), func(r ReplicaAddresses) string { return r.Peer })
}

func (c Cluster) linkAddresses() []string {
	return collect(c.Replicas, func(r ReplicaAddresses) string { return r.Link })
}

func (c Cluster) formerLinks() []string {
	return c.former(0, len(c.Replicas), func(r ReplicaAddresses) string { return r.Link })
}

// edgesFile lists the edges' binary addresses, one on each line, in the folder of a replica that is at a new address.
// It is not part of node.toml, since release 0.4.0 refuses a key that it does not know, and an upgrade may be rolled back.
const edgesFile = "edges.txt"

// EdgesToTell returns the binary addresses of the edges that there were when the replica got a new address.
// It is empty if the replica is where the cluster was made.
func (r Replica) EdgesToTell() []string {
	text, err := os.ReadFile(filepath.Join(r.Dir, edgesFile))
	if err != nil && r.Forked != nil {
		return r.Forked.Edges
	}
	return strings.Fields(string(text))
}
