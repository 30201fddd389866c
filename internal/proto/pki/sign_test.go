package pki

import (
	"bytes"
	"testing"
	"time"
)

func signer(t testing.TB, authority *Authority) *Credential {
	c, err := authority.Issue(Identity{Name: ReplicaName(0), Role: RoleReplica})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestOnlyAMembersUnchangedMessageVerifies(t *testing.T) {
	authority, _ := NewAuthority(false)
	foreign, _ := NewAuthority(false)
	own, now := signer(t, authority), time.Now()
	signed, _ := signer(t, authority).Sign("purpose", []byte("text"))
	if id, message, err := own.Verify("purpose", signed, now); err != nil || id.Name != ReplicaName(0) || string(message) != "text" {
		t.Fatalf("%q from %+v: %v", message, id, err)
	}
	refused := func(what, purpose string, signed []byte, at time.Time) {
		if _, _, err := own.Verify(purpose, signed, at); err == nil {
			t.Errorf("a message verifies, though %s", what)
		}
	}
	refused("it has another purpose", "other", signed, now)
	refused("it has been changed", "purpose", bytes.Replace(signed, []byte("text"), []byte("test"), 1), now)
	refused("its certificate has ended", "purpose", signed, own.Expires.Add(time.Hour))
	for what, other := range map[string]*Authority{"another authority": foreign.For(own.Cluster), "a successor cluster": authority.For([16]byte{1})} {
		signed, _ := signer(t, other).Sign("purpose", []byte("text"))
		refused("it comes from "+what, "purpose", signed, now)
	}
}

func FuzzVerify(f *testing.F) {
	authority, _ := NewAuthority(false)
	own := signer(f, authority)
	signed, _ := own.Sign("purpose", []byte("text"))
	f.Add(signed)
	f.Add(signed[:40])
	f.Fuzz(func(t *testing.T, signed []byte) {
		if _, message, err := own.Verify("purpose", signed, time.Now()); err == nil && string(message) != "text" {
			t.Errorf("%q verifies", message)
		}
	})
}
