package rotating

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// glancePatience is how long CheckCurrent waits for a replica.
const glancePatience = 2 * time.Second

var (
	// ErrOutdated refuses a folder that has missed the start of a rotation.
	ErrOutdated = errors.New("the cluster has begun to replace its authority, and this folder lacks the new one, so what it issues would be shut out; use a newer copy of authority/. " +
		`If there is none, run "harrowgate authority rotate --key-lost"`)
	errReplaced = errors.New("the cluster's replicas have an authority that this folder lacks, so what it issues would be shut out; use a newer copy of authority/")
	// ErrRetired refuses a folder that has the new authority, and has missed the end of its rotation.
	ErrRetired = errors.New(`the cluster has retired this folder's old authority; use a newer copy of authority/, or run "harrowgate authority retire" here too`)
)

// CheckCurrent fails if the replicas' certificates show that the folder has missed the start or the end of a rotation.
// It goes by the first that the folder's authority has issued, if there is any, and reports whether a replica answered.
func CheckCurrent(ctx context.Context, cluster config.Cluster) (answered bool, verdict error) {
	a, err := cluster.Authority()
	if err != nil {
		return true, nil //nolint:nilerr // such a folder issues nothing
	}
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return true, nil //nolint:nilerr // the same
	}
	ctx, cancel := context.WithTimeout(ctx, glancePatience)
	defer cancel()
	verdicts := make(chan error, len(cluster.Replicas))
	for place := range cluster.Replicas {
		go func() { verdicts <- compare(ctx, a, admin.NewReplicaNode(operator, cluster, place)) }()
	}
	for range cluster.Replicas {
		if err := <-verdicts; errors.Is(err, errReplaced) {
			verdict = err // unless this one has only been started from an old folder
		} else if hasAnswered(err) {
			return true, err
		}
	}
	return verdict != nil, verdict
}

// compare judges an authority by one replica's certificate.
func compare(ctx context.Context, a *pki.Authority, n admin.Node) error {
	defer n.Close()
	cert, err := n.Certificate(ctx)
	if refused, is := errors.AsType[*tls.CertificateVerificationError](err); is {
		cert = refused.UnverifiedCertificates[0]
		if id, err := pki.IdentityOf(cert); err == nil && id.Cluster == a.Cluster() && a.IssuerOf(cert) == "" && !slices.Contains(id.Trust, a.Newest()) {
			return errReplaced
		}
	}
	if err != nil {
		return errSilent // the command meets that error itself
	}
	switch id, _ := pki.IdentityOf(cert); { // the handshake has read it
	case len(id.Trust) > 1 && !a.Has(id.Trust[1]):
		return ErrOutdated
	case len(id.Trust) == 0 && a.Rotation().Stage != pki.Settled && a.IssuerOf(cert) == a.Newest():
		return ErrRetired
	}
	return nil
}

// CatchUp ends the rotation in a folder that CheckCurrent has refused with ErrRetired.
func CatchUp(cluster config.Cluster) error {
	a, err := cluster.Authority()
	if err != nil {
		return err
	}
	r, settled := Rotator{Cluster: cluster}, a.At(pki.Rotation{})
	if err := r.renewFiles(settled); err != nil {
		return err
	}
	return registry.Of(cluster).SaveAuthority(settled)
}
