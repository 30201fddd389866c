package config

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

func openBook(t *testing.T, r Replica) *Book {
	t.Helper()
	book, err := r.OpenBook()
	if err != nil {
		t.Fatal(err)
	}
	return book
}

// withMovedPeer returns a replica that has learnt of a move of replica 1.
func withMovedPeer(t *testing.T) (Replica, Residence) {
	r := Replica{Dir: t.TempDir(), Cluster: ID{1}, Credential: new(pki.Credential), Peers: []string{"r0:1", "r1:1", "r2:1"}}
	at := Residence{Since: 1234, Peer: "new:1", Link: "new:2"}
	if err := openBook(t, r).Settle(1, at); err != nil {
		t.Fatal(err)
	}
	return r, at
}

func TestNoChangedBitInABookIsBelieved(t *testing.T) {
	r, at := withMovedPeer(t)
	file := filepath.Join(r.Dir, "moved.json")
	text, _ := os.ReadFile(file)
	for i := range text {
		changed := slices.Clone(text)
		changed[i] ^= 1 << (i % 3)
		if err := os.WriteFile(file, changed, 0o600); err != nil {
			t.Fatal(err)
		}
		if moves := openBook(t, r).Moves(); moves != nil && !slices.Equal(moves, []Residence{{}, at, {}}) {
			t.Fatalf("%s gives %v", changed, moves)
		}
	}
}

func TestABookWithoutAChecksumIsReadAndGetsOne(t *testing.T) {
	r, at := withMovedPeer(t)
	r.Made.At = uint64(time.Now().Add(-time.Hour).UnixNano())
	file := filepath.Join(r.Dir, "moved.json")
	var kept keptBook
	text, _ := os.ReadFile(file)
	err := json.Unmarshal(text, &kept) // as version 0.7.0 reads it
	if text, _ = json.Marshal(kept); err != nil || os.WriteFile(file, text, 0o600) != nil {
		t.Fatal(err)
	}
	book := openBook(t, r)
	if err := book.Save(); err != nil {
		t.Fatal(err)
	}
	if summed, err := ReadSummed(file, &kept); book.Address(1, 0) != at.Peer || !summed {
		t.Errorf("it dials %s, and the file has a checksum: %t, %v", book.Address(1, 0), summed, err)
	}
}

func TestANewFoldersAddressesGoBeforeThoseOfABookThatWasLeftOnItsHost(t *testing.T) {
	r, at := withMovedPeer(t)
	if book := openBook(t, r); book.Address(1, 1) != at.Peer {
		t.Errorf("it dials %s", book.Address(1, 1))
	}
	r.Made.At = 1
	if book := openBook(t, r); book.Address(1, 0) != "r1:1" || book.Address(1, 1) != at.Peer {
		t.Errorf("it dials %s, and then %s", book.Address(1, 0), book.Address(1, 1))
	}
}

func TestARetirementThatNamesNoHistoryStandsIfItIsNewerThanTheFolder(t *testing.T) {
	r, _ := withMovedPeer(t)
	r.Made.At = uint64(time.Now().Add(-time.Hour).UnixNano())
	successor := Lineup{Number: 1, Replicas: []ReplicaAddresses{{"a:1", "a:2", "a:3", ""}, {"b:1", "b:2", "b:3", ""}, {"c:1", "c:2", "c:3", ""}}}
	file := filepath.Join(r.Dir, retiredFile)
	if err := os.WriteFile(file, []byte(successor.Text()), 0o600); err != nil {
		t.Fatal(err)
	}
	if found, err := r.Successor(); err != nil || found == nil || r.Retire(*found) != nil {
		t.Fatal(found, err)
	}
	text, _ := os.ReadFile(file)
	if found, err := ParseLineup(string(text)); err != nil || found.Text() != successor.Text() {
		t.Errorf("version 0.7.0 would read %v: %v", found, err)
	}
}
