package rotating

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// AnnounceRevokedEdges has the authority list some edges in all that it signs, and gives the
// other edges certificates with that list. The caller holds the lock of the cluster's folder.
func AnnounceRevokedEdges(ctx context.Context, cluster config.Cluster, revoked ...pki.RevokedEdge) error {
	a, err := cluster.Authority()
	if err != nil {
		return err
	}
	a = a.Revoking(revoked...)
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err == nil {
		err = registry.Of(cluster).SaveAuthority(a)
	}
	if err != nil {
		return err
	}
	errs := make([]error, len(cluster.Edges))
	var giving sync.WaitGroup
	for i, address := range cluster.HTTPSAddresses() {
		giving.Go(func() {
			err := renewFile(a, cluster.CredentialPath(cluster.EdgeName(i)))
			if err == nil {
				err = give(ctx, a, admin.NewNode(operator, pki.RoleEdge, address), nil)
			}
			if err != nil && !errors.Is(err, pki.ErrRevokedEdge) {
				errs[i] = fmt.Errorf("%s: %w", cluster.EdgeName(i), err)
			}
		})
	}
	giving.Wait()
	return errors.Join(errs...)
}
