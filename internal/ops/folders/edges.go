package folders

import (
	"errors"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// AddEdge makes the folder of one more edge, records it in cluster.toml and returns its place.
// The edge's id is the one in its addresses' Name, or else UnusedEdgeID.
func AddEdge(c *config.Cluster, authority *pki.Authority, addresses config.EdgeAddresses) (int, error) {
	key, err := TicketKey(*c)
	if err != nil {
		return 0, err
	}
	if addresses.Name == "" {
		addresses.Name = pki.EdgeName(c.UnusedEdgeID())
	}
	next, err := c.WithEdge(addresses)
	if err != nil {
		return 0, err
	}
	place := len(c.Edges)
	if err := awaitPromotion(next, next.EdgeDir(place)); err != nil {
		return 0, err
	}
	if _, err := Renew(next, authority, next.EdgeName(place)); err != nil {
		return 0, err
	}
	if err := errors.Join(next.EdgeFile(place, key).Save(), noteMade(next, next.EdgeDir(place)), TellOfParent(next, place), noteEdges(next), next.Save()); err != nil {
		return 0, err
	}
	*c = next
	return place, nil
}
