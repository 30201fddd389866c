package httpsdoor

import (
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A program that pages by commit number goes on from shared_through. Among a salvaged
// log's last entries that would bring it to the same refusal again.
func TestARefusalOffersNoNumberThatLeadsBackToIt(t *testing.T) {
	for _, surelyLost := range []bool{true, false} {
		w := httptest.NewRecorder()
		socket, _ := net.Pipe()
		l := &listing{call: &call{caller: &caller{door: new(Door), tls: tls.Server(socket, nil)}, w: w}, sources: []*source{{from: wire.Place{After: 12}}}}
		l.refuse(&refusalError{Delivery: wire.Delivery{Result: wire.Invalid, Foreign: true, Sure: surelyLost, Floor: 10, View: 7}})
		var r response
		if err := json.Unmarshal(w.Body.Bytes(), &r); err != nil || w.Code != http.StatusBadRequest || r.Cursor == "" || (r.Shared != 0) != surelyLost {
			t.Errorf("surely lost %t: %d %s: %v", surelyLost, w.Code, w.Body, err)
		}
	}
}
