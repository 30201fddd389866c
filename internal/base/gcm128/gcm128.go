// Package gcm128 is AES-128-GCM for a key that is used for one short message.
//
// The standard library expands each key into 1.4 kB of heap, and cannot use that memory again. For an
// edge, whose every datagram has another key, that costs several times what the encryption does. This
// package expands the key on the stack, with the processor's own AES and carry-less multiplication,
// which take constant time. On other processors than amd64, and in FIPS mode, it calls the standard library.
package gcm128

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
)

// KeySize is the size of a key.
const KeySize = 16

// Expanded returns the standard library's GCM for a key of any size that AES has. It suits a key that is
// used often. With GODEBUG=fips140=only the cipher draws its own nonces, and its NonceSize is 0.
func Expanded(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // the sizes of keys are fixed
	}
	newGCM := cipher.NewGCM
	if fips140.Enforced() {
		newGCM = cipher.NewGCMWithRandomNonce
	}
	aead, err := newGCM(block)
	if err != nil {
		panic(err)
	}
	return aead
}
