package flat

import "encoding/binary"

// AbridgedSize is how many leading bytes of an abridged key are in use.
const AbridgedSize = 4

// Abridge returns a key that stands for k where it is only compared with one or
// two others, and a false match does little harm. It is zero only if k is, and
// abridging it again changes nothing.
func Abridge(k *Key) (short Key) {
	binary.LittleEndian.PutUint32(short[:], abridged(k))
	return short
}

// AbridgedHead returns the bytes of Abridge(k) that are in use.
func AbridgedHead(k *Key) (head [AbridgedSize]byte) {
	binary.LittleEndian.PutUint32(head[:], abridged(k))
	return head
}

// IsAbridged reports whether short is Abridge(k).
func IsAbridged(short, k *Key) bool {
	return binary.LittleEndian.Uint64(short[:8]) == uint64(abridged(k)) && binary.LittleEndian.Uint64(short[8:]) == 0
}

func abridged(k *Key) uint32 {
	low, high := binary.LittleEndian.Uint64(k[:8]), binary.LittleEndian.Uint64(k[8:])
	if low>>(8*AbridgedSize)|high == 0 {
		return uint32(low)
	}
	return max(1, uint32(Mix(low, high)))
}
