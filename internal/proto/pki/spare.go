package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A spare's certificate opens no link by itself. Once a group's log has given the spare a replica's seat, the spare
// presents a second, self-signed certificate that says which. PeerIdentity then returns that replica's identity.
//
// That claim proves nothing. The authority has signed only the spare's name and addresses, so a node believes
// the claim only if its own book has the replica there, held by that name: see config.Book.CheckSeat.

// SparePrefix begins the name of every spare, and of its folder. The rest is random, so operators need not agree on it.
const SparePrefix = "spare-"

// A Spare is what the authority has certified of one.
type Spare struct {
	Name       string
	Peer, Link string // where replicas and edges dial it
}

// Holder returns the name that the authority has certified, whichever replica's seat a spare claims.
func (id Identity) Holder() string {
	if id.Spare != nil {
		return id.Spare.Name
	}
	return id.Name
}

// A Seat is the part of a replica's identity that a spare claims.
type Seat struct {
	Group         wire.Group
	Index, Lineup int
	Since         uint64 // stands for Identity.Issued
}

func (s Seat) identity(spare Identity) Identity {
	return Identity{
		Cluster: spare.Cluster, Name: ReplicaNameIn(s.Group, s.Index), Role: RoleReplica,
		Issued: s.Since, Group: s.Group, Lineup: s.Lineup, Spare: spare.Spare, Edition: spare.Edition,
	}
}

// Seated returns a spare's credential as that of the replica whose seat it has been given.
func (c *Credential) Seated(seat Seat) (*Credential, error) {
	key, hasKey := c.cert.PrivateKey.(crypto.Signer)
	if c.Role != RoleSpare || !hasKey {
		return nil, fmt.Errorf("%s is no spare, and cannot take a replica's seat", c.Name)
	}
	claimed := seat.identity(Identity{Cluster: c.Cluster})
	template := &x509.Certificate{Subject: pkix.Name{CommonName: claimed.Name}, URIs: []*url.URL{claimed.uri(c.Cluster)}, NotBefore: c.Began(), NotAfter: c.Expires}
	claim, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	seated := &Credential{Identity: seat.identity(c.Identity), Expires: c.Expires, File: c.File, cert: c.cert, trust: c.trust, unseated: c}
	seated.cert.Certificate = append(slices.Clip(c.cert.Certificate), claim)
	return seated, nil
}

// AsIssued returns c without any seat, as its file has it.
func (c *Credential) AsIssued() *Credential {
	if c.unseated != nil {
		return c.unseated
	}
	return c
}

func seatOf(id Identity) (Seat, bool) {
	index, isReplica := id.ReplicaIndex()
	return Seat{id.Group, index, id.Lineup, id.Issued}, isReplica && index >= 0 && index < wire.MaxReplicas
}

// identityOfChain is IdentityOf the first certificate, unless that is a spare's and the last claims a seat.
func identityOfChain(chain []*x509.Certificate) (Identity, error) {
	id, err := IdentityOf(chain[0])
	last := chain[len(chain)-1]
	if err != nil || id.Role != RoleSpare || len(chain) == 1 || last.IsCA {
		return id, err
	}
	claimed, err := IdentityOf(last)
	seat, valid := seatOf(claimed)
	if err != nil || !valid {
		return Identity{}, errors.Join(fmt.Errorf("%s claims a seat that no replica has", id.Name), err)
	}
	return seat.identity(id), nil
}
