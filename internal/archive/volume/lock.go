package volume

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"corvale.example/harrowgate/internal/archive/blocks"
)

// A label lies in every replica's log and checkpoints. So its key is locked with a secret that is in neither, and a copy of those files opens no volume.

// A Lock is that secret.
type Lock [32]byte

// A LockID names a Lock, and tells nothing of it. It is never 0.
type LockID uint64

// ErrLocked says that a label's key is locked, and its Lock is not at hand. The volume may be sound.
var ErrLocked = errors.New(`its key is locked with another ticket key than the edges have; "harrowgate archive switch" with that store's URL and --key locks it anew`)

func (k Lock) derive(purpose string) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// ID returns its name.
func (k Lock) ID() LockID { return LockID(binary.LittleEndian.Uint64(k.derive("id")) | 1) }

// turn locks or unlocks a key. No name is given to two objects, so no mask is used for two keys.
func (k Lock) turn(o *blocks.Object) { subtle.XORBytes(o.Key[:], o.Key[:], k.derive("key of "+o.Name)) }

// Locks are those that somebody has.
type Locks []Lock

// Unlock returns a label as it is if that is not locked, or not with one of these.
func (locks Locks) Unlock(l Label) Label {
	for i := len(locks) - 1; i >= 0 && l.Lock != 0; i-- {
		if locks[i].ID() == l.Lock {
			locks[i].turn(&l.Head.Object)
			l.Lock = 0
		}
	}
	return l
}

// Relock returns a label that is locked with another Lock. It leaves one as it is that has no key, or that it cannot unlock.
func (locks Locks) Relock(l Label, with Lock) Label {
	if l = locks.Unlock(l); l.Lock == 0 && l.Head.Key != (blocks.Key{}) {
		with.turn(&l.Head.Object)
		l.Lock = with.ID()
	}
	return l
}
