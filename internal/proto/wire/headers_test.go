package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

var someExtras = Extras{Expiry: 1_800_000_000_000, Headers: Headers(nil).Add([]byte("unit"), []byte("kWh")).Add([]byte("unit"), nil)}

func TestExtrasSurviveEachLayoutOfASubmit(t *testing.T) {
	sent := Submit{Session: 7, First: 3, Writes: []Write{
		{Topic: []byte("a"), Payload: []byte("one"), Extras: someExtras},
		{Topic: []byte("b"), Payload: []byte("two"), Tag: 4},
		{Topic: []byte("c"), Payload: []byte("three"), Deadline: 5, Extras: Extras{Expiry: 9}},
	}}
	plain, packed := Command{Body: sent.AppendBody(nil)}, Command{Heard: 9}
	packed.Pack(&sent, nil)
	for _, command := range []Command{plain, packed} {
		var got Submit
		if err := command.DecodeSubmit(&got); err != nil || !reflect.DeepEqual(got, sent) || got.Format() != Format5 {
			t.Errorf("packed %v: got %+v in format %d: %v", command.Packed, got, got.Format(), err)
		}
	}
	size := len((&Submit{Session: 7}).AppendBody(nil))
	for i := range sent.Writes {
		size += sent.Writes[i].Size()
	}
	if size != len(plain.Body) {
		t.Errorf("the sizes add up to %d, and the body has %d bytes", size, len(plain.Body))
	}
}

func TestExtrasSurviveInARecord(t *testing.T) {
	for _, extras := range []Extras{someExtras, {}} {
		sent := Record{Commit: 4, Topic: []byte("a"), Credential: []byte("g"), Payload: []byte("p"), Extras: extras}
		data, got := sent.AppendStamped(nil), Record{Extras: Extras{Expiry: 1}}
		if rest, err := got.NextStamped(data); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, sent) || len(data) != sent.StampedSize() {
			t.Errorf("got %+v from %d bytes, and sent %+v: %v", got, len(data), sent, err)
		}
	}
}

func TestBadHeadersAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		headers Headers
		want    error
	}{
		"cut short": {someExtras.Headers[:7], ErrMalformed},
		"no name":   {Headers(nil).Add(nil, []byte("v")), ErrMalformed},
		"too large": {Headers(nil).Add([]byte("n"), make([]byte, MaxHeaders)), ErrTooLarge},
	} {
		if err := c.headers.Check(); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzHeaders(f *testing.F) {
	f.Add([]byte(someExtras.Headers))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again Headers
		for h := range Headers(data).All() {
			again = again.Add(h.Name, h.Value)
		}
		// A length may have been padded, so only a copy of the same size must be the same.
		if Headers(data).Check() == nil && (again.Check() != nil || len(again) == len(data) && !bytes.Equal(again, data)) {
			t.Errorf("%x was written again as %x", data, again)
		}
	})
}
