package admin

import (
	"context"
	"crypto/tls"
	"sync"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// AskSuccessors returns the status of each edge that runs at one of a cluster's addresses, but belongs to another
// cluster of the same authority, which has replaced its parent. An old copy of a folder knows nothing of those clusters.
func AskSuccessors[T any](ctx context.Context, c config.Cluster) (statuses []T) {
	authority, err := c.Authority()
	if err != nil {
		return nil // a command that needs it reports that
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range c.HTTPSAddresses() {
		asking.Go(func() {
			edge, err := edgeAt(ctx, authority.For(c.ID), address)
			if err != nil || edge.Cluster == c.ID || len(edge.Replaces) == 0 {
				return
			}
			settings, err := operatorTLS(authority.For(edge.Cluster))
			if err != nil {
				return
			}
			n := newNodes(settings, nil)
			defer n.http.CloseIdleConnections()
			if status, err := askAt[T](ctx, n, address, DefaultTimeout, EdgeStatusPath, nil); err == nil {
				mu.Lock()
				defer mu.Unlock()
				statuses = append(statuses, status)
			}
		})
	}
	asking.Wait()
	return statuses
}

// edgeAt returns who the server at an address claims to be. It does not verify that.
func edgeAt(ctx context.Context, authority *pki.Authority, address string) (pki.Identity, error) {
	ctx, cancel := dial.WithTimeout(ctx, address, DefaultTimeout)
	defer cancel()
	settings, err := operatorTLS(authority)
	if err != nil {
		return pki.Identity{}, err
	}
	settings.VerifyConnection = nil
	conn, err := dial.TLS(ctx, address, settings)
	if err != nil {
		return pki.Identity{}, err
	}
	defer conn.Close()
	return pki.PeerIdentity(conn.ConnectionState())
}

// operatorTLS connects to edges with a new admin's credential, whose key is never stored.
func operatorTLS(authority *pki.Authority) (*tls.Config, error) {
	credential, err := authority.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return nil, err
	}
	return credential.ClientTLS(pki.RoleEdge), nil
}
