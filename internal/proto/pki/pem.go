package pki

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/textfile"
)

const (
	certificateBlock = "CERTIFICATE"
	requestBlock     = "CERTIFICATE REQUEST"
	keyBlock         = "PRIVATE KEY"

	blockBegin, blockEnd = "-----BEGIN ", "-----END "
)

// pemText returns the text of a file as editors save it. Files that were joined may bring a byte order mark each, and lack a last line end.
func pemText(data []byte) []byte {
	data, _ = textfile.Decode(data) // what is not text has no blocks
	return bytes.ReplaceAll(data, []byte("\ufeff"), nil)
}

// readPEM returns the blocks of a file, and fails if one of them cannot be read.
func readPEM(data []byte) (blocks []*pem.Block, _ error) {
	pieces := strings.Split(string(pemText(data)), blockBegin)
	line := 1 + strings.Count(pieces[0], "\n")
	for _, piece := range pieces[1:] {
		block, _ := pem.Decode([]byte(blockBegin + piece))
		if block == nil {
			return nil, fmt.Errorf("%w at line %d: it is indented, cut short or damaged", ErrBadBlock, line)
		}
		blocks, line = append(blocks, block), line+strings.Count(piece, "\n")
	}
	return blocks, nil
}

// ErrBadBlock is the cause for PEM text of which a part cannot be read.
var ErrBadBlock = errors.New("cannot read the PEM block")

// pemBlocks returns the contents of the blocks of some types, or none if any block cannot be read.
func pemBlocks(data []byte, types ...string) (contents [][]byte) {
	blocks, _ := readPEM(data)
	for _, block := range blocks {
		if slices.Contains(types, block.Type) {
			contents = append(contents, block.Bytes)
		}
	}
	return contents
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
	if err := CheckJoined(text); err != nil {
		return nil, err
	}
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
