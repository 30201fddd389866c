package recordline

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func FuzzLinesAreWhatEncodingJSONWrites(f *testing.F) {
	everyByte := make([]byte, 3*256)
	for i := range everyByte {
		everyByte[i] = byte(i)
	}
	for _, topic := range []string{"meters/7", "", `a"b\c`, "<b>&", "Zürich/水", "\u2028", "\x7f\xff"} {
		f.Add(topic, []byte(topic))
	}
	for size := range 130 { // longer payloads take the vector instructions
		f.Add("t", everyByte[size:][:size])
	}
	f.Add("t", everyByte)
	f.Fuzz(func(t *testing.T, topic string, payload []byte) {
		want, err := json.Marshal(struct {
			Commit     uint64 `json:"commit"`
			Topic      string `json:"topic"`
			Offset     uint64 `json:"offset"`
			Credential string `json:"credential"`
			Session    uint64 `json:"session"`
			Request    uint64 `json:"request"`
			Time       string `json:"time"`
			Tag        uint64 `json:"tag,omitempty"`
			Payload    []byte `json:"payload"`
		}{math.MaxUint64, topic, 0, topic + "!", 2, 3, "2027-01-06T05:00:00.250Z", uint64(len(payload)), append([]byte{}, payload...)})
		if err != nil {
			t.Fatal(err)
		}
		r := Record[[]byte]{
			Commit: math.MaxUint64, Topic: []byte(topic), Credential: []byte(topic + "!"), Session: 2, Request: 3, Payload: payload,
			Time: time.Date(2027, 1, 6, 6, 0, 0, 250e6, time.FixedZone("", 3600)), Tag: uint64(len(payload)),
		}
		if got := new(Writer[[]byte]).Append(nil, &r); string(got) != string(want)+"\n" {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}

func TestLinesOfRecordsWithHeadersAndExpiries(t *testing.T) {
	const begin = `{"commit":0,"topic":"","offset":0,"credential":"","session":0,"request":0,`
	const expires = `"expires":"2027-01-15T08:00:00.000Z",`
	headers := wire.Headers(nil).Add([]byte(`a"`), []byte("x\n")).Add(nil, []byte{0xff})
	for want, r := range map[string]wire.Record{
		`"headers":[{"name":"a\"","value":"x\n"},{"name":"","value_base64":"/w=="}],"payload":"cA=="}`: {Extras: wire.Extras{Headers: headers}},
		expires + `"payload":"cA=="}`:                       {Judgement: wire.Judgement{Expires: 18e11, Life: time.Minute}},
		expires + `"expires_in_ms":59000,"payload":"cA=="}`: {Judgement: wire.Judgement{Expires: 18e11, Life: time.Minute, Binding: true}},
		expires + `"expired":true,"payload":"cA=="}`:        {Judgement: wire.Judgement{Expires: 18e11, Life: time.Second}},
		expires + `"expired":true}`:                         {Judgement: wire.Judgement{Expires: 18e11, Life: time.Second, Binding: true}},
	} {
		line := Record[string]{Payload: []byte("p")}
		left := r.Age(time.Second)
		line.SetExtras(&r, left)
		if got := new(Writer[string]).Append(nil, &line); string(got) != begin+want+"\n" || !json.Valid(got) {
			t.Errorf("got %s want %s", got, want)
		}
	}
}
