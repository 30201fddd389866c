package datagrams

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnEdgeThatLagsIgnoresAGatewayOnceUnlessItHasPriority(t *testing.T) {
	b := &rationedBench{bench: crowd(t, 50, false)}
	b.commit()
	b.pass(100 * time.Millisecond)
	if !b.admitted(b.gateway("meter/100"), write("meter/100", 1)) {
		t.Error("a write was ignored in a queue that any edge may have")
	}
	b.must(b.core.Uplink.Frame(b.now, 0, (&wire.Grant{Bytes: 1, Lags: true}).Append(nil)))
	g := b.gateway("meter/101")
	if b.admitted(g, write("meter/101", 1)) {
		t.Error("an edge that lags kept a gateway")
	}
	b.pass(300 * time.Millisecond)
	if !b.admitted(g, write("meter/101", 1)) {
		t.Error("a gateway that came back was ignored again")
	}
	b.urgent = true
	if !b.admitted(b.gateway("meter/102"), write("meter/102", 1)) {
		t.Error("a priority credential was ignored")
	}
}
