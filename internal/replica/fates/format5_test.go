package fates

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A stored log of format 5 replays by its own rule.
func TestACommandThatWasLeftOutIsDeliveredOnlyInFormat5(t *testing.T) {
	fate := func(format wire.Format) string {
		h := new(history)
		at, _ := h.send("c", 0, 1, 0, "a")
		h.hand(at, "a")
		h.Confirm(format, gateway("a"), 0, at, wire.Unhanded{{Through: at}}, func([]byte, wire.Commit) Passage { return Read })
		return h.list("c")
	}
	if got := fate(wire.Format6); got != "a=may_have_had" {
		t.Fatalf("format 6 gives %s", got)
	}
	if got := fate(wire.Format5); got != "a=delivered" {
		t.Errorf("format 5 gives %s", got)
	}
}
