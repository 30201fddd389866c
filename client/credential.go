package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/seal"
)

// A Credential is a certificate, its key and the cluster's authority, as
// written by "harrowgate credential issue". While a client has it as its
// Credential, it renews its certificate in the last third of that one's life.
type Credential struct {
	inner   *pki.Credential
	known   *atomic.Pointer[knownTime]
	folder  string // that its file is in, if it has one
	renewer *renewer
	holder  renewal.Holder
	revoked *revokedEdges
	date    *attestedDate
}

// knownTime is what a gateway's ticket says of the cluster's time.
type knownTime struct {
	skew   time.Duration // the cluster's clock less this machine's
	passed time.Time     // it is no earlier than this
}

// LoadCredential reads a credential from a PEM file, which each renewal replaces. If a client learns that its
// cluster has been replaced by another, it notes that in a small file in the same folder.
func LoadCredential(path string) (*Credential, error) {
	c, err := wrapCredential(credentialFile(path).load())
	if err == nil {
		c.folder, _ = filepath.Abs(filepath.Dir(path)) // without it, only the state folders are used
		path = filepath.Join(c.folder, filepath.Base(path))
		c.holder = holderOf(path)
		c.renewWith(credentialFile(path))
	}
	return c, err
}

// thisHost returns two names, either of which tells hosts apart.
var thisHost = sync.OnceValues(func() (machine, host string) {
	id, _ := os.ReadFile("/etc/machine-id")
	host, _ = os.Hostname()
	return string(id), host
})

func holderOf(path string) renewal.Holder {
	machine, host := thisHost()
	return renewal.HolderOf(machine, host, path)
}

// ParseCredential reads a credential from PEM text. It is not renewed without [Credential.SaveRenewals].
func ParseCredential(pem []byte) (*Credential, error) { return wrapCredential(pki.Parse(pem)) }

func wrapCredential(inner *pki.Credential, err error) (*Credential, error) {
	if err != nil {
		return nil, err
	}
	return &Credential{
		inner: inner, known: new(atomic.Pointer[knownTime]), renewer: &renewer{own: inner, datedAt: time.Now()},
		holder: holderOf("").OfOneRun(), revoked: new(revokedEdges), date: new(attestedDate),
	}, nil
}

// SaveRenewals has each renewed credential given to save, and not written to a file. The text has
// a new private key. It is used only once save has returned nil, so save must store it durably.
func (c *Credential) SaveRenewals(save func(pem []byte) error) { c.renewWith(saveFunc(save)) }

func (c *Credential) renewWith(store credentialStore) {
	if role := c.inner.Role; role == pki.RoleGateway || role == pki.RoleConsumer {
		c.renewer.update(func() { c.renewer.store = store })
	}
}

// Replace gives new connections another certificate and key, for a program that gets those by itself. They must be of the same name and role.
func (c *Credential) Replace(pem []byte) error {
	next, err := pki.Parse(pem)
	if err != nil {
		return err
	} else if next.Name != c.inner.Name || next.Role != c.inner.Role {
		return fmt.Errorf("%s %q cannot replace %s %q", next.Role, next.Name, c.inner.Role, c.inner.Name)
	}
	c.inner.Adopt(next)
	return nil
}

// Expires returns when the present certificate ends.
func (c *Credential) Expires() time.Time { return c.inner.Current().Expires }

// RenewalTrouble returns why the last attempt to renew failed, or nil. Clients go on trying.
func (c *Credential) RenewalTrouble() error {
	c.renewer.mu.Lock()
	defer c.renewer.mu.Unlock()
	return c.renewer.err
}

// Name returns the name by which the cluster knows the credential.
func (c *Credential) Name() string { return c.inner.Name }

// IsGateway reports whether it is a gateway's, which is never given the payload of a record that has expired.
func (c *Credential) IsGateway() bool { return c.inner.Role == pki.RoleGateway }

// TLSConfig returns a configuration for talking to the cluster's edges.
func (c *Credential) TLSConfig() *tls.Config {
	config := c.inner.ClientTLS(pki.RoleEdge)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error { return c.checkEdge(state, verify) }
	config.Time = c.now
	return config
}

// identityOf returns who a client is to the edges, or the zero Identity if that cannot be told.
// The certificate of a [TLSTransport], also an embedded one, is the one that they see. cred may be nil.
func identityOf(transport Transport, cred *Credential) pki.Identity {
	if t, is := transport.(interface{ tlsConfig() *tls.Config }); is && t.tlsConfig() != nil {
		if cert, err := x509.ParseCertificate(ownCertificate(t.tlsConfig())); err == nil {
			id, _ := pki.IdentityOf(cert) // the edges refuse one that has none
			return id
		}
	}
	if cred == nil {
		return pki.Identity{}
	}
	return cred.inner.Identity
}

// now returns the time by which an edge's certificate may have expired. Only a clock that is
// ahead can lock a gateway out, so it is the earlier of this machine's and the cluster's.
func (c *Credential) now() time.Time {
	now, known := c.date.bound(time.Now()), c.known.Load()
	if known == nil {
		return now
	}
	now = now.Add(min(known.skew, 0))
	if now.Before(known.passed) {
		return known.passed
	}
	return now
}

// learnTime takes the time from a ticket's sender. Both it and c may be nil.
func (c *Credential) learnTime(sender *seal.Sender) {
	if c != nil && sender != nil {
		pass := sender.Pass()
		skew := time.Duration(int32(pass.Skew)) * time.Second
		c.known.Store(&knownTime{skew, time.Unix(int64(pass.End)-seal.LongestTicket, 0)})
		c.renewer.learnSkew(skew)
	}
}
