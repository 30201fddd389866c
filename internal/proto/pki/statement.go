package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

// When an operator says that a cluster replaces its parent, the authority writes that into the certificates
// of the new cluster's edges. Each of those is then a signed statement, which is public and which anybody may carry.

// MaxReplaced bounds Identity.Replaces.
const MaxReplaced = 8

// VisitorName is that of an edge's credential that only shows a statement in handshakes. It is not valid for a server, so it cannot pose as an edge.
const VisitorName = "visitor"

// MaxStatement bounds a statement's bytes.
const MaxStatement = 8 << 10

// ErrNoStatement is wrapped by the error for anything that does not prove a cluster to be replaced.
var ErrNoStatement = errors.New("it is not the authority's statement that this cluster has been replaced")

// ReplacedBy returns the cluster that replaces c's own, if a statement in DER or PEM proves that there is one.
// A statement stays true when its certificate has expired or is revoked.
func (c *Credential) ReplacedBy(statement []byte) (successor [16]byte, err error) {
	if len(statement) > MaxStatement {
		return successor, fmt.Errorf("%w: it has over %d bytes", ErrNoStatement, MaxStatement)
	}
	cert, err := x509.ParseCertificate(statementDER(statement))
	if err == nil {
		t := c.Current().trust
		_, err = t.verify(cert, t.notBefore(cert.NotBefore, cert))
	}
	var id Identity
	if err == nil {
		id, err = IdentityOf(cert)
	}
	if err == nil && !slices.Contains(id.Replaces, c.Cluster) {
		err = fmt.Errorf("it does not name cluster %x", c.Cluster)
	}
	if err != nil {
		return successor, fmt.Errorf("%w: %w", ErrNoStatement, err)
	}
	return id.Cluster, nil
}

// Statement returns c's certificate alone, in PEM.
func (c *Credential) Statement() []byte { return certificatePEM(c.cert.Certificate[0]) }

// StatementPEM returns a statement in PEM.
func StatementPEM(statement []byte) []byte { return certificatePEM(statementDER(statement)) }

// Replaced returns the clusters that a statement names. It does not verify it.
func Replaced(statement []byte) ([][16]byte, error) {
	cert, err := x509.ParseCertificate(statementDER(statement))
	if err != nil {
		return nil, err
	}
	id, err := IdentityOf(cert)
	return id.Replaces, err
}

func statementDER(statement []byte) []byte {
	if block, _ := pem.Decode(statement); block != nil {
		return block.Bytes
	}
	return statement
}
