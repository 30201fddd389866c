package recordline

import (
	"encoding/json"
	"math"
	"testing"
	"time"
)

func FuzzLinesAreWhatEncodingJSONWrites(f *testing.F) {
	for _, topic := range []string{"meters/7", "", `a"b\c`, "<b>&", "Zürich/水", "\u2028", "\x7f\xff"} {
		f.Add(topic, []byte(topic))
	}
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
		r := Record[[]byte]{math.MaxUint64, []byte(topic), 0, []byte(topic + "!"), 2, 3, payload, time.Date(2027, 1, 6, 6, 0, 0, 250e6, time.FixedZone("", 3600)), uint64(len(payload))}
		if got := new(Writer[[]byte]).Append(nil, &r); string(got) != string(want)+"\n" {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}
