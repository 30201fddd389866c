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

func TestAnEdgeThatLagsLetsAWindowDrainOnce(t *testing.T) {
	b := &rationedBench{bench: crowd(t, 50, false)}
	b.commit()
	admitted := func(g gateway, topic string, request wire.RequestNum) bool {
		m := write(topic, request)
		m.Window = 8
		return b.admitted(g, m)
	}
	g, other := b.gateway("meter/100"), b.gateway("meter/101")
	if !admitted(g, "meter/100", 1) || !admitted(other, "meter/101", 1) || !admitted(other, "meter/101", 2) {
		t.Fatal("a write was ignored though the edge does not lag")
	}
	b.must(b.core.Uplink.Frame(b.now, 0, (&wire.Grant{Bytes: 1, Lags: true}).Append(nil)))
	for range 2 {
		if b.pass(300 * time.Millisecond); admitted(g, "meter/100", 2) {
			t.Error("a gateway was kept because an earlier write was pending")
		}
	}
	for range 100 {
		b.commit()
	}
	if !admitted(g, "meter/100", 2) {
		t.Error("a gateway that came back was ignored again")
	}
	if !admitted(other, "meter/101", 3) || !admitted(other, "meter/101", 4) {
		t.Fatal("a write was ignored though none waited")
	}
	if b.pass(100 * time.Millisecond); !admitted(g, "meter/100", 3) {
		t.Error("a gateway that came back could not open its window")
	}
}
