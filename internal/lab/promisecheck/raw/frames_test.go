package raw

import (
	"bytes"
	"encoding/hex"
	"testing"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// The values are from docs/reference/protocol.md and its vectors.
func TestTheDocumentedExample(t *testing.T) {
	w := history.Write{Topic: "meters/1", Payload: []byte("42.5 kWh")}
	w.Sum = Checksum(w.Topic, w.Payload)
	got := hex.EncodeToString(encode(&history.Call{Nonce: "a0a1a2a3a4a5a6a7a8a9aaabacadaeaf", Since: 1000, Window: 16, First: 1, Writes: []history.Write{w}}))
	const want = "590000000102" + "0000000000000000" + "a0a1a2a3a4a5a6a7a8a9aaabacadaeaf" + "e80300000000000010" + "00000000000000000000000000000000" +
		"010000000000000001" + "2ad918779359554208000000" + "086d65746572732f31" + "34322e35206b5768"
	if got != want {
		t.Errorf("frame:\n got %s\nwant %s", got, want)
	}
	if digest := Extend(0, w.Sum); digest != 0x630bf049e66456f9 {
		t.Errorf("digest %x", digest)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(append([]byte{41, 0, 0, 0, 1, typeAnswer, 1}, make([]byte, 38)...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, body, err := readFrame(bytes.NewReader(frame))
		if err != nil {
			return
		}
		if _, _, err := decodeAnswer(body, true); err != nil {
			return
		}
		if _, _, err := decodeAnswer(body[:len(body)-1], true); err == nil {
			t.Errorf("%x decodes without its last byte", body)
		}
	})
}
