package pki

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

var someSpare = Spare{Name: "spare-a", Peer: "r5:7400", Link: "r5:7401"}

func seated(t *testing.T, a *Authority, seat Seat) *Credential {
	t.Helper()
	c, err := issue(t, a, Identity{Name: someSpare.Name, Role: RoleSpare, Spare: &someSpare}).Seated(seat)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestASeatShowsInHandshakesAndSignaturesAndOutlastsARenewal(t *testing.T) {
	a, group := newAuthority(t), wire.Group{Index: 1, Count: 2, ID: [16]byte{7}}
	own, peer := seated(t, a, Seat{group, 3, 2, 77}), issue(t, a, Identity{Name: "replica-1-0", Role: RoleReplica, Group: group})
	renewal, err := a.Renew(own.Certificate().PublicKey, time.Hour, own.AsIssued().Identity)
	if err == nil {
		own, err = own.Successor(renewal.PEM(), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	state, clientErr, serverErr := handshake(t, own.ClientTLS(RoleReplica), peer.ServerTLS(RoleReplica))
	_, asServer, _ := handshake(t, peer.GroupTLS(group), own.ServerTLS(RoleReplica))
	met, unread := PeerIdentity(state)
	signed, unsigned := own.Sign("test", nil)
	signer, _, unverified := peer.Verify("test", signed, time.Now())
	if err := errors.Join(clientErr, serverErr, asServer, unread, unsigned, unverified); err != nil {
		t.Fatal(err)
	}
	for _, id := range []Identity{met, signer} {
		if id.Name != "replica-1-3" || id.Role != RoleReplica || id.Lineup != 2 || id.Issued != 77 || id.Spare == nil || *id.Spare != someSpare {
			t.Errorf("the spare passes for %+v", id)
		}
	}
}

func TestOnlyASpareCanClaimASeatAndNoClaimWitnessesTheDate(t *testing.T) {
	a := newAuthority(t)
	gateway, replica := issue(t, a, Identity{Name: "gw", Role: RoleGateway}), issue(t, a, Identity{Name: "replica-0", Role: RoleReplica})
	gateway.cert.Certificate = append(gateway.cert.Certificate, seated(t, a, Seat{Index: 1}).cert.Certificate[1])
	if _, _, err := handshake(t, gateway.ClientTLS(RoleReplica), replica.ServerTLS(RoleReplica)); !errors.Is(err, ErrWrongRole) {
		t.Errorf("a gateway with a claim: %v", err)
	}
	var statements [][]byte
	for index := range DateWitnesses { // one stolen spare would do for all
		statement, err := seated(t, a, Seat{Index: index}).Sign(datePurpose, wire.AppendU64(nil, uint64(time.Now().Unix())))
		if statements = append(statements, statement); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := gateway.WitnessedDate(a.Cluster(), statements, nil); err == nil {
		t.Error("spares have witnessed the date")
	}
}
