package seal

import (
	"bytes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	fingerprintSize = 16
	// MaxLocked bounds the body of a LockedKeys frame.
	MaxLocked = fingerprintSize + nonceSize + 8 + maxKeys*(4+keyIDSize+secretSize) + tagSize
)

// A Locker locks a ring so that replicas can store it, and tickets outlast a power cut to
// every node. Its secret is in the edges' folders, and the locked ring in the replicas'. So
// no one folder gives away a ticket key.
//
//	| fingerprint 16 | nonce 12 | the body of the ring's frame | tag 16 |
//
// The fingerprint shows a replica whether the keys have changed, and nothing else.
type Locker struct {
	secret      [32]byte
	cluster     [16]byte
	aead        cipher.AEAD
	fingerprint []byte // its key
}

// NewLocker returns the locker of a cluster's edges, which share the secret.
func NewLocker(secret [32]byte, cluster [16]byte) *Locker {
	return newLocker(secret, cluster, "harrowgate locked ticket keys 1")
}

// For returns the locker for the copy that another group than the first keeps, in one of that group's own epochs.
func (l *Locker) For(group int, epoch uint64) *Locker {
	return newLocker(l.secret, l.cluster, fmt.Sprintf("harrowgate spare ticket keys 1, group %d, epoch %d", group, epoch))
}

func newLocker(secret [32]byte, cluster [16]byte, purpose string) *Locker {
	keys, err := hkdf.Key(sha256.New, secret[:], cluster[:], purpose, 2*secretSize)
	if err != nil {
		panic(err) // the sizes are fixed
	}
	return &Locker{secret: secret, cluster: cluster, aead: newAEAD(keys[:secretSize]), fingerprint: keys[secretSize:]}
}

// Append appends a ring as a LockedKeys frame.
func (l *Locker) Append(b []byte, ring *Ring, random Random) []byte {
	keys := wire.Frame(ring.Append(nil)).Body()
	sum := hmac.New(sha256.New, l.fingerprint)
	sum.Write(keys)
	out, plain := appendNonce(append(wire.Begin(b, wire.TypeLockedKeys), sum.Sum(nil)[:fingerprintSize]...), random)
	return wire.End(encrypt(l.aead, append(out, keys...), len(b)+wire.HeaderSize, plain), len(b))
}

// Open reads the body of such a frame, into a ring that is fit only for Merge.
func (l *Locker) Open(body []byte) (*Ring, error) {
	if len(body) >= fingerprintSize+nonceSize+tagSize {
		if keys, genuine := decrypt(l.aead, slices.Clone(body), fingerprintSize+nonceSize); genuine {
			return DecodeRing(keys)
		}
	}
	return nil, errors.New("they are damaged, or were locked with another ticket_key")
}

// SameLocked reports whether two bodies of LockedKeys frames hold the same keys under the same secret.
func SameLocked(a, b []byte) bool {
	return len(a) == len(b) && len(a) >= fingerprintSize && bytes.Equal(a[:fingerprintSize], b[:fingerprintSize])
}
