package flat

import "encoding/binary"

// AbridgedSize is how many leading bytes of an abridged key are in use.
const AbridgedSize = 4

// Abridge returns a key that stands for k where it is only compared with one or
// two others, and a false match does little harm. It is zero only if k is, and
// abridging it again changes nothing.
func Abridge(k *Key) (short Key) {
	if copy(short[:], k[:AbridgedSize]); short != *k {
		binary.LittleEndian.PutUint32(short[:], max(1, uint32(Hash(k))))
	}
	return short
}
