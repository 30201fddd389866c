// Package rotating takes a running cluster from one authority to another. Each step saves the new
// stage in the operator's folder, and then gives the nodes their certificates, so any can be repeated.
package rotating

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/smallstep/pkcs7"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/healing"
)

// DefaultWithin is over how long clients spread their renewals, unless the operator says.
const DefaultWithin = 7 * 24 * time.Hour

// A Rotator serves one command. The caller holds the lock of the cluster's folder.
type Rotator struct {
	Cluster config.Cluster
	Spares  []healing.Spare
	Offline bool // go on without the nodes that do not answer
	KeyLost bool // the cluster is in a rotation whose new key no folder has, and this one is to replace that
	// Within, if it is set, is how long from now clients have to renew.
	Within *time.Duration
	// Missed names the nodes that did not answer, and so need the credential from the cluster's folder.
	Missed []string

	unused bool // no client has a credential
}

// Request returns a signing request for the cluster's next authority. Until that is installed, each is for the same key.
func Request(cluster config.Cluster, subject pkix.Name) ([]byte, error) {
	if _, err := cluster.Authority(); err != nil {
		return nil, err
	}
	key, err := registry.Of(cluster).RequestKey()
	if errors.Is(err, os.ErrNotExist) {
		if key, err = pki.NewKey(); err == nil {
			err = registry.Of(cluster).SaveRequestKey(key)
		}
	}
	if err != nil {
		return nil, err
	}
	return pki.NewAuthorityRequest(key, subject)
}

// ReadCertificates reads files of certificates in PEM, DER or PKCS #7.
func ReadCertificates(files ...string) (all []*x509.Certificate, _ error) {
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		if err := pki.CheckJoined(data); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		certs := parseCertificates(data)
		if len(certs) == 0 {
			return nil, fmt.Errorf("%s has no certificates in PEM, DER or PKCS #7", file)
		}
		all = append(all, certs...)
	}
	return all, nil
}

func parseCertificates(data []byte) []*x509.Certificate {
	if certs, err := pki.ParseCertificates(data); err == nil {
		return certs
	}
	text, _ := textfile.Decode(data) // DER is no text, and has no block
	if block, _ := pem.Decode(text); block != nil {
		data = block.Bytes
	}
	if message, err := pkcs7.Parse(data); err == nil {
		return message.Certificates
	}
	certs, _ := x509.ParseCertificates(data)
	return certs
}

// Rotate begins a rotation to a new authority of the cluster's own, or goes on with one that is under way.
func (r *Rotator) Rotate(ctx context.Context) error {
	a, err := r.Cluster.Authority()
	if err == nil && a.Rotation().Stage == pki.Settled {
		a, err = r.begin(ctx, a, nextAuthority)
	}
	if err != nil {
		return err
	}
	return r.introduce(ctx, a)
}

// nextAuthority draws new ones until edges can tell its gateways' tickets from those of the rotation before. Three in four will do.
func nextAuthority(a *pki.Authority) (*pki.Authority, error) {
	for {
		if next, err := a.Rotate(); err != nil || (datagrams.Rotation{a.Newest(), next.Newest()}).HasOwnStamp() {
			return next, err
		}
	}
}

// begin first finishes any earlier rotation, so that no node trusts a third authority, unless that one's key is lost.
func (r *Rotator) begin(ctx context.Context, a *pki.Authority, rotate func(*pki.Authority) (*pki.Authority, error)) (_ *pki.Authority, err error) {
	if r.KeyLost {
		if a, err = r.withLost(ctx, a); err != nil {
			return nil, err
		}
	}
	next, err := rotate(a)
	if err == nil && r.KeyLost {
		err = registry.Of(r.Cluster).RestartSigned()
	} else if err == nil {
		err = r.spread(ctx, a)
	}
	if err == nil {
		err = errors.Join(registry.Of(r.Cluster).BeginCopies(next.Newest()), accountFor(r.Cluster, next.Newest(), r.Cluster.RemovedEdges...))
	}
	if err != nil {
		return nil, err
	}
	return next, registry.Of(r.Cluster).SaveAuthority(next)
}

// Install is Rotate for the certificate that a utility has made from a Request.
// If no client has a credential of the old authority, it also retires that.
func (r *Rotator) Install(ctx context.Context, certs []*x509.Certificate) error {
	a, err := r.Cluster.Authority()
	if err != nil {
		return err
	}
	first, complete, err := registry.Of(r.Cluster).Grants(registry.Page{Limit: 1})
	if err != nil {
		return err
	}
	r.unused = complete && len(first) == 0 && !r.KeyLost && len(a.Outgoing()) == 1
	own := a.Certificates()
	key, keyErr := registry.Of(r.Cluster).RequestKey()
	if !slices.ContainsFunc(certs, own[len(own)-1].Equal) {
		if errors.Is(keyErr, os.ErrNotExist) {
			return errors.New(`no request awaits its certificate; begin with "harrowgate authority request"`)
		} else if keyErr != nil {
			return keyErr
		}
		if a, err = r.begin(ctx, a, func(a *pki.Authority) (*pki.Authority, error) {
			return a.Install(key, certs, folders.CertifiedHosts(r.Cluster))
		}); err != nil {
			return err
		}
		own = a.Certificates()
	}
	if keyErr == nil && pki.SameKey(own[len(own)-1].PublicKey, key.Public()) {
		if err := registry.Of(r.Cluster).DropRequestKey(); err != nil {
			return err
		}
	}
	if err := r.introduce(ctx, a); err != nil || !r.unused {
		return err
	}
	return r.Retire(ctx)
}

// introduce makes every node trust the new authority, and only then lets that sign for clients.
func (r *Rotator) introduce(ctx context.Context, a *pki.Authority) error {
	if err := r.spread(ctx, a); err != nil {
		return err
	}
	// A certificate that the old authority is signing at this moment must begin before RenewFrom.
	rotation, soon := a.Rotation(), time.Now().Add(2*time.Second)
	if rotation.Stage == pki.Introducing {
		rotation = pki.Rotation{Stage: pki.Renewing, RenewFrom: soon.Unix(), RenewBy: soon.Add(DefaultWithin).Unix()}
	}
	if rotation.Stage == pki.Renewing && r.Within != nil {
		rotation.RenewBy = soon.Add(*r.Within).Unix()
	}
	if rotation == a.Rotation() {
		return nil
	}
	return r.step(ctx, a.At(rotation))
}

func (r *Rotator) step(ctx context.Context, a *pki.Authority) error {
	if err := registry.Of(r.Cluster).SaveAuthority(a); err != nil {
		return err
	}
	return r.spread(ctx, a)
}

// Retire gives the nodes certificates of the new authority, and then ends their trust in the old one, whoever still uses it.
func (r *Rotator) Retire(ctx context.Context) error {
	a, err := r.Cluster.Authority()
	if err != nil {
		return err
	}
	switch a.Rotation().Stage {
	case pki.Introducing:
		return errors.New(`not every node trusts the new authority yet; run "harrowgate authority rotate" again`)
	case pki.Renewing, pki.Retiring:
		if err := folders.KeepVisitor(r.Cluster, a.At(pki.Rotation{Stage: pki.Introducing})); err != nil { // in that stage the old authority signs
			return fmt.Errorf("nothing was retired, since the cluster that this one replaces could then not be stopped: %w", err)
		}
		if err := r.step(ctx, a.At(pki.Rotation{Stage: pki.Retiring})); err != nil {
			return err
		}
		if err := noteEnd(r.Cluster, a); err != nil {
			return err
		}
	}
	return r.step(ctx, a.At(pki.Rotation{}))
}
