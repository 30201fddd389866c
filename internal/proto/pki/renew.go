package pki

import (
	"crypto"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"
)

// An Edition is what differs between a certificate and its renewals. The authority fills it in.
type Edition struct {
	Renewed uint64 // Unix nanoseconds, or 0 in the first
	Trust   []Pin  // during a rotation, the old authority, then the new, and then any lost ones
	// RenewFrom and RenewBy are in an edge's certificate during a rotation, as Unix
	// seconds. Clients whose certificates are older than both renew at a random time between them.
	RenewFrom, RenewBy int64
	Origin             [16]byte // see Credential.Authority; only under a utility's authority, whose own certificate does not say
	RevokedEdges       RevokedEdges
}

func (e Edition) addTo(query url.Values) {
	if e.Renewed != 0 {
		query.Set("renewed", fmt.Sprint(e.Renewed))
	}
	for _, pin := range e.Trust {
		query.Add("trust", string(pin))
	}
	if e.RenewBy != 0 {
		query.Set("renew", fmt.Sprintf("%d-%d", e.RenewFrom, e.RenewBy))
	}
	if e.Origin != [16]byte{} {
		query.Set("origin", hex.EncodeToString(e.Origin[:]))
	}
}

func editionIn(query url.Values) (e Edition, err error) {
	scan := func(key, format string, into ...any) {
		if query.Has(key) && err == nil {
			_, err = fmt.Sscanf(query.Get(key), format, into...)
		}
	}
	var origin []byte
	scan("renewed", "%d", &e.Renewed)
	scan("renew", "%d-%d", &e.RenewFrom, &e.RenewBy)
	scan("origin", "%x", &origin)
	copy(e.Origin[:], origin)
	for _, pin := range query["trust"] {
		e.Trust = append(e.Trust, Pin(pin))
	}
	return e, err
}

// Began returns when this certificate was signed.
func (id Identity) Began() time.Time { return time.Unix(0, int64(max(id.Issued, id.Renewed))) }

// SameGrant reports whether two certificates are the same one, or renewals of it.
func (id Identity) SameGrant(other Identity) bool {
	id.Edition, other.Edition = Edition{}, Edition{}
	// A signer of version 0.5.0 leaves these out.
	id.Precedents, other.Precedents = "", ""
	if id.Role.inFleet() { // the fleet outlives a salvage
		id.Cluster = other.Cluster
	}
	return id.Name == other.Name && *id.uri(id.Cluster) == *other.uri(other.Cluster)
}

// Renew certifies a key with the name, rights and time of issue of an earlier certificate, for a lifetime from now.
// So any revocation that covers the earlier one covers it too.
func (a *Authority) Renew(key crypto.PublicKey, lifetime time.Duration, earlier Identity, hosts ...string) (*Credential, error) {
	renewed := max(uint64(time.Now().UnixNano()), earlier.Issued+1, earlier.Renewed+1)
	return a.certify(key, lifetime, earlier, renewed, hosts)
}

// Verify returns the identity in a certificate that one of a's authorities has issued, and that is valid at a time.
func (a *Authority) Verify(cert *x509.Certificate, at time.Time) (Identity, Pin, error) {
	issuer, err := a.trustFor(a.signers[0]).verify(cert, at)
	if err != nil {
		return Identity{}, "", err
	}
	id, err := IdentityOf(cert)
	return id, PinOf(issuer), err
}

// Successor checks that some certificates in PEM are a renewal of c, and returns them as a credential.
// key is the one that they certify, or nil for c's own. Their authority must be one that c trusts,
// or one of vouched, which the caller has read in a certificate that c accepts.
func (c *Credential) Successor(certificates []byte, key crypto.PrivateKey, vouched ...Pin) (*Credential, error) {
	if seat, _ := seatOf(c.Identity); c.unseated != nil {
		next, err := c.unseated.Successor(certificates, key, vouched...)
		if err != nil {
			return nil, err
		}
		return next.Seated(seat)
	}
	if key == nil {
		key = c.cert.PrivateKey
	}
	var text []byte
	for _, der := range pemBlocks(certificates, certificateBlock) {
		text = append(text, certificatePEM(der)...)
	}
	next, err := Parse(append(text, KeyPEM(key)...))
	if err != nil {
		return nil, fmt.Errorf("the new certificate: %w", err)
	}
	issuer := next.trust.issuer()
	switch {
	case !slices.ContainsFunc(c.trust.authorities, issuer.Equal) && !slices.Contains(vouched, PinOf(issuer)),
		next.Certificate().CheckSignatureFrom(issuer) != nil:
		return nil, errors.New("the new certificate is not from a trusted authority")
	case len(c.Trust) > 1 && next.Issuer() != c.Trust[1] && !slices.Contains(next.Trust, c.Trust[1]):
		return nil, errors.New("the new certificate drops the authority that a rotation has brought in; use a newer copy of authority/")
	case len(c.Trust) == 0 && len(next.Trust) > 1 && next.Trust[1] == c.Issuer():
		return nil, errors.New("the new certificate brings back an authority that has been retired; use a newer copy of authority/")
	case !next.SameGrant(c.Identity):
		return nil, errors.New("the new certificate has another name, other rights or another time of issue")
	case next.Renewed <= c.Renewed:
		return nil, errors.New("the new certificate is no newer than the present one")
	}
	return next, nil
}

// Adopt makes a Successor of c the one that Current returns, and that c's TLS configurations use for new connections.
func (c *Credential) Adopt(next *Credential) { c.adopted.Store(next) }

// Current returns the renewal that c last adopted, or c.
func (c *Credential) Current() *Credential {
	if next := c.adopted.Load(); next != nil {
		return next
	}
	return c
}

// ResumeWith has a configuration from c.ServerTLS resume the sessions of all servers that share a secret.
// Each stage of a rotation ends those, as does an edge's revocation, since a client that resumes one does not see the server's new certificate.
func (c *Credential) ResumeWith(config *tls.Config, secret [32]byte) {
	keys := func(e Edition) [][32]byte {
		if len(e.Trust)+len(e.RevokedEdges) == 0 {
			return [][32]byte{secret}
		}
		mac := hmac.New(sha256.New, secret[:])
		fmt.Fprint(mac, e.Trust, e.RenewFrom, e.RenewBy)
		for _, r := range e.RevokedEdges {
			fmt.Fprint(mac, r)
		}
		return [][32]byte{[32]byte(mac.Sum(nil))}
	}
	config.SetSessionTicketKeys(keys(c.Edition))
	choose := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		edition := c.Current().Edition // read first, so that no new key goes with an old certificate
		chosen, err := choose(hello)
		if chosen != nil {
			chosen.SetSessionTicketKeys(keys(edition))
		}
		return chosen, err
	}
}

// Certificate returns c's own certificate.
func (c *Credential) Certificate() *x509.Certificate {
	cert, _ := x509.ParseCertificate(c.cert.Certificate[0]) // it was made or parsed by crypto/x509
	return cert
}
