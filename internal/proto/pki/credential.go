package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Credential is a certificate, its key and the cluster's authority. It is safe
// for concurrent use, and immutable but for the renewal that it may [Credential.Adopt].
type Credential struct {
	Identity
	Expires time.Time
	File    string // that Load read it from

	cert    tls.Certificate
	trust   *trust
	adopted atomic.Pointer[Credential]
	// unseated is the spare's own credential, if this one is from Seated.
	unseated *Credential
}

func newCredential(id Identity, expires time.Time, der []byte, key crypto.PrivateKey, t *trust) *Credential {
	c := &Credential{Identity: id, Expires: expires, cert: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, trust: t}
	// A server shows the intermediates, for clients that know only a utility's root.
	if id.Role.serves() && !isSelfSigned(t.issuer()) {
		for _, cert := range append([]*x509.Certificate{t.issuer()}, t.above...) {
			if !isSelfSigned(cert) {
				c.cert.Certificate = append(c.cert.Certificate, cert.Raw)
			}
		}
	}
	return c
}

// Load reads a credential from a PEM file.
func Load(file string) (*Credential, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	c, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", file, err)
	}
	c.File = file
	return c, nil
}

// Parse decodes a credential: certificate, key and authority, in PEM.
func Parse(data []byte) (*Credential, error) {
	if err := CheckJoined(data); err != nil {
		return nil, err
	}
	pair, err := parseKeyPair(data)
	if err != nil {
		return nil, err
	}
	return credentialOf(pair)
}

func credentialOf(pair tls.Certificate) (*Credential, error) {
	if len(pair.Certificate) < 2 {
		return nil, fmt.Errorf("holds %d certificates; want its own and the authority's", len(pair.Certificate))
	}
	id, err := IdentityOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	t, err := trustOf(pair.Leaf, id.Trust, pair.Certificate[1:])
	if err != nil {
		return nil, err
	}
	return newCredential(id, pair.Leaf.NotAfter, pair.Certificate[0], pair.PrivateKey, t), nil
}

func parseKeyPair(data []byte) (tls.Certificate, error) {
	blocks, err := readPEM(data)
	if err != nil {
		return tls.Certificate{}, err
	}
	var text []byte
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(block)...)
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return pair, fmt.Errorf("not a PEM certificate with its key: %w", err)
	}
	return pair, nil
}

// PEM encodes c as [Parse] reads it. The result holds the private key, if c has one.
func (c *Credential) PEM() []byte {
	text := certificatePEM(c.cert.Certificate[0])
	if c.cert.PrivateKey != nil {
		text = append(text, KeyPEM(c.cert.PrivateKey)...)
	}
	return append(text, CertificatesPEM(c.Chain()...)...)
}

// Authority returns the id of the cluster that c's first authority was made for.
// A salvaged cluster has a new id under the same authority, and a rotation changes neither.
func (c *Credential) Authority() [16]byte {
	if origin, _, isOwn := describeAuthority(c.trust.issuer()); isOwn {
		return origin
	}
	return c.Origin
}

// DrillOnly reports whether c's cluster was made for drills. Fault injection
// refuses to run in any other.
func (c *Credential) DrillOnly() bool {
	_, drillOnly, _ := describeAuthority(c.trust.issuer())
	return drillOnly
}

// ErrWrongRole is wrapped by the handshake error for a valid certificate of
// the cluster whose role is not accepted on that link.
var ErrWrongRole = errors.New("wrong role")

// An OtherClusterError is the handshake error for a node or an operator of another cluster that has the same authority.
type OtherClusterError struct {
	Peer        string
	Theirs, Own [16]byte
}

func (e OtherClusterError) Error() string {
	return fmt.Sprintf("%q belongs to cluster %x, and this is cluster %x", e.Peer, e.Theirs, e.Own)
}

// ServerTLS returns a new configuration that accepts only this cluster's
// certificates with one of the given roles. It does not check revocation.
// Change the result itself, and not a clone, or the change is lost when c adopts a renewal.
func (c *Credential) ServerTLS(accept ...Role) *tls.Config {
	config := c.baseTLS(accept)
	config.Certificates = []tls.Certificate{c.cert}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.trust.pool
	config.NextProtos = append(wire.Protocols(), "http/1.1")
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := c.Current()
		if current == c {
			return nil, nil
		}
		renewed := config.Clone()
		renewed.Certificates, renewed.ClientCAs = []tls.Certificate{current.cert}, current.trust.pool
		return renewed, nil
	}
	return config
}

// ClientTLS returns a new configuration that accepts only this cluster's
// servers of the given role, whatever address they were dialled at. A node
// offers [wire.Protocols] to a replica. A client does not, since it may speak HTTP.
//
// It works with a wrong clock: see verifyServer. Set its Time to give it a better one.
func (c *Credential) ClientTLS(server Role) *tls.Config {
	config := c.baseTLS([]Role{server})
	config.Certificates = []tls.Certificate{c.cert} // for callers to see; the next line presents it to any server
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.Current().cert, nil }
	config.RootCAs = c.trust.pool
	config.ServerName = server.ServerName()
	// crypto/tls would judge the certificate by this machine's clock alone.
	checkIdentity := config.VerifyConnection
	config.InsecureSkipVerify, config.Time = true, time.Now
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := c.verifyServer(state.PeerCertificates, config); err != nil {
			return err
		}
		return checkIdentity(state)
	}
	if server == RoleReplica && (c.Role == RoleReplica || c.Role == RoleEdge) {
		config.NextProtos = wire.Protocols()
	}
	return config
}

var curves = []tls.CurveID{tls.X25519, tls.CurveP256}

func (c *Credential) baseTLS(accept []Role) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: curves,
		// Unlike VerifyPeerCertificate, this runs on resumed connections too.
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := PeerIdentity(state)
			if err != nil {
				return err
			}
			if !slices.Contains(accept, peer.Role) {
				return fmt.Errorf("%w: %q is a %s, and this link takes %v", ErrWrongRole, peer.Name, peer.Role, accept)
			}
			// The fleet outlives a salvage. The old cluster's own members must not.
			if peer.Cluster != c.Cluster && !peer.Role.inFleet() && !c.Role.inFleet() {
				return OtherClusterError{Peer: peer.Name, Theirs: peer.Cluster, Own: c.Cluster}
			}
			if peer.Role == RoleReplica && c.Role == RoleReplica {
				return peer.checkGroup(c.Group)
			}
			if !c.Role.serves() {
				return c.Current().RevokedEdges.Check(peer)
			}
			return nil
		},
	}
}
