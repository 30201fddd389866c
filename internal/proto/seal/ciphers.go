package seal

import (
	"crypto/cipher"

	"corvale.example/harrowgate/internal/base/gcm128"
)

// ciphers are what a ticket's Keys expand to, for a gateway, which uses them again and again.
type ciphers struct{ request, reply cipher.AEAD }

func (k *Keys) expand() *ciphers { return &ciphers{newAEAD(k.request()[:]), newAEAD(k.reply()[:])} }

func (k *Keys) request() *[gcm128.KeySize]byte { return (*[gcm128.KeySize]byte)(k[:]) }
func (k *Keys) reply() *[gcm128.KeySize]byte   { return (*[gcm128.KeySize]byte)(k[gcm128.KeySize:]) }

var newAEAD = gcm128.Expanded
