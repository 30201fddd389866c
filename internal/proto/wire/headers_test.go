package wire

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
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
	judged := Judgement{Expires: 1_800_000_000_005, Life: time.Minute, Binding: true}
	for _, sent := range []Record{{Extras: someExtras}, {Extras: someExtras, Judgement: judged}, {Extras: Extras{Headers: someExtras.Headers}}, {}} {
		sent.Commit, sent.Topic, sent.Credential, sent.Payload = 4, []byte("a"), []byte("g"), []byte("p")
		data, got := sent.AppendStamped(nil), Record{Extras: Extras{Expiry: 1}, Judgement: Judgement{Expired: true}}
		if rest, err := got.NextStamped(data); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, sent) || len(data) != sent.StampedSize() {
			t.Errorf("got %+v from %d bytes, and sent %+v: %v", got, len(data), sent, err)
		}
	}
}

func TestBadHeadersAreRefused(t *testing.T) {
	for want, w := range map[string]Write{
		"cut short":           {Extras: Extras{Headers: someExtras.Headers[:7]}},
		"not UTF-8":           {Extras: Extras{Headers: Headers(nil).Add([]byte{0xff}, nil)}},
		"headers of 16389":    {Extras: Extras{Headers: Headers(nil).Add([]byte("n"), make([]byte, MaxHeaders))}},
		"headers of 65541":    {Extras: Extras{Headers: Headers(nil).Add([]byte("n"), make([]byte, 1<<16))}},
		"payload and headers": {Payload: make([]byte, MaxPayload), Extras: someExtras},
	} {
		w.Topic = []byte("t")
		w.Checksum = w.Sum()
		if err := (&Submit{Writes: []Write{w}}).Verify(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", want, err)
		}
	}
}

func TestHeadersAreInTheChecksumAndAnExpiryIsNot(t *testing.T) {
	plain := Write{Topic: []byte("t"), Payload: []byte("p")}
	expiring, marked, other := plain, plain, plain
	expiring.Expiry, marked.Headers, other.Headers = 5, Headers(nil).Add([]byte("a"), nil), Headers(nil).Add(nil, []byte("a"))
	if expiring.Sum() != Checksum(plain.Topic, plain.Payload) || marked.Sum() == plain.Sum() || marked.Sum() == other.Sum() {
		t.Errorf("the sums are %x, %x, %x and %x", plain.Sum(), expiring.Sum(), marked.Sum(), other.Sum())
	}
}

func FuzzHeaders(f *testing.F) {
	f.Add([]byte(someExtras.Headers))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again Headers
		for name, value := range Headers(data).All() {
			again = again.Add(name, value)
		}
		if Headers(data).Check() == nil && !bytes.Equal(again, data) {
			t.Errorf("%x was written again as %x", data, again)
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add((&Record{Extras: someExtras, Judgement: Judgement{Expires: 1, Life: time.Second}, Payload: []byte("p")}).AppendStamped(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r, again Record
		if _, err := r.NextStamped(data); err != nil {
			return
		}
		if rest, err := again.NextStamped(r.AppendStamped(nil)); err != nil || len(rest) > 0 || r.Life < 0 || !reflect.DeepEqual(again.Extras, r.Extras) {
			t.Errorf("%+v was read again as %+v: %v", r, again, err)
		}
	})
}
