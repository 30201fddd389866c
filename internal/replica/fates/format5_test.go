package fates

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestInFormat5ACommandThatWasLeftOutIsNotDelivered(t *testing.T) {
	fate := func(format wire.Format) string {
		h := new(history)
		at, _ := h.send("c", 0, 1, 0, "a")
		h.hand(at, "a")
		h.Confirm(format, []byte("a"), 0, at, wire.Unhanded{{Through: at}}, func([]byte, wire.Commit) Passage { return Read })
		return h.list("c")
	}
	if got := fate(wire.Format6); got != "a=may_have_had" {
		t.Fatalf("format 6 gives %s", got)
	}
	var shown error
	if fate(wire.Format5) == "a=delivered" {
		shown = errors.New("it is delivered, though its client said that it had left it out")
	}
	knownbug.Expect(t, shown)
}
