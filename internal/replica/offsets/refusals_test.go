package offsets

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestARefusalOutlastsTheLimitAndACheckpoint(t *testing.T) {
	rs := Refusals{}.Add(1, 5).Begin(8)
	for connection := range uint64(2 * MaxRefusals) {
		rs, _ = rs.Add(2+connection, 20).Reset(20, 20)
	}
	var table Table
	source := Source{Owner: "billing", Count: 1}
	table.Put(&Group{Source: source, Name: "billing@meters", Shares: []Share{{Refusals: rs}}})
	var checkpoint bytes.Buffer
	e := flat.NewEncoder(&checkpoint)
	table.Capture(wire.Format6)(e)
	if _, err := e.Flush(); err != nil {
		t.Fatal(err)
	}
	d := flat.NewDecoder(bufio.NewReader(&checkpoint))
	table = Decode(d, wire.Format6, 30)
	g, _ := table.Find(source, "billing@meters")
	if loaded := g.Shares[0].Refusals; d.Err() != nil || !slices.Equal(loaded, rs) {
		t.Fatalf("%v became %v: %v", rs, loaded, d.Err())
	}
	for connection := range uint64(2 * MaxRefusals) {
		rs = rs.Without(2 + connection)
	}
	if rs.Jumped(7) || !rs.Jumped(8) {
		t.Errorf("%v lacks the first client's jump", rs)
	}
}
