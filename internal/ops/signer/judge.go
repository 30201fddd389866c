package signer

import (
	"cmp"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// A judge decides requests. It does no I/O, and believes nothing of a job that the job does not prove.
type judge struct {
	authority *pki.Authority
	factories *x509.CertPool
	now       time.Time
}

// A claim is what a job has proved.
type claim struct {
	key     crypto.PublicKey // that is to be certified
	subject string           // the common name that it asks for, if any
	names   []string         // that it may be for, the likeliest first

	present  pki.Identity // in a renewal
	issuer   pki.Pin
	expires  time.Time
	vouchers []pki.Pin // in an enrolment, the factories whose device it is
	label    pkix.Name // its factory certificate's subject
	device   []byte    // and the hash of its factory key
}

// prove checks a job's signatures.
func (j judge) prove(job renewal.Job) (c claim, err error) {
	chain, err := x509.ParseCertificates(slices.Concat(job.Chain...))
	if err != nil || len(chain) == 0 {
		return c, errors.New("the device's certificate cannot be read")
	}
	leaf := chain[0]
	if job.Enrol {
		var chains [][]*x509.Certificate
		chains, err = leaf.Verify(x509.VerifyOptions{
			Roots: j.factories, Intermediates: pki.Pool(chain[1:]...), CurrentTime: j.now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		})
		for _, found := range chains {
			c.vouchers = append(c.vouchers, pki.PinOf(found[len(found)-1]))
		}
		device := sha256.Sum256(leaf.RawSubjectPublicKeyInfo)
		c.device, c.label = device[:], leaf.Subject
		c.names = slices.DeleteFunc([]string{leaf.Subject.CommonName, leaf.Subject.SerialNumber}, func(name string) bool { return pki.CheckName(name) != nil })
	} else {
		c.present, c.issuer, err = j.authority.Verify(leaf, j.now)
		c.names, c.expires = []string{c.present.Name}, leaf.NotAfter
	}
	if err != nil {
		return claim{}, fmt.Errorf("the device's certificate is not accepted: %w", err)
	}
	request, err := job.Check(leaf.PublicKey)
	if err != nil {
		return c, err
	}
	c.key, c.subject = request.PublicKey, request.Subject.CommonName
	if c.subject != "" && !slices.Contains(c.names, c.subject) {
		return c, fmt.Errorf("the request is for the name %q, and the device's certificate is for %q", c.subject, c.names)
	}
	return c, nil
}

// newest returns the last issued of the grants that match, or the zero Grant.
func newest(grants []registry.Grant, matches func(registry.Grant) bool) (last registry.Grant) {
	for _, g := range grants {
		if matches(g) && g.Issued > last.Issued {
			last = g
		}
	}
	return last
}

// grantFor returns what a claim entitles its device to.
func (j judge) grantFor(c claim, register registry.Register) (registry.Grant, error) {
	if c.device != nil {
		return enrolmentFor(c, register)
	}
	id := c.present
	if id.Role != pki.RoleGateway && id.Role != pki.RoleConsumer {
		return registry.Grant{}, fmt.Errorf("only gateways and consumers renew in the field, and %q has the role %s", id.Name, id.Role)
	}
	last := newest(register.Grants[id.Name], func(g registry.Grant) bool { return g.Role == id.Role })
	if own := newest(register.Grants[id.Name], func(g registry.Grant) bool { return g.Issued == id.Issued }); own.IsEnrolment() {
		enrolment, replacedBefore := registry.Enrolment(register.Grants[id.Name])
		if !enrolment.SameRights(own) {
			return enrolment, fmt.Errorf("%q has been issued anew by an enrolment with other rights, so its device must enrol again", id.Name)
		} else if id.Issued >= max(replacedBefore, enrolment.Readmitted) {
			last = own // a later enrolment differs only in its factories
		}
	}
	if last.Issued > id.Issued {
		return last, fmt.Errorf("%q has been issued anew, so its older certificate is not renewed", id.Name)
	}
	g := registry.GrantFor(id, c.expires)
	if last.Issued == id.Issued { // the present one may have been cut short by its authority's end
		g.Lifetime.Duration = max(g.Lifetime.Duration, last.Lifetime.Duration, last.Wanted.Duration)
	}
	return g, nil
}

func enrolmentFor(c claim, register registry.Register) (registry.Grant, error) {
	isOwn := func(g registry.Grant) bool {
		named := g.BySerial && g.Name == c.label.SerialNumber || !g.BySerial && g.Name == c.label.CommonName
		return named && slices.ContainsFunc(g.Factories, func(pin pki.Pin) bool { return slices.Contains(c.vouchers, pin) })
	}
	for _, name := range c.names {
		own, replacedBefore := registry.Enrolment(register.Grants[name])
		if !isOwn(own) {
			continue
		}
		if replacedBefore > own.Issued {
			return own, fmt.Errorf("%q has been issued anew since it was enrolled", name)
		}
		return own, nil
	}
	return registry.Grant{}, fmt.Errorf(`%q is not enrolled for the factory that has certified it; see "harrowgate enrol"`, cmp.Or(c.names...))
}

// sign makes the certificate of a grant.
func (j judge) sign(c claim, g registry.Grant) (*pki.Credential, error) {
	id := g.Identity()
	id.Issued, id.Precedents, id.Renewed, id.RevokedEdges = g.Issued, g.Precedents, c.present.Renewed, c.present.RevokedEdges
	credential, err := j.authority.Renew(c.key, g.Lifetime.Duration, id)
	if err == nil && credential.Issuer() == c.issuer && len(credential.Trust) >= len(c.present.Trust) && !c.expires.Before(credential.Authorities()[0].NotAfter) {
		return nil, errors.New(`the certificate lasts as long as its authority does; see "harrowgate authority rotate"`)
	}
	return credential, err
}
