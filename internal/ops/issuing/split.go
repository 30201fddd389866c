package issuing

import (
	"context"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// withLoggedSplits returns the cluster with the splits that group 0 has logged, since another operator may
// have planned one, or called this folder's off. If no primary answers, it goes by the folder.
func (is *Issuer) withLoggedSplits(ctx context.Context) config.Cluster {
	if is.Contact.Offline || is.Rights.Role != pki.RoleGateway {
		return is.Cluster
	}
	client, err := admin.Open(is.Cluster)
	if err != nil {
		return is.Cluster
	}
	defer client.Close()
	overview := client.Glance(ctx)
	if overview.Primary == nil {
		return is.Cluster
	}
	primary := overview.Replicas[*overview.Primary].Status
	c := is.Cluster.WithSplits(primary.Splits.GroupMap)
	switch own, turn := c.Splitting, primary.Splits.Turn; {
	case turn != nil && turn.Parent == 0 && !c.GroupMap().Has(turn):
		c.Splitting = &config.Splitting{Commands: primary.Splits.Commands, Split: *turn}
	case own != nil && own.Parent == 0 && own.Lineup.Number <= primary.Lineups.Given:
		c.Splitting = nil
	}
	return c
}
