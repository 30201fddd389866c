package rotating

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// glancePatience is how long CheckCurrent waits for a replica.
const glancePatience = 2 * time.Second

var errOutdated = errors.New("the cluster has begun to replace its authority, and this folder lacks the new one, so what it issues would be shut out; use a newer copy of authority/")

// CheckCurrent fails if the first replica that answers is in a rotation which the folder's authority knows nothing of.
func CheckCurrent(ctx context.Context, cluster config.Cluster) error {
	a, err := cluster.Authority()
	if err != nil {
		return nil //nolint:nilerr // such a folder issues nothing
	}
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return nil //nolint:nilerr // the same
	}
	ctx, cancel := context.WithTimeout(ctx, glancePatience)
	defer cancel()
	shown := make(chan *x509.Certificate, len(cluster.Replicas))
	for _, replica := range cluster.Replicas {
		go func() {
			n := admin.NewNode(operator, pki.RoleReplica, replica.Admin)
			defer n.Close()
			cert, _ := n.Certificate(ctx) // the command meets any error itself
			shown <- cert
		}()
	}
	for range cluster.Replicas {
		if cert := <-shown; cert != nil {
			id, _ := pki.IdentityOf(cert) // the handshake has read it
			if len(id.Trust) > 1 && !slices.ContainsFunc(a.Certificates(), func(own *x509.Certificate) bool { return pki.PinOf(own) == id.Trust[1] }) {
				return errOutdated
			}
			break
		}
	}
	return nil
}
