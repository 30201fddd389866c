package consume

import (
	"encoding/json"
	"testing"

	"corvale.example/harrowgate/client"
)

func TestRecordFormatsKeepTextAsText(t *testing.T) {
	r := client.Record{Topic: `a"\é`, Credential: "gw", Payload: []byte("\x1b[2J\n")}
	var got client.Record
	if err := json.Unmarshal(chooseFormat(true, false, &client.Batch{})(nil, &r), &got); err != nil || got.Topic != r.Topic || string(got.Payload) != string(r.Payload) {
		t.Errorf("got %+v, %v", got, err)
	}
	if line := string(appendPayloadForTerminal(nil, &r)); line != `"\x1b[2J\n"`+"\n" {
		t.Errorf("a terminal gets %q", line)
	}
}
