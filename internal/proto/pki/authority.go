package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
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

// root is the public half of an authority, shared by the credentials it issues.
type root struct {
	cert      *x509.Certificate
	pool      *x509.CertPool
	cluster   [16]byte
	drillOnly bool
}

func parseRoot(der []byte) (*root, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("authority certificate: %w", err)
	}
	cluster, role, query, err := parseURI(cert)
	if err != nil {
		return nil, fmt.Errorf("authority certificate: %w", err)
	}
	if !cert.IsCA || role != authorityRole {
		return nil, fmt.Errorf("%q is not a cluster's authority", cert.Subject.CommonName)
	}
	pool := x509.NewCertPool()
	pool.AddCert(cert)
	return &root{cert: cert, pool: pool, cluster: cluster, drillOnly: query.Has("drill-only")}, nil
}

// An Authority issues one cluster's credentials. It is safe for concurrent use.
type Authority struct {
	root    *root
	key     crypto.PrivateKey
	cluster [16]byte
}

// NewAuthority makes the authority, and so the id, of a new cluster. The
// drill-only mark is signed into it, and cannot be added to a cluster later.
func NewAuthority(drillOnly bool) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	var cluster [16]byte
	rand.Read(cluster[:])
	uri := &url.URL{Scheme: uriScheme, Host: hex.EncodeToString(cluster[:]), Path: "/" + uriVersion + "/" + authorityRole}
	if drillOnly {
		uri.RawQuery = "drill-only=1"
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Harrowgate " + uri.Host},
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
		return nil, err
	}
	root, err := parseRoot(der)
	if err != nil {
		return nil, err
	}
	return &Authority{root: root, key: key, cluster: cluster}, nil
}

// LoadAuthority reads an authority from a PEM file.
func LoadAuthority(file string) (*Authority, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w", err)
	}
	a, err := ParseAuthority(data)
	if err != nil {
		return nil, fmt.Errorf("authority %s: %w", file, err)
	}
	return a, nil
}

// ParseAuthority decodes what [Authority.PEM] encodes.
func ParseAuthority(data []byte) (*Authority, error) {
	pair, err := parseKeyPair(data)
	if err != nil {
		return nil, err
	}
	root, err := parseRoot(pair.Certificate[0])
	if err != nil {
		return nil, err
	}
	return &Authority{root: root, key: pair.PrivateKey, cluster: root.cluster}, nil
}

// PEM encodes the authority's certificate and private key.
func (a *Authority) PEM() []byte { return keyPairPEM(a.root.cert.Raw, a.key) }

// CertificatePEM encodes the authority's certificate alone, which is public.
func (a *Authority) CertificatePEM() []byte { return certificatePEM(a.root.cert.Raw) }

// Cluster returns the id of the cluster that a issues for.
func (a *Authority) Cluster() [16]byte { return a.cluster }

// For returns the same authority, issuing for a cluster salvaged from its own.
func (a *Authority) For(cluster [16]byte) *Authority {
	return &Authority{root: a.root, key: a.key, cluster: cluster}
}

// DrillOnly reports whether the cluster was made for drills.
func (a *Authority) DrillOnly() bool { return a.root.drillOnly }

// Issue makes a key and a certificate for id, in memory, valid for
// [DefaultLifetime]. It fills in Cluster, and Issued if that is zero. Hosts
// are the names and addresses at which tools such as curl reach a server.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credential, error) {
	return a.IssueFor(DefaultLifetime, id, hosts...)
}

// IssueFor is [Authority.Issue] with a lifetime, which counts from id.Issued
// and ends no later than the authority's own.
func (a *Authority) IssueFor(lifetime time.Duration, id Identity, hosts ...string) (*Credential, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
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
	if err := id.Validate(); err != nil {
		return nil, err
	}
	if id.Role != RoleReplica && groupReplicaName.MatchString(id.Name) {
		return nil, fmt.Errorf("name %q is reserved for the cluster's own use", id.Name)
	}
	if lifetime <= 0 {
		return nil, errors.New("a certificate's lifetime must be above zero")
	}
	id.Cluster = a.cluster
	if id.Issued == 0 {
		id.Issued = uint64(time.Now().UnixNano())
	}
	issued := time.Unix(0, int64(id.Issued))
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name},
		URIs:        []*url.URL{id.uri()},
		NotBefore:   issued.Add(-backdate),
		NotAfter:    issued.Add(min(lifetime, a.root.cert.NotAfter.Sub(issued))).Truncate(time.Second).UTC(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Role.serves() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{id.Role.ServerName()}
		for _, host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.root.cert, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("issue %q: %w", id.Name, err)
	}
	return &Credential{
		Identity: id,
		Expires:  template.NotAfter,
		cert:     tls.Certificate{Certificate: [][]byte{der}},
		root:     a.root,
	}, nil
}
