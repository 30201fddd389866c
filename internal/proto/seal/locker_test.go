package seal

import (
	"bytes"
	"crypto/rand"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestLockedKeysOpenOnlyWithTheEdgesSecret(t *testing.T) {
	fill := func(b []byte) { rand.Read(b) }
	ring, locker := (&Ring{Epoch: 9}).Draw(20_000*Period, fill), NewLocker([32]byte{1}, [16]byte{2})
	lock := func(l *Locker, r *Ring) []byte { return wire.Frame(l.Append([]byte("before"), r, fill)[6:]).Body() }
	locked := lock(locker, ring)
	if opened, err := locker.Open(locked); err != nil || !bytes.Equal(opened.Append(nil), ring.Append(nil)) {
		t.Fatalf("the ring came back as %+v, %v", opened, err)
	}
	if bytes.Contains(locked, ring.keys[0].secret[:8]) {
		t.Error("a key can be read")
	}
	if !SameLocked(locked, lock(locker, ring)) || SameLocked(locked, lock(locker, (&Ring{Epoch: 9}).Draw(20_000*Period, fill))) {
		t.Error("fingerprints do not tell which rings are the same")
	}
	for _, other := range []*Locker{NewLocker([32]byte{3}, [16]byte{2}), NewLocker([32]byte{1}, [16]byte{3})} {
		if _, err := other.Open(locked); err == nil || SameLocked(locked, lock(other, ring)) {
			t.Error("another secret or cluster does as well")
		}
	}
	for i := range locked {
		damaged := bytes.Clone(locked)
		damaged[i] ^= 1
		_, changed := locker.Open(damaged)
		if _, cut := locker.Open(locked[:i]); changed == nil || cut == nil {
			t.Fatalf("damage at byte %d went unnoticed", i)
		}
	}
}
