package seal

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func given(random []byte) Random { return func(b []byte) { copy(b, random) } }

// The published vectors were made with OpenSSL, and not with this package.
func TestVectors(t *testing.T) {
	var v struct {
		Time   uint32
		Edge   uint16
		Keys   hexBytes
		Ticket struct {
			Holder
			Cluster, Secret, Nonce, Bytes hexBytes
			KeyID                         hexBytes `json:"key_id"`
		}
		Request struct{ ID, Frame, Bytes hexBytes }
		Replies []struct{ Nonce, Frame, Bytes hexBytes }
		Hint    hexBytes
	}
	text, err := os.ReadFile("../../../docs/reference/datagram-vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Replies) == 0 {
		t.Fatalf("the vectors are missing: %v", err)
	}
	same := func(what string, got, want []byte) {
		expect(t, what, hex.EncodeToString(got), hex.EncodeToString(want))
	}

	ring := (&Ring{Cluster: [16]byte(v.Ticket.Cluster)}).Draw(v.Time, given(slices.Concat(v.Ticket.KeyID, v.Ticket.Secret)))
	ticket, _ := ring.Issue(v.Time, &v.Ticket.Holder, (*Keys)(v.Keys), given(v.Ticket.Nonce))
	same("the ticket", ticket, v.Ticket.Bytes)

	sender, clock := NewSender(Pass{Keys: Keys(v.Keys), Ticket: ticket}, 1, given(v.Request.ID)), Clock{Unix: v.Time}
	sender.Met(0, v.Edge)
	same("the request", sender.Seal(nil, clock, 0, v.Request.Frame), v.Request.Bytes)
	var r Request
	expect(t, "opening it", ring.Open(v.Time, v.Request.Bytes, &r), nil)
	same("its frame", r.Frame, v.Request.Frame)
	same("the hint", r.AppendHint(nil), v.Hint)

	for _, reply := range v.Replies {
		next, _ := r.Next()
		same("a reply", next.AppendReply(nil, v.Time, v.Edge, reply.Frame, given(reply.Nonce)), reply.Bytes)
		got := sender.Open(clock, reply.Bytes)
		same("its frame", got.Frame, wire.Frame(reply.Frame))
		expect(t, "it is ignored", got.Kind == Ignored, false)
	}
}
