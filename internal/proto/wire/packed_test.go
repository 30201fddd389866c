package wire

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"corvale.example/harrowgate/internal/base/flat"
)

func TestPackedSubmitFormat(t *testing.T) {
	cmd := Command{Heard: 1000, Gateway: true, Name: []byte("gw")}
	cmd.Pack(&Submit{
		Nonce: Nonce{15: 7}, Since: 990, Window: 16, Tenure: Yield, Finished: Nonce{9}, First: 1,
		Writes: []Write{{Checksum: 3, Topic: []byte("t"), Payload: []byte("hi"), Tag: 300}},
	}, nil)
	want := strings.ReplaceAll("260000 01 0a e807 026777 0f 00000000000000000000000000000007 14 50 09000000 0300000000000000 0174 01 ac02 6869", " ", "")
	if got := cmd.Append(nil); hex.EncodeToString(got) != want || len(got) != cmd.Size() {
		t.Errorf("it is encoded, with size %d, as\n%x, want\n%s", cmd.Size(), got, want)
	}
}

func TestPackingLosesOnlyPartOfFinished(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := func(least uint64) Commit { return Commit(rapid.Uint64Min(least).Draw(t, "number")) }
		text := func() []byte { return rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "text") }
		s := Submit{Session: SessionID(number(0) * (number(0) % 2)), First: RequestNum(1 + number(0)>>2)}
		if s.Session == 0 {
			s.Nonce, s.Since, s.Window, s.AsksTag = KeyOf(string(text())), number(1), uint8(1+number(0)%16), number(0)%2 == 0
			copy(s.Finished[:], text())
		}
		for range number(0) % (MaxWindow + 1) {
			s.Writes = append(s.Writes, Write{Checksum: uint64(number(0)), Topic: text(), Payload: text(), Tag: uint64(number(0)), Deadline: uint64(number(0))})
		}
		sent := Command{Heard: number(1), Denied: uint16(number(0)), Key: KeyOf("gw"), Name: []byte("gw")}
		sent.Pack(&s, nil)

		var cmd Command
		var got Submit
		rest, err := cmd.Next(sent.Append(nil))
		if cmd.FillKey(); err != nil || len(rest) > 0 || cmd.Key != sent.Key || cmd.Denied != sent.Denied || cmd.Size() != len(sent.Append(nil)) {
			t.Fatalf("%+v is decoded as %+v, %v", sent, cmd, err)
		}
		s.Finished = flat.Abridge(&s.Finished)
		if err := cmd.DecodeSubmit(&got); err != nil || !bytes.Equal(got.Append(nil), s.Append(nil)) {
			t.Fatalf("%+v is decoded as %+v, %v", s, got, err)
		}
		if cmd.Pack(&got, nil); !bytes.Equal(cmd.Body, sent.Body) {
			t.Fatalf("packed again it is %x, not %x", cmd.Body, sent.Body)
		}
		cmd.Body = text()
		_ = cmd.DecodeSubmit(&got) // it must not panic
	})
}
