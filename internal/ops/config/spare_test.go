package config

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestABookBelievesASeatOnlyWhereItHasTheReplica(t *testing.T) {
	book, err := Replica{Dir: t.TempDir(), Credential: new(pki.Credential), Peers: []string{"r0:1", "r1:1", "s1:1"}}.OpenBook()
	if err != nil {
		t.Fatal(err)
	}
	expect := func(index int, host string, since uint64, believed bool) {
		t.Helper()
		if err := book.CheckSeat(index, pki.Identity{Issued: since, Spare: &pki.Spare{Peer: host + ":1"}}); (err == nil) != believed {
			t.Errorf("the claim of %s to seat %d since %d: %v", host, index, since, err)
		}
	}
	settle := func(index int, host string, since uint64) {
		if err := book.Settle(index, Residence{Since: since, Peer: host + ":1", Link: host + ":2"}); err != nil {
			t.Fatal(err)
		}
	}
	expect(1, "s0", 5, false)
	expect(2, "s1", 5, true) // as node.toml says
	settle(1, "s0", 5)
	expect(1, "s0", 5, true)
	expect(1, "s0", 6, false) // that would pass a later revocation
	expect(0, "s0", 5, false)
	settle(2, "s2", 7)
	expect(2, "s1", 8, false)
}
