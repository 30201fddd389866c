package pki

import (
	"fmt"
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
		if a.knowsItsPast() {
			return !a.Has(t.Pin) && !slices.Contains(a.retired, t.Pin)
		}
		// Only the dates are left to go by. An authority that Harrowgate makes begins a day early, and a utility's may not.
		if _, _, isOwn := describeAuthority(newest); !isOwn {
			t.Since = t.Since.Add(backdate)
		}
		return !a.Has(t.Pin) && !newest.NotBefore.After(t.Since)
	})
}

// knowsItsPast reports whether a has, or lists as retired, every authority that the cluster had before it.
func (a *Authority) knowsItsPast() bool {
	oldest := a.signers[0].cert
	return len(a.retired) > 0 || isSelfSigned(oldest) && oldest.Subject.CommonName == fmt.Sprintf("Harrowgate %x", a.origin)
}
