package outbox

import (
	"encoding/binary"
	"hash/crc64"
	"math/bits"
)

const sealSize = crc64.Size

var (
	le       = binary.LittleEndian
	crcTable = crc64.MakeTable(crc64.ECMA)
)

func checksum(salt uint64, b []byte) uint64 { return crc64.Update(salt, crcTable, b) }

// seal appends the CRC-64 of b[from:].
func seal(b []byte, from int, salt uint64) []byte {
	return le.AppendUint64(b, checksum(salt, b[from:]))
}

// syndrome is 0 if b ends with the seal of the rest.
func syndrome(b []byte, salt uint64) uint64 {
	n := len(b) - sealSize
	return checksum(salt, b[:n]) ^ le.Uint64(b[n:])
}

// unseal checks and strips a seal. If exactly one bit is wrong, which is how
// flash usually fails, it sets that bit right in place.
//
// A CRC is linear, so the syndrome depends only on how far the wrong bit is from
// the end. Other damage to the largest write looks like that once in 2^43 times.
func unseal(b []byte, salt uint64) (content []byte, ok bool) {
	content = b[:len(b)-sealSize]
	wrong := syndrome(b, salt)
	if bits.OnesCount64(wrong) <= 1 {
		return content, true // at worst, a bit of the seal itself
	}
	effect := uint64(crc64.ECMA) // of the last bit
	for bit := 8*len(content) - 1; bit >= 0; bit-- {
		if effect == wrong {
			content[bit/8] ^= 1 << (bit % 8)
			return content, true
		}
		effect = effect>>1 ^ crc64.ECMA&-(effect&1)
	}
	return nil, false
}
