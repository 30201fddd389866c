package flat

import (
	"encoding/binary"
	"testing"
)

func TestAKeyIsAbridgedToItsHashUnlessItIsShort(t *testing.T) {
	for i := range len(Key{}) {
		var k, want Key
		if k[i] = 0x81; i < AbridgedSize {
			want = k
		} else {
			binary.LittleEndian.PutUint32(want[:], uint32(Hash(&k)))
		}
		if Abridge(&k) != want || Abridge(&want) != want || !IsAbridged(&want, &k) {
			t.Errorf("%x is abridged to %x, want %x", k, Abridge(&k), want)
		}
		if want[i] ^= 1; IsAbridged(&want, &k) {
			t.Errorf("%x passes for %x", want, k)
		}
	}
}
