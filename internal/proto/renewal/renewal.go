// Package renewal has the messages and rules by which a device gets a new certificate. The device
// asks an edge, and the signer fetches the request from there. The edge is believed in nothing:
// each request carries its own proof. docs/reference/certificates.md describes the messages.
package renewal

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// ALPN is the protocol of a connection to an edge's binary port that carries one Ask and its Answer, in JSON.
	ALPN = "harrowgate-renewal"
	// MaxMessage bounds each of those, and an EST request.
	MaxMessage = 64 << 10
	// NonceSize is the length of Ask.DateNonce.
	NonceSize = 16
)

// An Ask is a client's message. An empty one asks only for the date.
type Ask struct {
	Request []byte `json:"request,omitempty"` // a certificate signing request, in DER
	Proof   []byte `json:"proof,omitempty"`   // see ProofName
	// Confirm, in place of those, asks the signer to record that the certificate of this connection is in use.
	Confirm bool   `json:"confirm,omitempty"`
	Holder  Holder `json:"holder,omitempty"` // with Confirm
	// DateNonce, in place of all those, asks for the authority's word on the date: see pki.Authority.AttestDate.
	DateNonce []byte `json:"date_nonce,omitempty"`
	// Authorities asks instead for the authorities' certificates, in a message that the device's own authority has signed.
	Authorities bool `json:"authorities,omitempty"`
}

// IsForAttestation reports whether it has DateNonce or Authorities.
func (a Ask) IsForAttestation() bool { return a.Authorities || len(a.DateNonce) > 0 }

// An Answer is the edge's.
type Answer struct {
	Date         int64  `json:"date_ms"` // the cluster's, in Unix milliseconds
	Certificates string `json:"certificates,omitempty"`
	Error        string `json:"error,omitempty"`
	// Witnesses answer a DateNonce if the signer does not: see pki.Credential.WitnessDate.
	Witnesses [][]byte `json:"witnesses,omitempty"`
}

// ProofName returns the common name of a proof. That is a second signing request, by which
// the key of a device's present certificate agrees to a first request that is for another key.
func ProofName(request []byte) string {
	sum := sha256.Sum256(request)
	return hex.EncodeToString(sum[:])
}

// Check returns the signing request, if the holder of a certificate's key has made it or agreed to it.
func (a Ask) Check(holder crypto.PublicKey) (*x509.CertificateRequest, error) {
	request, err := pki.ParseRequest(a.Request)
	if err != nil {
		return nil, fmt.Errorf("the request %w", err)
	}
	if pki.SameKey(request.PublicKey, holder) {
		return request, nil
	}
	if len(a.Proof) == 0 {
		return nil, errors.New("the request is for another key than the certificate's, and has no proof that the two belong together: use the same key, or send Harrowgate-Proof")
	}
	proof, err := pki.ParseRequest(a.Proof)
	if err != nil {
		return nil, fmt.Errorf("the proof %w", err)
	}
	if !pki.SameKey(proof.PublicKey, holder) || proof.Subject.CommonName != ProofName(request.Raw) {
		return nil, errors.New("the proof is not by the certificate's key, or its common name is not the SHA-256 of the request")
	}
	return request, nil
}

// Due returns when a client renews: in the first half of the last third of its certificate's life, or
// earlier if an edge's certificate asks for that. The time looks random, and is the same after a restart.
func Due(own *pki.Credential, edge pki.Edition) time.Time {
	sum := sha256.Sum256(own.Certificate().Raw)
	chance := float64(binary.BigEndian.Uint32(sum[:])) / (1 << 32)
	began := own.Began()
	due := began.Add(time.Duration(float64(own.Expires.Sub(began)) * (4 + chance) / 6))
	if from := time.Unix(edge.RenewFrom, 0); began.Before(from) {
		if asked := from.Add(time.Duration(float64(time.Unix(edge.RenewBy, 0).Sub(from)) * chance)); asked.Before(due) {
			return asked
		}
	}
	return due
}
