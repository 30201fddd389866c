package rotating

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

// withLost returns a with the authorities that the edges trust, and that it lacks.
func (r *Rotator) withLost(ctx context.Context, a *pki.Authority) (*pki.Authority, error) {
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return nil, err
	}
	errs := []error{errors.New("no edge has shown an authority whose key this folder lacks")}
	for i, address := range r.Cluster.HTTPSAddresses() {
		lost, err := lostAt(ctx, a, admin.NewNode(operator, pki.RoleEdge, address))
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", r.Cluster.EdgeName(i), err))
		} else if len(lost) > 0 {
			return a.WithLost(lost), nil
		}
	}
	return nil, errors.Join(errs...)
}

// lostAt takes only those that the edge's own certificate names, so a stolen edge can add none.
func lostAt(ctx context.Context, a *pki.Authority, edge admin.Node) (lost []*x509.Certificate, _ error) {
	defer edge.Close()
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	id, certs, err := edge.Authorities(ctx)
	for _, pin := range slices.DeleteFunc(id.Trust, a.Has) {
		if at := slices.IndexFunc(certs, func(cert *x509.Certificate) bool { return pki.PinOf(cert) == pin }); at >= 0 {
			lost = append(lost, certs[at])
		} else if err == nil {
			err = fmt.Errorf("it does not show the authority %s", pin)
		}
	}
	return lost, err
}
