package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"sync/atomic"
)

// ciphers are what a ticket's Keys expand to.
type ciphers struct {
	keys           Keys
	request, reply cipher.AEAD
}

func (k *Keys) expand() *ciphers { return &ciphers{*k, k.expandRequest(), k.expandReply()} }

func (k *Keys) expandRequest() cipher.AEAD { return newAEAD(k[:KeysSize/2]) }
func (k *Keys) expandReply() cipher.AEAD   { return newAEAD(k[KeysSize/2:]) }

func newAEAD(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // the sizes of keys are fixed
	}
	newGCM := cipher.NewGCM
	if fips140.Enforced() {
		newGCM = cipher.NewGCMWithRandomNonce // the only kind that GODEBUG=fips140=only allows
	}
	aead, err := newGCM(block)
	if err != nil {
		panic(err)
	}
	return aead
}

// A cipherCache keeps the ciphers of busy tickets, 7 MB at most. Expanding them costs more than
// the rest of a datagram's cryptography. It is safe for concurrent use.
type cipherCache [4096]struct {
	last atomic.Uint32 // part of the nonce of the ticket that came last
	kept atomic.Pointer[ciphers]
}

// get returns the ciphers of a ticket's keys, or nil unless the ticket has come to its slot twice
// in a row. In a large fleet few do. The slot comes from the ticket's nonce, which is no secret.
func (c *cipherCache) get(nonce []byte, keys *Keys) *ciphers {
	slot := &c[int(le.Uint16(nonce))%len(c)]
	if tag := le.Uint32(nonce[2:]); slot.last.Load() != tag {
		slot.last.Store(tag)
		return nil
	}
	kept := slot.kept.Load()
	if kept == nil || subtle.ConstantTimeCompare(kept.keys[:], keys[:]) == 0 {
		kept = keys.expand()
		slot.kept.Store(kept)
	}
	return kept
}

func (r *Return) requestCipher() cipher.AEAD {
	if r.kept != nil {
		return r.kept.request
	}
	return r.keys.expandRequest()
}

func (r *Return) replyCipher() cipher.AEAD {
	if r.kept != nil {
		return r.kept.reply
	}
	return r.keys.expandReply()
}

// Shrink lets go of the ciphers of a Return that is to be kept for long. They take 2.6 kB.
func (r *Return) Shrink() { r.kept = nil }
