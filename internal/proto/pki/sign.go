package pki

import (
	"crypto"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A node signs a message that others pass on. The purpose keeps a signature from being of use anywhere else.
//
//	| length 2 | certificate | length 2 | ECDSA signature of the purpose, a zero byte and the message | message |
//
// A spare's certificate is followed, within that length, by its claim to a seat.

// Sign returns a message with c's certificate and signature. The key must be one that Issue has made.
func (c *Credential) Sign(purpose string, message []byte) ([]byte, error) {
	c = c.Current()
	key, ok := c.cert.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("the credential of %s has no key to sign with", c.Name)
	}
	digest := sha256.Sum256(signedText(purpose, message))
	signature, err := key.Sign(rand.Reader, digest[:], crypto.SHA256)
	chain := c.cert.Certificate[0]
	if c.unseated != nil {
		chain = slices.Concat(chain, c.cert.Certificate[len(c.cert.Certificate)-1])
	}
	var signed []byte
	for _, part := range [][]byte{chain, signature} {
		signed = append(binary.LittleEndian.AppendUint16(signed, uint16(len(part))), part...)
	}
	return append(signed, message...), err
}

// Secret derives 32 bytes for one purpose from c's private key.
func (c *Credential) Secret(purpose string) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.Current().cert.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, key, nil, purpose, sha256.Size)
}

func signedText(purpose string, message []byte) []byte {
	return slices.Concat([]byte(purpose), []byte{0}, message)
}

// Verify returns the message in what Sign made, and who signed it. That is a member of c's
// cluster, whose certificate is valid at a time. It checks neither revocation nor a spare's claim to a seat.
func (c *Credential) Verify(purpose string, signed []byte, now time.Time) (signer Identity, message []byte, err error) {
	parts := wire.NewCursor(signed)
	der := parts.Bytes(int(parts.U16()))
	signature := parts.Bytes(int(parts.U16()))
	message = parts.Rest()
	chain, err := x509.ParseCertificates(der)
	if err == nil && len(chain) == 0 {
		err = errors.New("it has no certificate")
	}
	if err == nil {
		_, err = c.Current().trust.verify(chain[0], now)
	}
	if err == nil {
		err = chain[0].CheckSignature(x509.ECDSAWithSHA256, signedText(purpose, message), signature)
	}
	if err == nil {
		signer, err = identityOfChain(chain)
	}
	if err == nil && signer.Cluster != c.Cluster {
		err = errors.New("its signer belongs to another cluster")
	}
	if err != nil {
		return Identity{}, nil, fmt.Errorf("a signed message: %w", err)
	}
	return signer, message, nil
}
