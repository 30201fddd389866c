package httpsdoor

import (
	"encoding/json"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnUnknownOutcomeIsNull(t *testing.T) {
	got, err := json.Marshal(response{Result: "session_ended", Ending: describeEnding(&wire.Answer{})})
	if want := `{"result":"session_ended","applied_through":null}`; err != nil || string(got) != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}
