package pki

import (
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Stage is how far a rotation from an old authority to a new one has got.
// It moves on only when every node has the certificate that the present stage gives it.
type Stage string

// The stages, in order.
const (
	Settled     Stage = ""            // there is one authority
	Introducing Stage = "introducing" // both are trusted, and the old one signs everything
	Renewing    Stage = "renewing"    // the new one signs for clients, and the old one for nodes
	Retiring    Stage = "retiring"    // both are trusted, and the new one signs everything
)

// A Rotation is the state of one.
type Rotation struct {
	Stage Stage `json:"stage,omitempty"`
	// RenewFrom and RenewBy are given to edges while the stage is Renewing: see Edition.
	RenewFrom int64 `json:"renew_from,omitempty"`
	RenewBy   int64 `json:"renew_by,omitempty"`
}

// Rotation returns a's.
func (a *Authority) Rotation() Rotation { return a.rotation }

// At returns a at another point of its rotation. Settled drops the old authority and its key.
func (a *Authority) At(r Rotation) *Authority {
	next := *a
	if next.rotation = r; r.Stage == Settled {
		next.signers, next.lost = a.signers[len(a.signers)-1:], nil
		if len(a.signers) > 1 && a.knowsItsPast() {
			next.retired = slices.Concat(a.retired, a.Outgoing())
		}
	}
	return &next
}

// WithLost returns a with the new authorities of earlier rotations, whose keys are lost. The latest comes first.
// The next rotation trusts them to its end, so that their clients can renew.
func (a *Authority) WithLost(lost []*x509.Certificate) *Authority {
	next := *a
	next.lost = lost
	return &next
}

// Outgoing returns the pins of the authorities that the end of a's rotation retires: the old one, and any lost ones.
func (a *Authority) Outgoing() []Pin { return append([]Pin{PinOf(a.signers[0].cert)}, a.lostPins()...) }

func (a *Authority) lostPins() (pins []Pin) {
	for _, cert := range a.lost {
		pins = append(pins, PinOf(cert))
	}
	return pins
}

// Certificates returns those of the authorities, the old one first.
func (a *Authority) Certificates() (certs []*x509.Certificate) {
	for _, s := range a.signers {
		certs = append(certs, s.cert)
	}
	return certs
}

// Newest returns the pin of the only authority, or of a rotation's new one.
func (a *Authority) Newest() Pin { return PinOf(a.signers[len(a.signers)-1].cert) }

// Has reports whether a pin is that of one of a's authorities.
func (a *Authority) Has(pin Pin) bool {
	return slices.ContainsFunc(a.signers, func(s keyPair) bool { return PinOf(s.cert) == pin }) || slices.Contains(a.lostPins(), pin)
}

// IssuerOf returns which of a's authorities has signed a certificate, if any has. It checks no date.
func (a *Authority) IssuerOf(cert *x509.Certificate) Pin {
	for _, s := range a.signers {
		if cert.CheckSignatureFrom(s.cert) == nil {
			return PinOf(s.cert)
		}
	}
	return ""
}

func (a *Authority) signerFor(role Role) keyPair {
	if stage := a.rotation.Stage; stage == Introducing || stage == Renewing && role.serves() {
		return a.signers[0]
	}
	return a.signers[len(a.signers)-1]
}

func (a *Authority) editionFor(role Role) (e Edition) {
	if len(a.signers) > 1 {
		e.Trust = append([]Pin{PinOf(a.signers[0].cert), PinOf(a.signers[1].cert)}, a.lostPins()...)
	}
	if role == RoleEdge && a.rotation.Stage == Renewing {
		e.RenewFrom, e.RenewBy = a.rotation.RenewFrom, a.rotation.RenewBy
	}
	if _, _, isOwn := describeAuthority(a.signerFor(role).cert); !isOwn {
		e.Origin = a.origin
	}
	return e
}

// ErrRotating refuses a second rotation.
var ErrRotating = errors.New(`a rotation is under way; finish it first, with "harrowgate authority retire"`)

// Rotate begins a rotation to a new authority that signs its own certificate.
func (a *Authority) Rotate() (*Authority, error) {
	next, err := newSigner(a.origin, a.DrillOnly(), " "+time.Now().UTC().Format("20060102-150405.000"))
	if err != nil {
		return nil, err
	}
	return a.introduce(next)
}

func (a *Authority) introduce(next keyPair) (*Authority, error) {
	if a.rotation.Stage != Settled {
		return nil, ErrRotating
	}
	rotating := a.At(Rotation{Stage: Introducing})
	rotating.signers = []keyPair{a.signers[0], next}
	return rotating, nil
}

// maxAbove bounds the certificates above a utility's intermediate. Clients such as curl send them all in each handshake.
const maxAbove = 4

// Install begins a rotation to an intermediate authority that a utility has signed for a key.
// certs has its certificate and any of those above it, in any order. hosts are the nodes' names, which it must be able to certify.
func (a *Authority) Install(key crypto.Signer, certs []*x509.Certificate, hosts []string) (*Authority, error) {
	if a.DrillOnly() {
		return nil, errors.New("a cluster that was made for drills keeps an authority of its own")
	}
	at := slices.IndexFunc(certs, func(cert *x509.Certificate) bool { return SameKey(cert.PublicKey, key.Public()) })
	if at < 0 {
		return nil, errors.New(`none of its certificates is for the key of "harrowgate authority request"`)
	}
	next := keyPair{cert: certs[at], key: key}
	if usage := next.cert.KeyUsage; !next.cert.IsCA || usage != 0 && usage&x509.KeyUsageCertSign == 0 {
		return nil, errors.New("the certificate may not sign others: it needs basicConstraints=CA:TRUE and keyUsage=keyCertSign")
	}
	top := next.cert
	for !isSelfSigned(top) {
		at := slices.IndexFunc(certs, func(cert *x509.Certificate) bool { return top.CheckSignatureFrom(cert) == nil })
		if at < 0 {
			break
		}
		if top, next.above = certs[at], append(next.above, certs[at]); len(next.above) > maxAbove {
			return nil, fmt.Errorf("it has more than %d certificates above the cluster's", maxAbove)
		}
	}
	for _, cert := range certs {
		if !cert.Equal(next.cert) && !slices.ContainsFunc(next.above, cert.Equal) {
			return nil, fmt.Errorf("%q is not part of the chain above the cluster's certificate", cert.Subject)
		}
	}
	rotating, err := a.introduce(next)
	if err != nil {
		return nil, err
	}
	// Dates, and constraints on names, usages and the path's length, all show in a trial.
	trial, err := rotating.At(Rotation{}).Issue(Identity{Name: EdgeName(0), Role: RoleEdge}, append(hosts, RoleReplica.ServerName())...)
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if err == nil {
			_, err = trial.Certificate().Verify(x509.VerifyOptions{Roots: Pool(top), Intermediates: Pool(certs...), KeyUsages: []x509.ExtKeyUsage{usage}})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("an edge's certificate would not be valid under it: %w", err)
	}
	return rotating, nil
}

// SameKey reports whether two public keys are one.
func SameKey(a, b crypto.PublicKey) bool {
	key, ok := a.(interface{ Equal(crypto.PublicKey) bool })
	return ok && key.Equal(b)
}
