package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"net/url"
	"slices"
	"time"
)

// An attested date is a certificate that begins at that date, and has a client's nonce. It has no
// identity, and nobody keeps its key. Any TLS library can check it, and no edge can forge it.
const dateRole = "date"

// AttestDate returns one in PEM. It is signed by the authority with a pin.
func (a *Authority) AttestDate(issuer Pin, nonce []byte, date time.Time) ([]byte, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	signer := a.signerWith(issuer)
	host := signer.uriHost(a.cluster)
	uri := &url.URL{Scheme: uriScheme, Host: hex.EncodeToString(host[:]), Path: "/" + uriVersion + "/" + dateRole, RawQuery: "nonce=" + hex.EncodeToString(nonce)}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: dateRole}, URIs: []*url.URL{uri}, NotBefore: date, NotAfter: date}
	der, err := x509.CreateCertificate(rand.Reader, template, signer.cert, key.Public(), signer.key)
	return certificatePEM(der), err
}

// AttestedDate returns the date that one of c's authorities has attested for a nonce.
func (c *Credential) AttestedDate(text, nonce []byte) (time.Time, error) {
	certs, err := ParseCertificates(text)
	if err != nil || len(certs) == 0 {
		return time.Time{}, errNotAttested
	}
	_, role, query, err := parseURI(certs[0])
	hasSigned := func(authority *x509.Certificate) bool { return certs[0].CheckSignatureFrom(authority) == nil }
	if err != nil || role != dateRole || query.Get("nonce") != hex.EncodeToString(nonce) || !slices.ContainsFunc(c.trust.authorities, hasSigned) {
		return time.Time{}, errNotAttested
	}
	return certs[0].NotBefore, nil
}

var errNotAttested = errors.New("the answer is not the authority's statement of the date")

// An Order is a text under the authority's signature, so that an edge can carry it to a replica and cannot forge one.
type Order struct {
	Text      []byte `json:"text"`
	Signature []byte `json:"signature"`
}

// signed returns bytes that no certificate or other message of the authority begins with.
func (o *Order) signed() []byte { return append([]byte("harrowgate order\x00"), o.Text...) }

// SignOrder uses the authority that signs for the nodes, which they all trust.
func (a *Authority) SignOrder(text []byte) (o *Order, err error) {
	o = &Order{Text: text}
	digest := sha256.Sum256(o.signed())
	o.Signature, err = a.signerFor(RoleEdge).key.Sign(rand.Reader, digest[:], crypto.SHA256)
	return o, err
}

// Obeys reports whether one of c's authorities has signed an order.
func (c *Credential) Obeys(o *Order) bool {
	return slices.ContainsFunc(c.trust.authorities, func(authority *x509.Certificate) bool {
		return authority.CheckSignature(x509.ECDSAWithSHA256, o.signed(), o.Signature) == nil
	})
}

// SigningKey returns the certificate and key of the authority with a pin, or else of the one that signs for the edges.
func (a *Authority) SigningKey(pin Pin) (*x509.Certificate, crypto.Signer) {
	s := a.signerWith(pin)
	return s.cert, s.key
}

func (a *Authority) signerWith(pin Pin) keyPair {
	s := a.signerFor(RoleEdge)
	if at := slices.IndexFunc(a.signers, func(s keyPair) bool { return PinOf(s.cert) == pin }); at >= 0 {
		s = a.signers[at]
	}
	return s
}
