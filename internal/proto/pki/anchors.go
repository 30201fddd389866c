package pki

import (
	"crypto/x509"
	"slices"
	"time"
)

// An Anchor describes an authority that a cluster trusts. It has nothing secret.
type Anchor struct {
	Pin   Pin       `json:"pin"`
	Since time.Time `json:"since"` // when its certificate begins
}

// Anchors describes c.Authorities.
func (c *Credential) Anchors() (anchors []Anchor) {
	for _, cert := range c.trust.authorities {
		anchors = append(anchors, Anchor{PinOf(cert), cert.NotBefore})
	}
	return anchors
}

// Predates reports whether a was copied before its cluster came to trust some authorities:
// it lacks one that is newer than its own, or it has one that the cluster has retired.
func (a *Authority) Predates(trusted []Anchor) bool {
	own := a.Certificates()
	newest := own[len(own)-1]
	if len(trusted) == 1 && trusted[0].Pin == PinOf(newest) {
		return len(own) > 1
	}
	return slices.ContainsFunc(trusted, func(t Anchor) bool {
		return !newest.NotBefore.After(t.Since) && !slices.ContainsFunc(own, func(cert *x509.Certificate) bool { return PinOf(cert) == t.Pin })
	})
}
