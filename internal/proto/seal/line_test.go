package seal

import (
	"bytes"
	"testing"
)

func FuzzSplitLine(f *testing.F) {
	for _, seed := range []string{"", "\x00\x00", "\x02\x00abc", "\x02\x00a", "\xff\xff"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		datagram, rest, _ := SplitLine(b)
		if datagram != nil {
			rest = append(AppendToLine(nil, datagram), rest...)
		}
		if !bytes.Equal(rest, b) || len(datagram) > MaxDatagram {
			t.Errorf("%x gave the datagram %x", b, datagram)
		}
	})
}
