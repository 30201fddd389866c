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

func TestABookBelievesASeatOnlyOfTheHolderThatItNames(t *testing.T) {
	r := Replica{Dir: t.TempDir(), Credential: new(pki.Credential), Peers: []string{"r0:1", "r1:1", "r2:1"}}
	book := openBook(t, r)
	believes := func(name string, since uint64) bool {
		return book.CheckSeat(1, pki.Identity{Issued: since, Spare: &pki.Spare{Name: name, Peer: "s:1"}}) == nil
	}
	learn := func(text string) {
		if _, err := book.Learn([]byte(`[{},{"peer":"s:1","link":"s:2",` + text + `},{}]`)); err != nil {
			t.Fatal(err)
		}
	}
	if learn(`"since":5`); !believes("spare-a", 5) {
		t.Error("it refuses a seat that version 0.7.0 has told of")
	}
	learn(`"since":5,"holder":"spare-a"`)
	learn(`"since":5,"holder":"spare-b"`)
	if book = openBook(t, r); !believes("spare-a", 5) || believes("spare-b", 5) {
		t.Errorf("it goes by the address, and has %+v", book.Residence(1))
	}
	if learn(`"since":6,"holder":"replica-1"`); believes("spare-a", 6) {
		t.Error("a spare passes for the replacement at its address")
	}
}

func TestASpareIsToldWhereAReplicaIsAndNotWhereItWasToMove(t *testing.T) {
	r := Replica{Dir: t.TempDir(), Credential: new(pki.Credential), Peers: []string{"r0:1", "r1:1", "planned:1"}, Former: []string{"", "", "r2:1"}}
	book := openBook(t, r)
	if peers := r.OfferSeat(0, 1, 1, book).Peers; peers[2] != "r2:1" {
		t.Errorf("before the move it is told of %v", peers)
	}
	if err := book.Settle(2, Residence{Since: 1, Peer: "planned:1", Link: "planned:2"}); err != nil {
		t.Fatal(err)
	}
	if peers := r.OfferSeat(0, 1, 1, book).Peers; peers[2] != "planned:1" {
		t.Errorf("after the move it is told of %v", peers)
	}
}
