package pki

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/base/textfile"
)

const (
	certificateBlock = "CERTIFICATE"
	requestBlock     = "CERTIFICATE REQUEST"
	keyBlock         = "PRIVATE KEY"
)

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

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der})
}

// CertificatesPEM encodes certificates.
func CertificatesPEM(certs ...*x509.Certificate) (text []byte) {
	for _, cert := range certs {
		text = append(text, certificatePEM(cert.Raw)...)
	}
	return text
}

// ParseCertificates returns the certificates in PEM text, of which there must be one at least.
func ParseCertificates(text []byte) ([]*x509.Certificate, error) {
	blocks := pemBlocks(text, certificateBlock)
	if len(blocks) == 0 {
		return nil, errors.New("not a PEM certificate")
	}
	return x509.ParseCertificates(slices.Concat(blocks...))
}

// KeyPEM encodes a private key.
func KeyPEM(key crypto.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // the key was generated or parsed by crypto/x509's rules
	}
	return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der})
}

// ParseKey decodes what KeyPEM encodes.
func ParseKey(text []byte) (crypto.Signer, error) {
	key, _ := x509.ParsePKCS8PrivateKey(slices.Concat(pemBlocks(text, keyBlock)...))
	if signer, signs := key.(crypto.Signer); signs {
		return signer, nil
	}
	return nil, errors.New("not a PEM private key")
}
