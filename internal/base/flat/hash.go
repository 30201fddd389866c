package flat

import (
	"encoding/binary"
	"math/bits"
)

// Key identifies an element of an LRU.
type Key = [16]byte

// Mix combines two words into a well-spread third. It is not cryptographic.
func Mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9)
	hi, lo = bits.Mul64(hi^lo^b, 0x94d049bb133111eb)
	return hi ^ lo
}

// Hash returns a well-spread word for k.
func Hash(k *Key) uint64 {
	return Mix(binary.LittleEndian.Uint64(k[:8]), binary.LittleEndian.Uint64(k[8:]))
}
