package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// A larger RSA key would make each of its handshakes dear for an edge.
const minRSABits, maxRSABits = 2048, 4096

// LoadRequest returns the public key in a certificate signing request, which is PEM or DER.
// Nothing else in it is used: the authority decides a certificate's name and rights.
func LoadRequest(file string) (crypto.PublicKey, error) {
	der, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	request, err := ParseRequest(der)
	if err != nil {
		return nil, fmt.Errorf("%s %w", file, err)
	}
	return request.PublicKey, nil
}

// ParseRequest reads and checks a certificate signing request in PEM or DER. Its error reads on from the request's name.
func ParseRequest(data []byte) (*x509.CertificateRequest, error) {
	if blocks := pemBlocks(data, requestBlock, "NEW "+requestBlock); len(blocks) > 0 {
		data = blocks[0]
	}
	request, err := x509.ParseCertificateRequest(data)
	if err != nil {
		return nil, errors.New(`is not a certificate signing request, such as "openssl req -new" writes`)
	}
	if !isUsable(request.PublicKey) {
		return nil, fmt.Errorf("has a key that an edge does not take; use P-256, P-384, Ed25519, or RSA of %d to %d bits", minRSABits, maxRSABits)
	}
	if err := request.CheckSignature(); err != nil {
		return nil, fmt.Errorf("is not signed by its own key: %w", err)
	}
	return request, nil
}

// Request returns a certificate signing request for c's key, in DER.
func (c *Credential) Request(commonName string) ([]byte, error) {
	return NewRequest(c.cert.PrivateKey, commonName)
}

// NewRequest returns a certificate signing request, in DER.
func NewRequest(key crypto.PrivateKey, commonName string) ([]byte, error) {
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: commonName}}, key)
}

// NewAuthorityRequest returns, in PEM, a request for an intermediate authority that signs no further ones.
func NewAuthorityRequest(key crypto.Signer, subject pkix.Name) ([]byte, error) {
	constraints, _ := asn1.Marshal(struct {
		IsCA       bool
		MaxPathLen int
	}{IsCA: true})
	usage, _ := asn1.Marshal(asn1.BitString{Bytes: []byte{0b0000_0100}, BitLength: 6}) // keyCertSign: RFC 5280, 4.2.1.3
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject, ExtraExtensions: []pkix.Extension{
		{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Critical: true, Value: constraints},
		{Id: asn1.ObjectIdentifier{2, 5, 29, 15}, Critical: true, Value: usage},
	}}, key)
	return pem.EncodeToMemory(&pem.Block{Type: requestBlock, Bytes: der}), err
}

func isUsable(key crypto.PublicKey) bool {
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		return key.Curve == elliptic.P256() || key.Curve == elliptic.P384()
	case *rsa.PublicKey:
		return key.N.BitLen() >= minRSABits && key.N.BitLen() <= maxRSABits
	case ed25519.PublicKey:
		return true
	}
	return false
}

// LoadCertificate is [Load] for a file that may lack the key. The result cannot connect.
func LoadCertificate(file string) (*Credential, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	c, err := ParseCertificate(data)
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", file, err)
	}
	return c, nil
}

// ParseCertificate is [Parse] for text that may lack the key. The result cannot connect.
func ParseCertificate(data []byte) (*Credential, error) {
	if err := CheckJoined(data); err != nil {
		return nil, err
	}
	chain := pemBlocks(data, certificateBlock)
	if len(chain) == 0 {
		return nil, errors.New("not a PEM certificate")
	}
	leaf, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return nil, err
	}
	return credentialOf(tls.Certificate{Certificate: chain, Leaf: leaf})
}
