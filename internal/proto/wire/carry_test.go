package wire

import (
	"bytes"
	"testing"
)

func FuzzCarry(f *testing.F) {
	f.Add([]byte{1, 2, 3})
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		var m Carry
		if err := m.Decode(body); err == nil && !bytes.Equal(Frame(m.Append(nil)).Body(), body) {
			t.Errorf("%x reads as %+v", body, m)
		}
	})
}
