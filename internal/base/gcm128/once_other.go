//go:build !amd64 || purego

package gcm128

import "crypto/cipher"

// Once returns a cipher that may go on referring to the key.
func Once(key *[KeySize]byte) cipher.AEAD { return Expanded(key[:]) }
