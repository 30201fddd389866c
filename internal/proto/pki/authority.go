package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year

	// DefaultLifetime is how long a certificate is valid unless asked otherwise.
	DefaultLifetime = 5 * year

	// backdate lets a device whose clock is behind use a new certificate.
	backdate = 24 * time.Hour

	authorityRole = "authority"
)

// A keyPair is an authority's certificate and key.
type keyPair struct {
	cert  *x509.Certificate
	key   crypto.Signer
	above []*x509.Certificate // see trust
}

// uriHost returns a cluster's id, unless the authority's constraints allow only other clusters' ids in URIs. It then returns one of those.
func (s keyPair) uriHost(cluster [16]byte) [16]byte {
	for _, cert := range append([]*x509.Certificate{s.cert}, s.above...) {
		var allowed [][16]byte
		for _, domain := range cert.PermittedURIDomains {
			if id, isID := parseClusterID(domain); isID {
				allowed = append(allowed, id)
			}
		}
		if len(allowed) > 0 && !slices.Contains(allowed, cluster) {
			return allowed[0]
		}
	}
	return cluster
}

// describeAuthority reads an authority's certificate. isOwn is false if Harrowgate has not made it.
func describeAuthority(cert *x509.Certificate) (origin [16]byte, drillOnly, isOwn bool) {
	origin, role, query, err := parseURI(cert)
	return origin, query.Has("drill-only"), err == nil && cert.IsCA && role == authorityRole
}

// An Authority issues one cluster's credentials. During a rotation it has two keys,
// and chooses between them. It is immutable, and safe for concurrent use.
type Authority struct {
	signers  []keyPair           // the old one first
	lost     []*x509.Certificate // see WithLost
	rotation Rotation
	origin   [16]byte // the cluster that it was made for
	cluster  [16]byte

	revokedEdges RevokedEdges
	// retired has all of the cluster's earlier authorities. It is empty if version 0.5.0 has retired any.
	retired []Pin
}

// NewAuthority makes the authority, and so the id, of a new cluster. The
// drill-only mark is signed into it, and cannot be added to a cluster later.
func NewAuthority(drillOnly bool) (*Authority, error) {
	var cluster [16]byte
	rand.Read(cluster[:])
	first, err := newSigner(cluster, drillOnly, "")
	if err != nil {
		return nil, err
	}
	return &Authority{signers: []keyPair{first}, origin: cluster, cluster: cluster}, nil
}

// NewKey makes a private key.
func NewKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func newSigner(cluster [16]byte, drillOnly bool, nameSuffix string) (keyPair, error) {
	key, err := NewKey()
	if err != nil {
		return keyPair{}, err
	}
	uri := &url.URL{Scheme: uriScheme, Host: hex.EncodeToString(cluster[:]), Path: "/" + uriVersion + "/" + authorityRole}
	if drillOnly {
		uri.RawQuery = "drill-only=1"
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Harrowgate " + uri.Host + nameSuffix},
		URIs:                  []*url.URL{uri},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return keyPair{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return keyPair{cert: cert, key: key}, err
}

// Cluster returns the id of the cluster that a issues for.
func (a *Authority) Cluster() [16]byte { return a.cluster }

// For returns the same authority, issuing for a cluster salvaged from its own.
func (a *Authority) For(cluster [16]byte) *Authority {
	other := *a
	other.cluster = cluster
	return &other
}

// DrillOnly reports whether the cluster was made for drills.
func (a *Authority) DrillOnly() bool {
	_, drillOnly, _ := describeAuthority(a.signers[0].cert)
	return drillOnly
}

// trustFor returns what a credential trusts that one of the signers issues.
func (a *Authority) trustFor(issuer keyPair) *trust {
	authorities, above := []*x509.Certificate{issuer.cert}, slices.Clone(issuer.above)
	for _, s := range a.signers {
		if s.cert != issuer.cert {
			authorities = append(authorities, s.cert)
		}
		for _, cert := range s.above {
			if !slices.ContainsFunc(above, cert.Equal) {
				above = append(above, cert)
			}
		}
	}
	return newTrust(append(authorities, a.lost...), above)
}

// Issue makes a key and a certificate for id, in memory, valid for
// [DefaultLifetime]. It fills in Cluster, and Issued if that is zero. Hosts
// are the names and addresses at which tools such as curl reach a server.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credential, error) {
	return a.IssueFor(DefaultLifetime, id, hosts...)
}

// IssueFor is [Authority.Issue] with a lifetime, which counts from id.Issued
// and ends no later than the authority's own.
func (a *Authority) IssueFor(lifetime time.Duration, id Identity, hosts ...string) (*Credential, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	c, err := a.Certify(key.Public(), lifetime, id, hosts...)
	if err == nil {
		c.cert.PrivateKey = key
	}
	return c, err
}

// Certify is [Authority.IssueFor] for a key that its holder keeps. The result has none, and cannot connect.
func (a *Authority) Certify(key crypto.PublicKey, lifetime time.Duration, id Identity, hosts ...string) (*Credential, error) {
	return a.certify(key, lifetime, id, 0, hosts)
}

func (a *Authority) certify(key crypto.PublicKey, lifetime time.Duration, id Identity, renewed uint64, hosts []string) (*Credential, error) {
	if err := id.Validate(); err != nil {
		return nil, err
	}
	if id.Role != RoleReplica && groupReplicaName.MatchString(id.Name) {
		return nil, fmt.Errorf("name %q is reserved for the cluster's own use", id.Name)
	}
	if lifetime <= 0 {
		return nil, errors.New("a certificate's lifetime must be above zero")
	}
	revokedEdges := a.revokedEdges.With(id.RevokedEdges...) // another copy of the folder may have listed some
	id.Cluster, id.Edition = a.cluster, a.editionFor(id.Role)
	id.Renewed = renewed
	if id.Role != RoleReplica {
		id.RevokedEdges = revokedEdges
	}
	if id.Issued == 0 {
		id.Issued = uint64(time.Now().UnixNano())
	}
	began, issuer := id.Began(), a.signerFor(id.Role)
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name},
		URIs:        []*url.URL{id.uri(issuer.uriHost(a.cluster))},
		NotBefore:   began.Add(-backdate),
		NotAfter:    began.Add(min(lifetime, issuer.cert.NotAfter.Sub(began))).Truncate(time.Second).UTC(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if now := time.Now(); id.Role == RoleReplica && now.Before(began) { // it is dated after a revocation that fast clocks made
		template.NotBefore = now.Add(-backdate)
	}
	if id.Role.serves() && id.Name != VisitorName {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{id.Role.ServerName()}
		if id.Role == RoleSpare {
			template.DNSNames = append(template.DNSNames, RoleReplica.ServerName())
		}
		for _, host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else if !slices.Contains(template.DNSNames, host) {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key, issuer.key)
	if err != nil {
		return nil, fmt.Errorf("issue %q: %w", id.Name, err)
	}
	return newCredential(id, template.NotAfter, der, nil, a.trustFor(issuer)), nil
}
