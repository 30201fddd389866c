package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"corvale.example/harrowgate/internal/base/textfile"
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
	if blocks := pemBlocks(der, "CERTIFICATE REQUEST", "NEW CERTIFICATE REQUEST"); len(blocks) > 0 {
		der = blocks[0]
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, fmt.Errorf("%s is not a certificate signing request, such as \"openssl req -new\" writes", file)
	}
	if err := request.CheckSignature(); err != nil {
		return nil, fmt.Errorf("%s is not signed by its own key: %w", file, err)
	}
	if !isUsable(request.PublicKey) {
		return nil, fmt.Errorf("%s has a key that an edge does not take; use P-256, P-384, Ed25519, or RSA of %d to %d bits", file, minRSABits, maxRSABits)
	}
	return request.PublicKey, nil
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

func pemBlocks(data []byte, types ...string) (blocks [][]byte) {
	data, _ = textfile.Decode(data) // what is not text has no blocks
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		for _, wanted := range types {
			if block.Type == wanted {
				blocks = append(blocks, block.Bytes)
			}
		}
	}
	return blocks
}

// LoadCertificate is [Load] for a file that may lack the key. The result cannot connect.
func LoadCertificate(file string) (*Credential, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	c, err := parseCertificates(pemBlocks(data, "CERTIFICATE"))
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", file, err)
	}
	return c, nil
}

func parseCertificates(chain [][]byte) (*Credential, error) {
	if len(chain) == 0 {
		return nil, errors.New("not a PEM certificate")
	}
	leaf, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return nil, err
	}
	return credentialOf(tls.Certificate{Certificate: chain, Leaf: leaf})
}
