package wire

import (
	"bytes"
	"testing"
)

func FuzzDropped(f *testing.F) {
	f.Add(Frame((&Dropped{Writes: 2, Session: 3, First: 4, Full: true}).Append(nil)).Body())
	f.Add(Frame((&Dropped{Nonce: Nonce{1}, Writes: 2}).Append(nil)).Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		var m Dropped
		if m.Decode(body) == nil && !bytes.Equal(Frame(m.Append(nil)).Body(), body) {
			t.Errorf("%x was read as %+v", body, m)
		}
	})
}
