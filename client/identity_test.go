package client

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
)

// An opaque transport does not show its certificate.
type opaque struct{ DatagramTransport }

func TestAnOutboxAndItsTicketGoByTheTransportsCertificate(t *testing.T) {
	authority, err := pki.NewAuthority(false)
	check(t, err)
	first, reissued := issue(t, authority, "gw", pki.RoleGateway), issue(t, authority, "gw", pki.RoleGateway)
	udp := func(cred *Credential) *UDPTransport {
		return &UDPTransport{TLSTransport: TLSTransport{Config: cred.TLSConfig()}}
	}
	start := func(transport Transport, issued uint64) (hasTicket bool, err error) {
		end := uint32(time.Now().Add(time.Hour).Unix())
		pass := seal.Pass{Issued: issued, Renew: end, End: end, Ticket: make([]byte, seal.MaxTicket)}
		box := &MemoryOutbox{content: Snapshot{State: (&saved{owner: "gw", ticket: pass.Append(nil)}).encode()}}
		c, err := New(Config{Edges: []string{"no port"}, Transport: transport, Outbox: box})
		if err != nil {
			return false, err
		}
		c.Kill()
		return c.datagrams.Sender() != nil, nil
	}
	for name, c := range map[string]struct {
		transport Transport
		issued    uint64
		want      bool
	}{
		"the same certificate":      {udp(first), first.inner.Issued, true},
		"another of that name":      {udp(reissued), first.inner.Issued, false},
		"a ticket of unknown issue": {udp(first), 0, false},
		"an unknown certificate":    {opaque{udp(first)}, 0, false},
	} {
		if got, err := start(c.transport, c.issued); got != c.want || err != nil {
			t.Errorf("with %s, the ticket is used: %v (%v)", name, got, err)
		}
	}
	if _, err := start(udp(issue(t, authority, "other", pki.RoleGateway)), 0); err == nil || !strings.Contains(err.Error(), "belongs to") {
		t.Errorf("another name's client got %v", err)
	}
}
