package seal

import (
	"crypto/cipher"
	"crypto/subtle"
	"sync/atomic"
)

// ciphers are what a ticket's Keys expand to.
type ciphers struct {
	keys           Keys
	request, reply cipher.AEAD
}

func (k *Keys) expand() *ciphers {
	return &ciphers{*k, newAEAD(k[:KeysSize/2]), newAEAD(k[KeysSize/2:])}
}

// A cipherCache keeps the ciphers of recent tickets, 7 MB at most. Expanding them
// costs more than the rest of a datagram's cryptography, and keeping them for
// every gateway would double an edge's memory. It is safe for concurrent use.
type cipherCache [4096]atomic.Pointer[ciphers]

// get returns the ciphers of keys. The slot comes from the ticket's nonce, which is no secret.
func (c *cipherCache) get(slot uint16, keys *Keys) *ciphers {
	place := &c[int(slot)%len(c)]
	kept := place.Load()
	if kept == nil || subtle.ConstantTimeCompare(kept.keys[:], keys[:]) == 0 {
		kept = keys.expand()
		place.Store(kept)
	}
	return kept
}
